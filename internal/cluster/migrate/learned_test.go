package migrate

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldforecast "northmere.example/rebound/internal/cluster/migrate/old/forecast"
	oldsettle "northmere.example/rebound/internal/cluster/migrate/old/settle"
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
)

// The files are what 5446114d made of saves with every field set. It carried each field by its name, and refused to drop one.
func TestFullSavesOfEarlyFormatsLoseNoField(t *testing.T) {
	readsAsStored[forecast.Saved](t, writeModels(filled[oldforecast.Saved]()), "testdata/full-models.bin")
	readsAsStored[settle.Saved](t, writeSheet(filled[oldsettle.Sheet]()), "testdata/full-sheet.bin")
}

func readsAsStored[T any, P interface {
	*T
	wire.Message
}](t *testing.T, written []byte, file string) {
	stored, err := os.ReadFile(file)
	check(t, err)
	var got, want T
	check(t, wire.Decode(join(unsigned(1, wire.Format4), written), P(&got)))
	check(t, wire.Decode(stored, P(&want)))
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %.2000s\nand %s has %.2000s", fmt.Sprintf("%+v", got), file, fmt.Sprintf("%+v", want))
	}
}

func TestFinalRowsOfEarlyFormatsReadAsTheyDid(t *testing.T) {
	const kWh = 60_000
	device := func(home string, baseline, actual float32, served bool) oldsettle.Entry {
		return oldsettle.Entry{Home: home, Transformer: "t", Rows: []oldsettle.Row{{Event: 1, Baseline: baseline * kWh, Actual: actual * kWh, Served: served}}}
	}
	sheet := oldsettle.Sheet{
		Feeder:   "elm",
		Accounts: []oldsettle.Account{{ID: 1, Feeder: "elm", Start: 100, End: 160, Final: true}},
		Entries:  []oldsettle.Entry{device("gave", 2, 0, true), device("gave", 1, 3, false), device("unlucky", 1, 1.5, true)},
	}
	book, err := settle.Open(convertSheet(codec.Append(nil, &sheet)))
	if err != nil {
		t.Fatal(err)
	}
	rows, _ := book.Settlements(1, nil)
	var got []float64
	for _, row := range rows {
		got = append(got, row.BaselineKWh, row.ReductionKWh)
	}
	if want := []float64{2, 2, 1, -0.5}; !slices.Equal(got, want) {
		t.Errorf("the baselines and reductions are %v, want %v", got, want)
	}
}

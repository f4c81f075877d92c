package fleetcsv_test

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestEveryReadingAndAFleetsTextAreCounted(t *testing.T) {
	const rows = 20_000
	for table, c := range map[string]struct {
		header, row  string
		ids, perLine int
	}{
		schema.TableMeterHistory: {"transformer_id,interval_end,load_kw", "t%d,2027-01-18T15:00:00Z,1", 100, 8},
		schema.TableHomes:        {"home_id,transformer_id,address", "h%d,t," + strings.Repeat("x", 500), rows, 500},
	} {
		var file strings.Builder
		fmt.Fprintln(&file, c.header)
		for i := range rows {
			fmt.Fprintf(&file, c.row+"\n", i%c.ids)
		}
		files, _ := fleetcsv.NewReader(schema.ImportOptions{})
		if err := files.Read(table, strings.NewReader(file.String())); err != nil {
			t.Fatal(err)
		}
		if cost := files.Cost(int64(file.Len())); cost < int64(rows*c.perLine) {
			t.Errorf("%d rows of %s cost %d bytes", rows, table, cost)
		}
	}
}

func TestAnIDKeepsNoMoreOfItsRowInMemory(t *testing.T) {
	const rows, width = 500, 60_000
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	wide, parts := strings.Repeat("x", width)+"\n", []io.Reader{strings.NewReader("device_id,interval_end,power_kw,remark\n")}
	for i := range rows {
		parts = append(parts, strings.NewReader(fmt.Sprintf("d%d,2027-01-18T15:00:00Z,1,", i)), strings.NewReader(wide))
	}
	files, _ := fleetcsv.NewReader(schema.ImportOptions{})
	before := heap()
	if err := files.Read(schema.TableDeviceHistory, io.MultiReader(parts...)); err != nil {
		t.Fatal(err)
	}
	if kept := heap() - before; kept > rows*width/4 {
		t.Errorf("%d bytes are kept", kept)
	}
	runtime.KeepAlive(files)
}

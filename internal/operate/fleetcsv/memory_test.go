package fleetcsv_test

import (
	"fmt"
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

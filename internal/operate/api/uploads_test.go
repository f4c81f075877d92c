package api

import (
	"bytes"
	"fmt"
	"testing"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestAHistoryIsWeighedByItsIDsAndItsLongestSeries(t *testing.T) {
	for ids, want := range map[int]schema.Code{1: schema.TooLarge, 10: "", 20_000: schema.TooLarge} {
		file := []byte("transformer_id,interval_end,load_kw\n")
		for i := range 20_000 {
			file = fmt.Appendf(file, "t%d,2027-01-18T15:00:00Z,1\n", i%ids)
		}
		files, _ := fleetcsv.NewReader(schema.ImportOptions{})
		upload := &weighedUpload{from: bytes.NewReader(file), files: files, share: callers.NewBudget(1<<19).Open("admin", 0)}
		if err := files.Read(schema.TableMeterHistory, upload); schema.CodeOf(err) != want {
			t.Errorf("%d ids in %d bytes got %v", ids, len(file), err)
		}
	}
}

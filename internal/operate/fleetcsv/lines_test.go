package fleetcsv_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestARowThatIsTooLongIsRefusedUnread(t *testing.T) {
	const header, row = "transformer_id,feeder,kva\n", "t,f,50\n"
	for name, c := range map[string]struct {
		rows    string
		refused bool
	}{
		"commas":          {row + strings.Repeat(",", 1<<20), true},
		"an open quote":   {row + `"` + strings.Repeat(row, 1<<17), true},
		"quoted breaks":   {row + strings.Repeat("\"\n\",", 1<<18), true},
		"blank lines":     {strings.Repeat("\n", 1<<20) + row, false},
		"rows of padding": {row + strings.Repeat(",,\n", 1<<18), false},
	} {
		files, _ := fleetcsv.NewReader(schema.ImportOptions{})
		file := strings.NewReader(header + c.rows)
		err := files.Read(schema.TableTransformers, file)
		switch {
		case !c.refused && err != nil:
			t.Errorf("%s: %v", name, err)
		case c.refused && (err == nil || !strings.Contains(err.Error(), "after line 2 is longer") || file.Len() < 1<<19):
			t.Errorf("%s: %v, with %d bytes unread", name, err, file.Len())
		}
	}
}

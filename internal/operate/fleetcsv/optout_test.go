package fleetcsv_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestOptOutCells(t *testing.T) {
	days := func(from, until int) grid.Span {
		minute := func(day int) protocol.Minute {
			return protocol.InstantOf(time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC)).Minute()
		}
		return grid.Span{From: minute(from), Until: minute(until)}
	}
	for _, c := range []struct {
		cells, refusal string
		want           grid.Spans
	}{
		{cells: ","},
		{cells: "2027-01-04,2027-01-11", want: grid.Spans{days(4, 11)}},
		{cells: "None,", want: grid.NoOptOuts},
		{cells: "2027-01-20 00:00Z; 2027-01-04 00:00Z,2027-01-27 00:00Z;2027-01-11 00:00Z;", want: grid.Spans{days(4, 11), days(20, 27)}},
		{cells: "2027-01-04 00:00Z;2027-01-20 00:00Z,2027-01-11 00:00Z", refusal: "a later opt_out_until"},
		{cells: ",2027-01-11 00:00Z", refusal: "a later opt_out_until"},
		{cells: "none,2027-01-11 00:00Z", refusal: "is not a date"},
		{cells: strings.Repeat("2027-01-04 00:00Z;", 101) + ",", refusal: "more than 100"},
	} {
		files, _ := fleetcsv.NewReader(schema.ImportOptions{})
		files.SetClock(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
		_ = files.Read(schema.TableHomes, strings.NewReader("home_id,transformer_id,medical,opt_out_from,opt_out_until\nh,t,no,"+c.cells+"\n"))
		fleet, err := files.Rows()
		if c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) || c.refusal == "" && (err != nil || !slices.Equal(fleet.Homes[0].OptOuts, c.want)) {
			t.Errorf("%.80q gave %+v, %v", c.cells, fleet.Homes, err)
		}
	}
}

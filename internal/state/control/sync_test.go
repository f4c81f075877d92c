package control_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// rowsOf reads CSV files, each of which begins with its table's id.
func rowsOf(t *testing.T, files ...string) grid.Rows {
	t.Helper()
	reader, _ := fleetcsv.NewReader(schema.ImportOptions{})
	for _, file := range files {
		table, _, _ := strings.Cut(file, "_")
		if err := reader.Read(table+"s", bytes.NewReader([]byte(strings.ReplaceAll(file, "|", "\n")))); err != nil {
			t.Fatal(err)
		}
	}
	rows, err := reader.Rows()
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func (c *cluster) review(rows grid.Rows) (*control.Review, error) {
	return control.ReviewImport(rows, c.state.Level, func(step func(*control.Directory)) { step(&c.state.Directory) })
}

// sync imports files that need no confirming.
func (c *cluster) sync(files ...string) schema.ImportResult {
	c.Helper()
	review, err := c.review(rowsOf(c.T, files...))
	if err != nil || review.Result.NeedsConfirming != nil {
		c.Fatalf("%q got %+v, %v", files, review, err)
	}
	c.do(&control.Import{Rows: review.Rows})
	return review.Result
}

// street has a medical home behind a transformer with a winter rating, among others.
func street(t *testing.T) *cluster {
	c := newCluster(t, 2)
	c.sync("transformer_id,feeder,kva,power_factor,limit_kw,region,weather_zone,other_homes|T,F,50,0.9,62,north,hills,6|U,F,25,,,,,",
		"home_id,transformer_id,medical,floor_below_c|007,T,yes,1|Elm-2,T,no,1|c,U,,|d,U,,|e,U,,|f,U,,|g,U,,|h,U,,",
		"device_id,home_id,kind,rated_kw,strips_kw,min_rest_s|old,007,heat_pump,3,10,600")
	return c
}

func (c *cluster) serves(device string) bool {
	home, _, _ := c.state.Directory.Device(device)
	_, _, enrolled := c.shards[c.state.Holder(home.ID)-1].state.Lookup(device)
	return enrolled
}

func TestABlankCellOrAnAbsentColumnKeepsItsValue(t *testing.T) {
	c := street(t)
	got := c.sync("transformer_id,feeder,kva,limit_kw,region|T,F,50,,|U,,,NA,", "home_id,medical|007,|Elm-2,NULL", "device_id,rated_kw,strips_kw|old,3,")
	if len(got.Changes) > 0 || got.Transformers.Unchanged+got.Homes.Unchanged+got.Devices.Unchanged != 5 {
		t.Errorf("got %+v", got)
	}
	got = c.sync("transformer_id,kva,region|T,75,none|U,50,", "device_id,rated_kw|old,4")
	want := `[{transformers T region "north" to "", nameplate_kw "45" to "67.5"} ` +
		`{transformers U nameplate_kw "24.5" to "49", limit_kw "24.5" to "49"} {devices old rated_kw "3" to "4"}]`
	if fmt.Sprint(got.Changes) != want {
		t.Errorf("got %v", got.Changes)
	}
}

func TestWhatAnImportMustConfirmOrCorrect(t *testing.T) {
	c := street(t)
	c.failOver()
	for file, says := range map[string]string{
		"home_id,medical|007,no":                         "it removes 1 medical flag",
		"transformer_id,limit_kw|T,none":                 "it loses its limit_kw of 62",
		"device_id,strips_kw|old,0":                      "it removes 1 rating",
		"transformer_id,kva|T,37.5":                      "it keeps a limit_kw of 62",
		"transformer_id,feeder,kva|V,F,50000":            "is it in VA",
		"home_id,floor_below_c|c,18":                     "not a temperature",
		"device_id,home_id,kind,rated_kw|n,c,furnace,20": "rated_kw is 20",
		"home_id,status|c,closed|d,closed|e,closed":      "3 of the 8 enrolled homes",
		"home_id,transformer_id,medical|7,T,yes":         `copy of the enrolled "007"`,
		"home_id,transformer_id,medical|C,T,yes":         `copy of the enrolled "c"`,
		"transformer_id,feeder,kva|t,F,50":               `copy of the enrolled "T"`,
		"home_id,medical|ELM-2,yes":                      `is it the enrolled home "Elm-2"`,
		"home_id,transformer_id|new,T":                   "no column medical",
		"transformer_id,kva|V,50":                        "needs feeder and kva",
		"device_id,home_id,kind,rated_kw|n,c,battery,5":  "capacity_kwh is empty",
		"transformer_id,feeder|T,f":                      `is enrolled as "F"`,
	} {
		review, err := c.review(rowsOf(t, file))
		if err == nil && review.Result.NeedsConfirming != nil {
			err = review.Result.NeedsConfirming.Refusal()
		}
		if err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want %q", file, err, says)
		}
	}
	c.sync("home_id,status|c,closed|d,closed")
}

func TestARemovedHomeReturnsWithItsProtections(t *testing.T) {
	c := street(t)
	const removed, active = "home_id,transformer_id,status|007,gone,Terminated|never,gone,Terminated", "home_id,status|007,active"
	if got := c.sync(removed); got.Homes != (schema.Diff{Removed: 1, Skipped: 1}) || c.serves("old") {
		t.Errorf("removing gave %+v", got)
	}
	if c.sync("home_id,floor_below_c|007,0.5"); c.serves("old") {
		t.Error("a row with no status brought it back")
	}
	c.sync(active)
	if home, _, _ := c.state.Directory.Home("007"); !c.serves("old") || !home.Medical || home.FloorBelow != 50 {
		t.Errorf("it came back as %+v", home)
	}
	c.sync(removed)
	c.do(&control.Reenrol{Home: "007"})
	if got := c.sync(removed); got.Overruled != 1 || !c.serves("old") {
		t.Errorf("the same file undid an operator's enrolment: %+v", got)
	}
	c.do(&control.Unenrol{Home: "007"})
	if c.sync(active); c.serves("old") {
		t.Error("a status undid an operator's unenrolment")
	}
}

func TestADeviceIsReplacedAndRemoved(t *testing.T) {
	c := street(t)
	const columns = "device_id,home_id,kind,rated_kw"
	c.sync(columns + "|new,007,heat_pump,3.5")
	devices, _ := c.state.Directory.ListDevices(0)
	if d := devices[1]; c.serves("old") || !c.serves("new") || d.StripsKW != 10 || d.MinRestS != 600 || devices[0].Status != schema.StatusRemoved {
		t.Errorf("after a replacement the devices are %+v", devices)
	}
	if got := c.sync(columns + "|old,007,heat_pump,3|new,007,heat_pump,3.5"); got.Overruled != 1 || c.serves("old") {
		t.Errorf("a stale row brought the old one back: %+v", got)
	}
	if c.sync("device_id,status|new,removed|old,active"); !c.serves("old") || c.serves("new") || c.state.DeviceCount() != 1 {
		t.Error("they were not swapped back")
	}
	if c.sync("device_id,status|old,removed"); c.serves("old") || c.state.DeviceCount() != 0 {
		t.Error("it was not removed")
	}
}

package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

const deviceColumns = "device_id,home_id,kind,rated_kw,capacity_kwh,status,replaces"

// fitted adds to street a home c with three baseboards and two batteries, and a home d with one of each.
func fitted(t *testing.T) *cluster {
	c := street(t)
	c.sync(deviceColumns + "|m1,c,baseboard,1.5,,,|m2,c,baseboard,1,,,|m3,c,baseboard,2,,,|b1,c,battery,5,13,,|b2,c,battery,3,9,,|" +
		"n1,d,baseboard,1.5,,,|nb,d,battery,5,13,,")
	return c
}

// devicesOf lists a home's active devices, and checks that its shard serves those and no others.
func (c *cluster) devicesOf(home string) string {
	c.Helper()
	var ids []string
	rows, _ := c.state.Directory.ListDevices(0)
	active := 0
	for _, row := range rows {
		is := row.Status == schema.StatusActive
		if c.serves(row.ID) != is {
			c.Errorf("%s is %s, and its shard disagrees", row.ID, row.Status)
		}
		if is {
			if active++; row.Home == home {
				ids = append(ids, row.ID)
			}
		}
	}
	if c.state.DeviceCount() != active {
		c.Errorf("%d devices are counted, of %d", c.state.DeviceCount(), active)
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}

func TestWhichDeviceANewOneReplaces(t *testing.T) {
	for _, test := range []struct{ name, rows, home, want, says string }{
		{"a fourth room", "m4,c,baseboard,1,,,", "c", "b1 b2 m1 m2 m3 m4", "is added beside m1, m2, m3 in home c"},
		{"a second room", "n2,d,baseboard,1.5,,,", "d", "n1 n2 nb", "is added beside n1"},
		{"a second battery", "nc,d,battery,5,13,,", "d", "n1 nb nc", "is added beside nb"},
		{"a heat pump among baseboards", "hp,c,heat_pump,2,,,", "c", "b1 b2 hp m1 m2 m3", "is added beside"},
		{"a baseboard beside a heat pump", "m,007,baseboard,1,,,", "007", "m old", "is added beside old"},
		{"the only heat pump", "new,007,heat_pump,3,,,", "007", "new", "replaces old"},
		{"a second heat pump, as none says", "new,007,heat_pump,3,,,none", "007", "new old", "is added beside old"},
		{"a second heat pump, as the first is listed", "old,,,,,,|new,007,heat_pump,3,,,", "007", "new old", ""},
		{"two more heat pumps", "up,007,heat_pump,1,,,|down,007,heat_pump,1,,,", "007", "down old up", "is added beside old"},
		{"a named room", "m4,c,,,,,m2", "c", "b1 b2 m1 m3 m4", "replaces m2"},
		{"the one that is removed", "m4,c,baseboard,,,,|m2,,,,,removed,", "c", "b1 b2 m1 m3 m4", "replaces m2"},
		{"a named battery", "b3,c,battery,,,,b1", "c", "b2 b3 m1 m2 m3", "replaces b1"},
		{"one that was added by mistake", "m3,,,,,,m1", "c", "b1 b2 m2 m3", "replaces m1"},
		{"one from before the first import", "e1,e,baseboard,1,,,e0", "e", "e1", ""},
		{"the same, in a full list", "n1,,,,,,|n2,d,baseboard,1,,,n0", "d", "n1 n2 nb", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := fitted(t)
			changes := fmt.Sprint(c.sync(deviceColumns + "|" + test.rows).Changes)
			if got := c.devicesOf(test.home); got != test.want || !strings.Contains(changes, test.says) {
				t.Errorf("the home has %s, after %s", got, changes)
			}
			c.failOver()
			if again := c.sync(deviceColumns + "|" + test.rows); len(again.Changes) > 0 || c.devicesOf(test.home) != test.want {
				t.Errorf("the same file again gave %+v", again)
			}
		})
	}
}

func TestAFaultyReplacementIsRefused(t *testing.T) {
	c := fitted(t)
	for rows, says := range map[string]string{
		"m4,c,baseboard,1,,,m9":          `"m9", which was never enrolled`,
		"m4,c,baseboard,1,,,n1":          `belongs to home "d"`,
		"m4,c,baseboard,1,,,b1":          `a heater cannot replace the battery "b1"`,
		"m4,c,baseboard,1,,,m1|m1,,,,,,": `"m1", which this import keeps`,
		"m1,,,,,,m1":                     `"m1", which this import keeps`,
		"m1,,,,,,m2|m2,,,,,,m1":          "which this import keeps",
		"m4,c,baseboard,,,,":             "needs home_id, kind and rated_kw",
	} {
		if _, err := c.review(rowsOf(t, deviceColumns+"|"+rows)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want %q", rows, err, says)
		}
	}
}

func TestAHomeHasDevicesUpToTheLimit(t *testing.T) {
	c := fitted(t)
	rooms := func(from, until int) string {
		var rows strings.Builder
		for i := from; i < until; i++ {
			fmt.Fprintf(&rows, "|room%d,c,baseboard,0.5,,,", i)
		}
		return deviceColumns + rows.String()
	}
	c.sync(rooms(5, grid.MaxHomeDevices))
	c.sync(deviceColumns + "|m4,c,,,,,m1")
	if got := strings.Fields(c.devicesOf("c")); len(got) != grid.MaxHomeDevices {
		t.Errorf("it has %d devices", len(got))
	}
	for _, more := range []int{1, 50_000} {
		says := fmt.Sprintf(`home "c" would have %d devices, and a home may have 64`, grid.MaxHomeDevices+more)
		if _, err := c.review(rowsOf(t, rooms(100, 100+more))); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

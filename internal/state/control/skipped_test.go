package control_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/control"
)

func (c *cluster) reviewed(stamp uint64, files ...string) *control.Command {
	c.Helper()
	review, err := c.review(rowsOf(c.T, files...))
	if err != nil {
		c.Fatal(err)
	}
	return &control.Command{Stamp: stamp, Change: &control.Import{Rows: review.Rows, Listed: review.Listed, Tally: control.TallyOf(&review.Result)}}
}

func TestASkippedRowRefusesOnlyALateImportThatAddsIt(t *testing.T) {
	c := street(t)
	stamp := c.state.Index()
	c.must(c.reviewed(stamp, "home_id,transformer_id,status|gone,U,removed", "device_id,status|never,removed"))
	c.must(c.reviewed(stamp, "device_id,status|other,removed"))
	c.failOver()
	const devices = "device_id,home_id,kind,rated_kw,strips_kw|"
	c.expect(control.Overtaken, c.reviewed(stamp, "home_id,transformer_id,medical|gone,U,no"))
	c.expect(control.Overtaken, c.reviewed(stamp, devices+"never,c,heat_pump,3,0"))
	c.must(c.reviewed(stamp, "home_id,transformer_id,medical|d,U,yes|never,U,no", devices+"gone,e,heat_pump,3,0"))

	for i := range 100 {
		c.must(c.reviewed(0, fmt.Sprintf("device_id,status|old%d,removed", i)))
	}
	c.expect(control.Overtaken, c.reviewed(stamp, "home_id,transformer_id,medical|gone,U,no"))
	c.must(c.reviewed(c.state.Index(), "home_id,transformer_id,medical|gone,U,no"))
}

func TestALateImportEnrolsNoDeviceThatALaterOneReplaced(t *testing.T) {
	const devices = "device_id,home_id,kind,rated_kw,capacity_kwh,status,replaces|"
	const old, successor = devices + "first,c,battery,5,13,active,", devices + "second,c,battery,5,13,active,first"
	for name, before := range map[string][]string{
		"never enrolled":              nil,
		"its successor is enrolled":   {successor},
		"it was enrolled and removed": {old, "device_id,status|first,removed"},
	} {
		t.Run(name, func(t *testing.T) {
			c := street(t)
			for _, file := range before {
				c.must(c.reviewed(0, file))
			}
			stamp := c.state.Index()
			c.must(c.reviewed(stamp, successor))
			c.failOver()
			c.expect(control.Overtaken, c.reviewed(stamp, old))
			c.must(c.reviewed(stamp, devices+"other,c,battery,5,13,active,"))
		})
	}
}

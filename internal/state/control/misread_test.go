package control_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// objection returns why a file is refused or needs confirming, or nothing.
func (c *cluster) objection(file string) string {
	review, err := c.review(rowsOf(c.T, file))
	if err == nil && review.Result.NeedsConfirming != nil {
		err = review.Result.NeedsConfirming.Refusal()
	}
	if err == nil {
		return ""
	}
	return err.Error()
}

func TestARowThatWouldDoHarmInSilenceIsChallenged(t *testing.T) {
	c := street(t)
	const bank, homes = "transformer_id,feeder,kva,phase|", "home_id,transformer_id,medical|"
	c.sync(bank+"bank,F,25,A|bank,F,25,B|bank,F,25,C|pole,F,25,A|whole,F,75,|earlier,F,75,",
		homes+"087654321098765431,U,no|087654321098765432,U,no|087654321098765400,U,no|087654321098765433,U,no")
	c.sync(bank + "earlier,F,25,A|earlier,F,25,B|earlier,F,25,C")
	c.sync("transformer_id,feeder,kva,power_factor,limit_kw|even,F,50,1,50|raised,F,50,1,40")
	c.do(&control.Derate{Transformer: "raised", Limit: 60_000})
	c.failOver()
	for file, says := range map[string]string{
		bank + "bank,F,100,B":                               "a bank of phases A B C",
		bank + "earlier,F,25,A|earlier,F,25,B":              "a bank of phases A B C",
		bank + "bank,F,100,":                                "a bank of phases A B C",
		bank + "whole,F,100,B":                              "if it is a bank",
		bank + "bank,F,50,C|bank,F,50,A|bank,F,50,B":        "",
		bank + "pole,F,50,B":                                "",
		"transformer_id,other_homes,phase|bank,3,B":         "",
		"transformer_id,kva,limit_kw|raised,25,40":          "an operator's limit of 60 kW",
		"transformer_id,kva,limit_kw|raised,45,40":          "an operator's limit of 60 kW",
		"transformer_id,kva,limit_kw|raised,45,39":          "",
		"transformer_id,kva,limit_kw|even,100,none":         "it loses its limit_kw of 50",
		"transformer_id,kva|even,37.5":                      "it keeps a limit_kw of 50",
		homes + "87654321098765431,U,yes":                   `copy of the enrolled "087654321098765431"`,
		homes + "087654321098765439,U,yes":                  `copy of the enrolled "087654321098765400"`,
		"device_id,home_id,rated_kw|old,c,7":                `it belongs to home "007"`,
		"device_id,home_id,status|old,nowhere,removed":      `it belongs to home "007"`,
		"device_id,home_id,kind,rated_kw|new,007,furnace,1": "loses a strips_kw of 10",
	} {
		if got := c.objection(file); !strings.Contains(got, says) || says == "" && got != "" {
			t.Errorf("%s: got %q, want %q", file, got, says)
		}
	}
	if got := c.sync("device_id,status|never,removed"); got.Devices != (schema.Diff{Skipped: 1}) || len(got.SkippedRows) != 1 {
		t.Errorf("removing an unknown device gave %+v", got)
	}
}

func TestWhatARowLeavesBlankStays(t *testing.T) {
	c := street(t)
	c.sync("transformer_id,limit_kw|U,24.5", "device_id,home_id,kind,rated_kw,strips_kw|n,c,furnace,3,10")
	c.failOver()
	got := c.sync("transformer_id,kva|U,50", "device_id,kind|n,heat_pump")
	const want = `[{transformers U nameplate_kw "24.5" to "49"} {devices n kind "furnace" to "heat_pump", min_run_s "0" to "300", min_rest_s "0" to "300"}]`
	if fmt.Sprint(got.Changes) != want {
		t.Errorf("got %v", got.Changes)
	}
}

func TestALateImportBringsBackNoReplacedDevice(t *testing.T) {
	c := fitted(t)
	stamp := c.state.Index()
	c.sync(deviceColumns + "|b3,c,battery,5,13,,b1")
	_, err := c.apply(&control.Command{Stamp: stamp, Change: &control.Import{Rows: rowsOf(t, "device_id,status|b1,active")}})
	if schema.CodeOf(err) != control.Overtaken {
		t.Errorf("got %v", err)
	}
}

func TestAFeederIsInOneRegion(t *testing.T) {
	c := street(t)
	const columns = "transformer_id,feeder,kva,region|"
	c.sync(columns + "S,G,50,south|S2,G,50,south|P,H,50,")
	for _, rows := range []string{"U,,,south", "V,F,50,south", "V,F,50,none", "S,,,north", "V,new,50,north|W,new,50,south", "T,new,,|S,new,,"} {
		if got := c.objection(columns + rows); !strings.Contains(got, "a feeder is in one region") {
			t.Errorf("%s: got %q", rows, got)
		}
	}
	c.sync(columns + "V,F,50,|S2,F,,|S,H,,")
	var regions []string
	for _, feeder := range c.state.Directory.Summary().Feeders {
		regions = append(regions, feeder.Name+":"+feeder.Region)
	}
	added, _, _ := c.state.Directory.Transformer("V")
	reach, err := c.state.Directory.Resolve(schema.Scope{"north"})
	if fmt.Sprint(regions) != "[F:north H:]" || added.Region != "north" || err != nil || reach.Homes != 8 || reach.Transformers != 4 {
		t.Errorf("the feeders are %v, and north is %+v, %v", regions, reach, err)
	}
}

func TestARegionThatHasPartOfAFeederIsNotCalled(t *testing.T) {
	c := street(t)
	c.do(&control.Import{Rows: rowsOf(t, "transformer_id,region|U,south")}) // as earlier releases allowed
	if _, err := c.state.Directory.Resolve(schema.Scope{"north"}); err == nil || !strings.Contains(err.Error(), `feeder "F"`) {
		t.Errorf("got %v", err)
	}
	if reach, err := c.state.Directory.Resolve(schema.Scope{"north", "south"}); err != nil || reach.Homes != 8 {
		t.Errorf("both regions gave %+v, %v", reach, err)
	}
	c.sync("transformer_id,kva,region|T,75,north|U,50,south")
	c.sync("transformer_id,region|U,north")
}

func TestAMedicalListGoesAheadOfALargeImportThatIsAccepted(t *testing.T) {
	short.Skip(t)
	c, fleet, _, moved := deepened(t)
	c.must(c.stage(fleet))
	list := &control.Import{Ahead: true, Rows: rowsOf(t, "home_id,medical|"+moved.ID+",yes")}
	if _, err := c.apply(&control.Command{Change: list}); schema.CodeOf(err) != control.Outdated {
		t.Fatalf("before the home's own row is carried out, the list got %v", err)
	}
	c.must(&control.Command{Change: &control.HurryImport{Homes: []string{moved.ID, "unknown"}}})
	c.must(&control.Command{Change: list})
	if moved.Medical = true; !c.state.Importing() || !c.home(moved.ID).Equal(*moved) {
		t.Errorf("the home is %+v", c.home(moved.ID))
	}
	adds := &control.Import{Ahead: true, Rows: grid.Fleet{Homes: []grid.Home{{ID: "other", Transformer: theTransformer}}}.Rows()}
	if _, err := c.apply(&control.Command{Change: adds}); schema.CodeOf(err) != control.Outdated {
		t.Errorf("a new home got %v", err)
	}
	c.failOver()
	c.settle()
	if got := c.shards[c.state.Holder(moved.ID)-1].state.FindHome(moved.ID); c.state.Importing() || !got.Equal(*moved) {
		t.Errorf("at the end its shard has %+v", got.Home)
	}
}

func TestAFeederKeepsItsRegionWhicheverTransformerNamedIt(t *testing.T) {
	for rows, want := range map[string]string{
		"T,new,":                "[F:north new:north]",
		"T,new,south":           "[F:north new:south]",
		"T,new,|U,F,":           "[F:north new:north]",
		"U,new,":                "[F:north new:north]",
		"T,new,south|U,new,":    "[new:south]",
		"T,new,north|U,F,south": "[F:south new:north]",
		"T,F,none":              "[F:]",
		"T,new,|U,F,none":       "[F: new:north]",
	} {
		c := street(t) // of feeder F, only T names the region
		result := c.sync("transformer_id,feeder,region|" + rows)
		var regions []string
		for _, feeder := range c.state.Directory.Summary().Feeders {
			regions = append(regions, feeder.Name+":"+feeder.Region)
		}
		tally := control.TallyOf(&result)
		if tally.Fill(&result, rowsOf(t, "transformer_id,feeder,region|"+rows)); fmt.Sprint(regions) != want || result.Transformers.Unchanged < 0 {
			t.Errorf("after %s the feeders are %v, with %+v", rows, regions, result.Transformers)
		}
	}
}

func TestTransformersDoNotChangeRegionByJoiningOneNewFeeder(t *testing.T) {
	c := street(t) // of feeder F, only T names the region
	c.sync("transformer_id,feeder,kva,region|S,G,50,south|S2,G,50,")
	const columns = "transformer_id,feeder,region|"
	for _, rows := range []string{"U,new,|S2,new,", "T,new,|S2,new,"} {
		if got := c.objection(columns + rows); !strings.Contains(got, "a feeder is in one region") {
			t.Errorf("%s: got %q", rows, got)
		}
	}
	c.sync(columns + "U,new,|S2,new,south")
}

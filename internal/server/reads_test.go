package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/schema"
)

// importRows imports one table, whose lines are parted by bars.
func (u *utility) importRows(table, rows string) {
	u.Helper()
	must(u.admin.ImportFleet(u.ctx, map[string][]byte{table: []byte(strings.ReplaceAll(rows, "|", "\n"))}, schema.ImportOptions{Confirm: true}))(u)
}

func TestAFilterThatNamesNoFeederIsRefused(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.importRows(schema.TableTransformers, "transformer_id,region|f0-t0,north|f0-t1,north")
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	for _, route := range []string{"/v1/transformers", "/v1/alarms", fmt.Sprintf("/v1/events/%d/reduction", event.ID)} {
		for feeder, want := range map[string]string{"f0": "", "north": "is a region", "nowhere": "no feeder is named"} {
			if status, answer := u.raw(u.Profile.Token, "GET "+route+"?feeder="+feeder, "", nil); (status == 200) != (want == "") || status > 400 || !strings.Contains(answer, want) {
				t.Errorf("%s for %s: %d %.200s", route, feeder, status, answer)
			}
		}
	}
}

func TestTheRecordHasWhatImportsChanged(t *testing.T) {
	u := simulated(t, 1)
	u.load()
	u.importRows(schema.TableTransformers, "transformer_id,limit_kw|f0-t0,60")
	u.importRows(schema.TableHomes, "home_id,transformer_id|f0-t0-h0,f1-t0|f2-t0-h0,f0-t0|f0-t1-h0,f2-t0")
	changesIn := func(query schema.RecordQuery) (changes []string) {
		for _, e := range u.record(query)[schema.EntryAction] {
			for _, c := range e.Action.Changes {
				if c.Old != "" {
					changes = append(changes, fmt.Sprintf("%s %s %s: %s %s to %s", e.Action.Operator, e.Transformer, e.Home, c.Field, c.Old, c.New))
				}
			}
		}
		return slices.Sorted(slices.Values(changes))
	}
	want := []string{"admin f0-t0 : limit_kw 75 to 60", "admin f0-t0 f2-t0-h0: transformer f2-t0 to f0-t0", "admin f1-t0 f0-t0-h0: transformer f0-t0 to f1-t0"}
	if got := changesIn(schema.RecordQuery{Transformer: "f0-t0"}); !slices.Equal(got, want) {
		t.Errorf("the transformer's record has %q", got)
	}
	want = append(want, "admin f2-t0 f0-t1-h0: transformer f0-t1 to f2-t0")
	if got := changesIn(schema.RecordQuery{Kind: schema.AllKinds}); !slices.Equal(got, want) {
		t.Errorf("the whole record has %q", got)
	}
}

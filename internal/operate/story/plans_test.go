package story

import (
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAnExcludedHomeIsBeingLetGo(t *testing.T) {
	now := time.Date(2027, 1, 18, 18, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		exclude func(*schema.Home)
		want    string
	}{
		"unenrolled":      {func(h *schema.Home) { h.Unenrolled = true }, "is being let go"},
		"medical":         {func(h *schema.Home) { h.Medical = true }, "is being let go"},
		"opted out":       {func(h *schema.Home) { h.OptOuts = []schema.OptOut{{From: now, Until: now.Add(24 * time.Hour)}} }, "is being let go"},
		"opted out later": {func(h *schema.Home) { h.OptOuts = []schema.OptOut{{From: now.Add(24 * time.Hour)}} }, "serves the cut"},
	} {
		home := schema.Home{Devices: []schema.DeviceState{{ID: "d", HeldFor: []schema.HeldFor{
			{Reason: schema.ForCut, Event: 5, From: now, Until: now.Add(time.Hour)},
			{Reason: schema.ForRecovery, Event: 5, From: now.Add(time.Hour), Until: now.Add(2 * time.Hour)},
		}}}}
		c.exclude(&home)
		LetGo(&home, now)
		got := Teller{Zone: time.UTC, Devices: home.Devices}.Summary(home.Devices[0], now)
		if strings.Count(got, c.want) != 1 || strings.Contains(got, "being let go") == strings.Contains(got, "event 5") {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestThePlanThatFirstHeldAHomeIsNotHidden(t *testing.T) {
	const start protocol.Minute = 30_000_000
	caps := protocol.Schedule{{From: start, Watts: 3000}, {From: start + 25}, {From: start + 90, Watts: -1}}
	var entries []schema.Entry
	for i := range 5 { // one every ten minutes, so the third is in force when the cut begins
		at, version := (start + protocol.Minute(10*i)).Start().Time(), protocol.Version(i+1)
		entries = append(entries,
			schema.Entry{Kind: schema.EntryPlan, At: at, Device: "d", Plan: &protocol.Plan{Version: version, CutEnd: start + 90, Restart: start + 90, Caps: caps}},
			schema.Entry{Kind: schema.EntryAck, At: at, Device: "d", Version: version})
	}
	replaced := replacedPlans(entries)
	for i, want := range []bool{false, true, false, true, false} {
		if got := replaced[planKey{"d", protocol.Version(i + 1)}]; got != want {
			t.Errorf("plan %d is hidden: %v", i+1, got)
		}
	}
}

func TestAnAbsenceSaysWhatKeepsTheHomeOut(t *testing.T) {
	start := time.Date(2027, 1, 18, 17, 0, 0, 0, time.UTC)
	event := schema.Event{ID: 1, Call: schema.Call{Start: start}, End: start.Add(time.Hour), Decision: schema.Admitted, Phase: schema.Ended}
	for want, arrange := range map[string]func(*schema.Home, *schema.Event){
		"given no plan for it.": func(h *schema.Home, e *schema.Event) {
			h.OptOuts, e.Call.Scope = []schema.OptOut{{Until: start}, {From: e.End.Add(24 * time.Hour)}}, schema.Scope{"its former name"}
		},
		"medical":   func(h *schema.Home, _ *schema.Event) { h.Medical = true },
		"opted out": func(h *schema.Home, _ *schema.Event) { h.OptOuts = []schema.OptOut{{From: start.Add(time.Minute)}} },
		"opted out from Mon 18:30 UTC, and a home in this cut must be free": func(h *schema.Home, e *schema.Event) {
			h.OptOuts = []schema.OptOut{{From: e.End.Add(30 * time.Minute)}}
		},
		"unenrolled":        func(h *schema.Home, _ *schema.Event) { h.Unenrolled = true },
		"event's holdout":   func(h *schema.Home, e *schema.Event) { h.InHoldoutOf = append(h.InHoldoutOf, e.ID) },
		"no device":         func(h *schema.Home, _ *schema.Event) { h.Devices = nil },
		"outside the scope": func(h *schema.Home, _ *schema.Event) { h.Feeder = "G" },
		"transformer U":     func(_ *schema.Home, e *schema.Event) { e.Shed = "U" },
	} {
		home, event := schema.Home{Transformer: "T", Feeder: "F", Devices: make([]schema.DeviceState, 1)}, event
		arrange(&home, &event)
		if got := (Teller{Zone: time.UTC}).Absence(nil, event, home, []string{"E", "F"}); !strings.Contains(got, want) || strings.HasSuffix(want, ".") != strings.HasSuffix(got, "plan for it.") {
			t.Errorf("want %q: %s", want, got)
		}
	}
}

func TestEachProtectingPlanThatHeldAHomeStandsOut(t *testing.T) {
	const start protocol.Minute = 30_000_000
	var entries []schema.Entry
	for i, issued := range []protocol.Minute{0, 1, 120, 121, 240} { // the first of each pair is only a wave
		at, version := (start + issued).Start().Time(), protocol.Version(i+1)
		caps := protocol.Schedule{{From: start + issued + 30}, {From: start + issued + 45, Watts: 3000}, {From: start + 600, Watts: -1}}
		entries = append(entries,
			schema.Entry{Kind: schema.EntryPlan, At: at, Device: "d", Plan: &protocol.Plan{Version: version, Caps: caps}},
			schema.Entry{Kind: schema.EntryAck, At: at, Device: "d", Version: version})
	}
	replaced := replacedPlans(entries)
	for i, want := range []bool{false, false, true, false, false} {
		if got := replaced[planKey{"d", protocol.Version(i + 1)}]; got != want {
			t.Errorf("plan %d is hidden: %v", i+1, got)
		}
	}
}

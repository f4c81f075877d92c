package judge

import (
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

const zero protocol.Minute = 30_000_000

func at(m protocol.Minute) protocol.Instant { return (zero + m).Start() }

// turn is a plan that holds from minute 10 and runs at 3 kW for ten minutes from slot.
func turn(v protocol.Version, slot protocol.Minute) *protocol.Plan {
	return &protocol.Plan{
		Version: v, Events: []protocol.EventID{1}, AdoptBy: zero + 10, CutEnd: zero + 40, Restart: zero + slot,
		Caps: protocol.Schedule{}.Then(zero+10, 0).Then(zero+slot, 3000).Then(zero+slot+10, protocol.Free),
	}
}

func sent(m protocol.Minute, device string, p *protocol.Plan) []Entry {
	return []Entry{
		{At: at(m), Kind: Sent, Transformer: "T", Device: device, Plan: p},
		{At: at(m), Kind: RecordedPlan, Device: device, Version: p.Version},
	}
}

func adopted(m protocol.Minute, device string, v protocol.Version) []Entry {
	return []Entry{
		{At: at(m), Kind: Stored, Device: device, Version: v},
		{At: at(m), Kind: Acknowledged, Device: device, Version: v, Clean: true},
		{At: at(m), Kind: RecordedAck, Device: device, Version: v},
	}
}

// opening books a at minute 40 and b at 50, in room for one at a time.
var opening = slices.Concat(
	[]Entry{{At: at(0), Kind: Headroom, Transformer: "T", Schedule: protocol.Schedule{}.Then(zero, 3000).Then(zero+200, protocol.Free)}},
	sent(0, "a", turn(1, 40)), sent(0, "b", turn(1, 50)), adopted(1, "a", 1), adopted(1, "b", 1),
)

func TestJudgeCatchesEachBrokenPromise(t *testing.T) {
	override := protocol.Note{Number: 1, Kind: protocol.NoteOverride}
	noted := Entry{At: at(20), Kind: Noted, Device: "a", Note: override}
	recorded := Entry{Kind: RecordedNote, Device: "a", Note: override}
	drew := func(m protocol.Minute, v protocol.Version, w protocol.Watts) Entry {
		return Entry{At: at(m), Kind: Drew, Device: "b", Mode: protocol.ModePlan, Version: v, Watts: w}
	}
	for name, c := range map[string]struct {
		entries []Entry
		want    Violations
	}{
		"all well":                 {[]Entry{noted, recorded, drew(50, 1, 3000), drew(60, 1, 0)}, Violations{}},
		"a slot given twice":       {sent(2, "c", turn(1, 45)), Violations{OverbookedMinutes: 10}},
		"hidden by a quick ack":    {slices.Concat(sent(2, "a", turn(2, 70)), adopted(2, "a", 2)), Violations{OverbookedMinutes: 10}},
		"reused while silent":      {slices.Concat(sent(2, "b", turn(2, 70)), sent(3, "c", turn(1, 50))), Violations{OverbookedMinutes: 10}},
		"reused once acknowledged": {slices.Concat(sent(2, "b", turn(2, 70)), adopted(3, "b", 2), sent(3, "c", turn(1, 50))), Violations{}},
		"an older plan stored":     {slices.Concat(sent(2, "b", turn(2, 70)), adopted(3, "b", 2), adopted(4, "b", 1)), Violations{StalePlanActions: 1}},
		"an older plan followed":   {slices.Concat(sent(2, "b", turn(2, 70)), adopted(3, "b", 2), []Entry{drew(50, 1, 3000)}), Violations{StalePlanActions: 1}},
		"adopted late":             {slices.Concat(sent(2, "b", turn(2, 70)), adopted(10, "b", 2)), Violations{StalePlanActions: 1}},
		"started early":            {[]Entry{drew(49, 1, 3000), drew(55, 1, 0)}, Violations{StalePlanActions: 1}},
		"sent and not recorded":    {sent(2, "b", turn(2, 70))[:1], Violations{RecordGaps: 1}},
		"override lost":            {[]Entry{noted}, Violations{RecordGaps: 1}},
		"override recorded twice":  {[]Entry{noted, recorded, recorded}, Violations{RecordGaps: 1}},
		"override invented":        {[]Entry{recorded}, Violations{RecordGaps: 1}},
		"confirmed, then lost":     {[]Entry{noted, {At: at(21), Kind: Told, Device: "a", Note: override}}, Violations{LostAcknowledged: 1}},
	} {
		judge := NewJudge(nil)
		for _, e := range slices.Concat(opening, c.entries) {
			judge.Add(e)
		}
		for _, device := range []string{"a", "b", "c"} {
			judge.Add(Entry{At: at(200), Kind: Ended, Device: device, Transformer: "T", Settled: at(190)})
		}
		if tally, _ := judge.Finish(); tally.Violations != c.want {
			t.Errorf("%s: got %+v, want %+v\n%v", name, tally.Violations, c.want, tally.Findings)
		}
	}
}

const runMinutes = 700

func fill[T any](s []T, from, until int, v T) []T {
	for i := from; i < until; i++ {
		s[i] = v
	}
	return s
}

// goodRun has 1,000 homes on two transformers, each drawing 1,000 kW and cut by 500 from minute 10 to 70.
func goodRun() (*Run, *Tally) {
	tally := Merge()
	for _, name := range []string{"T", "U"} {
		twin := fill(make([]protocol.Watts, runMinutes), 0, runMinutes, 1_000_000)
		tally.Truths = append(tally.Truths, &Truth{
			Transformer: name, Feeder: "F", Homes: 500, Limit: []protocol.Step{{From: zero, Watts: 900_000}},
			Load: fill(slices.Clone(twin), 10, 70, 500_000), Twins: [][]protocol.Watts{twin, twin},
			Cold: fill(make([]int32, runMinutes), 30, 170, 100), BatteryCapacity: 1000,
		})
	}
	tally.Armings[1] = []Arming{{Sent: at(0), Committed: at(0) + 3000, Delay: 1000, Clean: true}}
	return &Run{
		Strategy: StrategyLedger, Transformers: 2, Start: zero, End: zero + runMinutes, PlannedEnd: zero + runMinutes,
		Exchanges: []Exchange{{
			Action: Call, Event: "E1", Operator: "ann", RequestID: "r", Asked: at(0), Answered: at(0), Feeders: []string{"F"},
			Start: zero + 10, End: zero + 70, AskPerHome: 1000, ID: 1, Status: "admitted", AdmittedKW: 1000,
		}},
		Polls:      []Poll{{At: at(30), AsOf: at(22)}},
		NoMajority: []Span{{at(24), at(28)}},
		Final:      []FinalEvent{{ID: 1, End: zero + 70, Requests: map[string]string{"r": "ann"}, ReportedKW: fill(make([]float64, 60), 0, 60, 950)}},
	}, tally
}

func TestFiguresOfAGoodRun(t *testing.T) {
	result := Conclude(goodRun())
	e := result.Events[0]
	got := []float64{*e.Firm, *e.Reported, *e.RecoveryMinutes, *e.ArmedP99, *result.WorstFeederReboundPct, float64(result.AddedOverloadTransformers)}
	if want := []float64{1, 0.95, 100, 2, 100, 0}; !slices.Equal(got, want) || len(result.Findings)+len(result.NotRun) > 0 {
		t.Errorf("got %v, want %v; %v %v", got, want, result.Findings, result.NotRun)
	}
}

func TestArmingEndsAtTheCommit(t *testing.T) {
	run, tally := goodRun()
	run.Commits = map[protocol.Instant]protocol.Instant{at(0) + 3000: at(0) + 3500}
	if got := *Conclude(run, tally).Events[0].ArmedP99; got != 2.5 {
		t.Errorf("armed in %v s, want 2.5", got)
	}
	clear(run.Commits)
	if got := Conclude(run, tally).GuardsFailed; !slices.Equal(got, []string{"armed_by_start"}) {
		t.Errorf("with no commit seen, the guards that failed are %v", got)
	}
}

func TestEachGuardCanFail(t *testing.T) {
	for guard, spoil := range map[string]func(*Run, *Tally){
		"added_overload": func(r *Run, t *Tally) {
			fill(t.Truths[0].Load, 80, 95, 1_060_000)
			fill(t.Truths[1].Load, 120, 135, 1_060_000)
			r.Exchanges[0].CeilingPct = 110
		},
		"feeder_rebound": func(_ *Run, t *Tally) { fill(t.Truths[0].Load, 400, 415, 1_070_000) },
		"over_limit": func(_ *Run, t *Tally) {
			t.Truths[0].Limit[0].Watts, t.Truths[1].Limit[0].Watts = 1_000_000, 1_000_000
			fill(t.Truths[0].Load, 80, 95, 1_010_000)
		},
		"compressor_starts": func(_ *Run, t *Tally) {
			t.Truths[0].CompressorStarts, t.Truths[0].CompressorTime = 16, 10*protocol.Hour
		},
		"hot_water": func(_ *Run, t *Tally) {
			t.Truths[0].HotWater, t.Truths[0].Lukewarm, t.Truths[0].TwinLukewarm = 1000, 16, 10
		},
		"delivered":       func(r *Run, _ *Tally) { r.Exchanges[0].AdmittedKW = 1120 },
		"overshoot":       func(r *Run, _ *Tally) { r.Exchanges[0].AskPerHome = 800 },
		"reported":        func(r *Run, _ *Tally) { fill(r.Final[0].ReportedKW, 20, 35, 890) },
		"recovery":        func(_ *Run, t *Tally) { t.Truths[0].Cold[440] = 51 },
		"debt":            func(_ *Run, t *Tally) { t.Truths[0].BatteryDebt = 110 },
		"armed_by_start":  func(_ *Run, t *Tally) { t.Armings[1][0].Committed = at(11) },
		"expected_answer": func(r *Run, _ *Tally) { r.Exchanges[0].ExpectError = true },
	} {
		run, tally := goodRun()
		spoil(run, tally)
		result := Conclude(run, tally)
		if !slices.Equal(result.GuardsFailed, []string{guard}) {
			t.Errorf("spoiling %s failed %v", guard, result.GuardsFailed)
		}
		if guard != "expected_answer" && result.AllowanceUsed[guard] <= 1 {
			t.Errorf("%s failed with %g of its allowance used", guard, result.AllowanceUsed[guard])
		}
		for other, used := range result.AllowanceUsed {
			if other != guard && used > 1 {
				t.Errorf("spoiling %s used %g of the allowance of %s, which passed", guard, used, other)
			}
		}
	}
}

// addEvent adds an event on the feeder F that promises nothing.
func addEvent(r *Run, start, end protocol.Minute) {
	r.Exchanges = append(r.Exchanges, Exchange{Action: Call, Event: "E2", ID: 2, Feeders: []string{"F"}, Start: zero + start, End: zero + end})
	r.Final = append(r.Final, FinalEvent{ID: 2, End: zero + end})
}

func TestNothingExcusesAGuard(t *testing.T) {
	for name, c := range map[string]struct {
		guard string
		spoil func(*Run, *Tally)
	}{
		"an earlier event's raised ceiling": {"feeder_rebound", func(r *Run, t *Tally) {
			r.Exchanges[0].CeilingPct = 120
			addEvent(r, 300, 360)
			fill(t.Truths[0].Load, 400, 415, 1_070_000)
		}},
		"an overlapping event that ends later": {"recovery", func(r *Run, t *Tally) {
			addEvent(r, 60, 200)
			t.Truths[0].Cold[440] = 51
		}},
		"a later event on another feeder": {"recovery", func(r *Run, t *Tally) {
			addEvent(r, 100, 130)
			t.Truths[1].Feeder, r.Exchanges[0].Feeders = "G", []string{"F", "G"}
			t.Truths[1].Cold[440] = 51
		}},
		"the run's end, just after a shortfall": {"delivered", func(r *Run, t *Tally) {
			r.End = zero + 50
			fill(t.Truths[0].Load, 45, 50, 1_000_000)
		}},
		"a peak before the cut": {"feeder_rebound", func(r *Run, t *Tally) {
			r.Exchanges[0].Start, r.Exchanges[0].AdmittedKW = zero+30, 0
			fill(t.Truths[0].Load, 0, 30, 1_070_000)
			fill(t.Truths[1].Load, 0, 30, 1_000_000)
		}},
		"servers that are lost after a wrong report": {"reported", func(r *Run, _ *Tally) {
			r.NoMajority = append(r.NoMajority, Span{at(45), at(runMinutes)})
			fill(r.Final[0].ReportedKW, 10, 30, 800)
		}},
		"sending every plan late": {"armed_by_start", func(_ *Run, t *Tally) { t.Armings[1][0] = Arming{Sent: at(11), Committed: at(12)} }},
	} {
		run, tally := goodRun()
		c.spoil(run, tally)
		if got := Conclude(run, tally).GuardsFailed; !slices.Equal(got, []string{c.guard}) {
			t.Errorf("%s: failed %v, want %s", name, got, c.guard)
		}
	}
}

func TestOperatorPromisesCanFail(t *testing.T) {
	for want, spoil := range map[Violations]func(*Run){
		{LateReports: 1}:      func(r *Run) { r.NoMajority = nil },
		{LostAcknowledged: 1}: func(r *Run) { r.Final = nil },
		{RecordGaps: 1}:       func(r *Run) { r.Final[0].Requests["r"] = "bob" },
	} {
		run, tally := goodRun()
		spoil(run)
		if got := Conclude(run, tally).Violations; got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAChangeWithNoAnswerMayHaveBeenMade(t *testing.T) {
	for name, c := range map[string]struct {
		change   Exchange
		recorded bool
		end      protocol.Minute
		lost     int
	}{
		"not made":                  {Exchange{Action: Extend, ByMin: 30}, false, 70, 0},
		"an extension":              {Exchange{Action: Extend, ByMin: 30}, true, 100, 0},
		"a cancellation":            {Exchange{Action: Cancel}, true, 41, 0},
		"made and not recorded":     {Exchange{Action: Extend, ByMin: 30}, false, 100, 1},
		"recorded and not made":     {Exchange{Action: Extend, ByMin: 30}, true, 70, 1},
		"ended before it was asked": {Exchange{Action: Cancel}, true, 39, 1},
		"meant to fail":             {Exchange{Action: Cancel, ExpectError: true}, true, 41, 1},
	} {
		run, tally := goodRun()
		c.change.RequestID, c.change.Asked, c.change.Answered, c.change.Error = "s", at(40), at(41), "timed out"
		run.Exchanges, run.Final[0].End = append(run.Exchanges, c.change), zero+c.end
		if c.recorded {
			run.Final[0].Requests["s"] = "ann"
		}
		if got := Conclude(run, tally).Violations.LostAcknowledged; got != c.lost {
			t.Errorf("%s: %d lost, want %d", name, got, c.lost)
		}
	}
}

func TestHistoryGivesTheSameResult(t *testing.T) {
	dir := t.TempDir()
	run, truths := goodRun()
	part, err := CreatePart(dir, "only")
	if err != nil {
		t.Fatal(err)
	}
	judge := NewJudge(part)
	for _, e := range slices.Concat(opening, sent(2, "c", turn(1, 45))) {
		judge.Add(e)
	}
	for _, truth := range truths.Truths {
		judge.Add(Entry{Kind: Load, Truth: truth})
	}
	tally, err := judge.Finish()
	if err != nil || part.Close() != nil || WriteRun(dir, run) != nil {
		t.Fatal("could not write the history", err)
	}
	readRun, tallies, err := ReadHistory(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := Conclude(readRun, tallies...), Conclude(run, tally); !reflect.DeepEqual(got, want) || got.PromisesHeld() {
		t.Errorf("got %+v, want %+v", got.Violations, want.Violations)
	}
	run.Transformers++
	if err := WriteRun(dir, run); err != nil {
		t.Fatal(err)
	}
	if _, _, err := ReadHistory(dir); err == nil {
		t.Error("a history with a part missing was accepted")
	}
}

func TestOnlyTheReportsAllowedLagIsExcusedWhenARunStopsWithItsCut(t *testing.T) {
	for wrongFrom, wantFailed := range map[int]bool{55: false, 50: true} {
		run, tally := goodRun()
		run.End = zero + 70
		fill(run.Final[0].ReportedKW, wrongFrom, 60, 0)
		result := Conclude(run, tally)
		if slices.Contains(result.GuardsFailed, "reported") != wantFailed || !slices.Contains(result.NotRun, "guard reported") {
			t.Errorf("report missing from minute %d of 60: failed %v, not run %v", wrongFrom, result.GuardsFailed, result.NotRun)
		}
	}
}

func TestARunSaysWhichGuardsItWasTooSmallFor(t *testing.T) {
	run, tally := goodRun()
	if skipped := Conclude(run, tally).TooSmall; len(skipped) > 0 {
		t.Errorf("with 1,000 homes: %v", skipped)
	}
	tally.Truths[0].Homes = 499
	if skipped := Conclude(run, tally).TooSmall; len(skipped) != 4 {
		t.Errorf("with 999 homes: %v", skipped)
	}
}

package judge

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// protectedRun is goodRun with protection in place of its event, and nobody cold.
func protectedRun() (*Run, *Tally) {
	run, tally := goodRun()
	run.Exchanges, run.Polls, run.Final = []Exchange{{Action: Protect, Asked: at(0), Feeders: []string{"F"}}}, nil, nil
	for _, truth := range tally.Truths {
		truth.Load, truth.Twins[0] = slices.Clone(truth.Twins[1]), slices.Clone(truth.Twins[1])
		clear(truth.Cold)
	}
	return run, tally
}

func cutPower(t *Truth, from, until protocol.Minute) {
	t.PowerCuts = append(t.PowerCuts, Span{at(from), at(until)})
}

func TestGuardsOfProtection(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*Run, *Tally)
		want  []string
	}{
		"all well":        {func(_ *Run, t *Tally) { t.Truths[0].Cold[600] = 50 }, nil},
		"one cold minute": {func(_ *Run, t *Tally) { t.Truths[0].Cold[600] = 51 }, []string{"protected_comfort"}},
		"cold once it has ended": {func(r *Run, t *Tally) {
			r.Exchanges[0].End, t.Truths[0].Cold[600] = zero+500, 51
		}, nil},
		"cold on the one transformer in scope": {func(r *Run, t *Tally) {
			r.Exchanges[0].Feeders, r.Exchanges[0].Transformers, t.Truths[0].Cold[600] = nil, []string{"T"}, 26
		}, []string{"protected_comfort"}},
		"cold soon after a power cut": {func(_ *Run, t *Tally) {
			cutPower(t.Truths[0], 100, 200)
			fill(t.Truths[0].Cold, 100, 560, 400)
		}, nil},
		"cold after a neighbour's power cut": {func(_ *Run, t *Tally) {
			cutPower(t.Truths[1], 100, 200)
			t.Truths[0].Cold[300] = 26
		}, []string{"protected_comfort"}},
		"cold long after a power cut": {func(_ *Run, t *Tally) {
			cutPower(t.Truths[0], 100, 200)
			t.Truths[0].Cold[561] = 26
		}, []string{"recovery"}},
		"under its figure": {func(r *Run, t *Tally) {
			r.Exchanges[0].LimitKW = 1000
			fill(t.Truths[0].Load, 30, runMinutes, 514_000)
			fill(t.Truths[1].Load, 30, runMinutes, 514_000)
		}, nil},
		"over its figure": {func(r *Run, t *Tally) {
			r.Exchanges[0].LimitKW = 1000
			fill(t.Truths[0].Load, 30, runMinutes, 514_000)
			fill(t.Truths[1].Load, 30, runMinutes, 514_000)
			fill(t.Truths[1].Load, 300, 315, 520_000)
		}, []string{"scope_limit"}},
		"a booked peak":   {func(r *Run, _ *Tally) { r.BookedPeaks = []string{"107.4% of the ceiling of F1"} }, []string{"booked_peak"}},
		"a server astray": {func(r *Run, _ *Tally) { r.Disagreement = "server1" }, []string{"replicas_agree"}},
		"a new peak": {func(_ *Run, t *Tally) {
			fill(t.Truths[0].Load, 80, 95, 1_060_000)
			fill(t.Truths[1].Load, 80, 95, 1_060_000)
		}, []string{"added_overload", "feeder_rebound"}},
	} {
		run, tally := protectedRun()
		c.spoil(run, tally)
		if got := Conclude(run, tally).GuardsFailed; !slices.Equal(got, c.want) {
			t.Errorf("%s: failed %v, want %v", name, got, c.want)
		}
	}
}

func TestExcessPickupCountsEnrolledHomesAtEachReturn(t *testing.T) {
	run, tally := protectedRun()
	for _, truth := range tally.Truths {
		truth.Enrolled, truth.TwinEnrolled = fill(make([]protocol.Watts, runMinutes), 0, runMinutes, 400_000), fill(make([]protocol.Watts, runMinutes), 0, runMinutes, 400_000)
		for _, from := range []int{100, 190} {
			cutPower(truth, protocol.Minute(from), protocol.Minute(from+30))
			fill(truth.TwinEnrolled, from+30, from+90, 800_000)
		}
		fill(truth.Enrolled, 170, 190, 600_000)
	}
	if got := *Conclude(run, tally).ExcessPickupPct; got != 25 {
		t.Errorf("excess pickup is %v%%, want 200 kW of 800", got)
	}
}

func TestAShapeIsJudgedByItsSteps(t *testing.T) {
	run, tally := goodRun()
	call := &run.Exchanges[0]
	call.Shape, call.StepsKW = []AskStep{{20, 500}, {40, 1000}}, []float64{400, 1000}
	for _, truth := range tally.Truths {
		fill(truth.Load, 10, 30, 800_000)
	}
	fill(run.Final[0].ReportedKW, 0, 20, 400)
	result := Conclude(run, tally)
	e := result.Events[0]
	if got, want := []float64{e.Admitted, *e.Firm, *e.Steps[0].Firm, e.Steps[1].Admitted}, []float64{0.8, 0.8, 0.4, 1}; !slices.Equal(got, want) || len(result.GuardsFailed) > 0 {
		t.Errorf("got %v, want %v; failed %v", got, want, result.GuardsFailed)
	}
	call.StepsKW = []float64{1000, 400}
	if got := Conclude(run, tally).GuardsFailed; !slices.Equal(got, []string{"delivered"}) {
		t.Errorf("with the steps swapped, the guards that failed are %v", got)
	}
}

func TestAPromiseRisesOnlySoonAfterACallWithLongNotice(t *testing.T) {
	for _, c := range []struct {
		asked, looked protocol.Minute
		kw, want      float64
	}{{-60, -46, 1050, 1.05}, {-60, -44, 1050, 1}, {-50, -40, 1050, 1}, {-60, -46, 900, 1}} {
		run, tally := goodRun()
		run.Exchanges[0].Asked, run.Exchanges[0].Later = at(c.asked), &Look{At: at(c.looked), AdmittedKW: c.kw}
		if got := Conclude(run, tally).Events[0].Admitted; got != c.want {
			t.Errorf("%+v: admitted %v", c, got)
		}
	}
}

func TestAFeederThatDrawsMoreInACutIsNamed(t *testing.T) {
	run, tally := goodRun()
	tally.Truths[1].Feeder, run.Exchanges[0].Feeders = "G", []string{"F", "G"}
	fill(tally.Truths[1].Load, 40, 55, 1_010_000)
	if got := Conclude(run, tally).Events[0].DrewMore; !slices.Equal(got, []string{"G"}) {
		t.Errorf("named %v", got)
	}
}

func TestOnlyAPlanWithNoCutHasNoSlot(t *testing.T) {
	protecting := turn(2, 70)
	protecting.Events, protecting.CutEnd, protecting.Restart = nil, 0, 0
	if charge, _ := chargesOf([]*protocol.Plan{turn(1, 50), protecting}, zero).at(zero + 30); charge != 0 {
		t.Errorf("a hold in both plans is charged %d W", charge)
	}
	evasive := turn(2, 70)
	evasive.Restart = 0
	if _, ok := new(deviceLog).honestSlot(evasive, zero); ok {
		t.Error("a cut's plan got by with no slot")
	}
}

func TestSlotsAreRivalsOnlyWithinAnEpisode(t *testing.T) {
	twoCuts := func(first, second protocol.Minute) *protocol.Plan {
		p := turn(2, first)
		p.Earlier = []protocol.Episode{{CutEnd: p.CutEnd, Restart: p.Restart, End: zero + 200}}
		p.CutEnd, p.Restart, p.Caps = zero+300, zero+second, p.Caps.Then(zero+250, 0).Then(zero+second, 3000).Then(zero+second+10, protocol.Free)
		return p
	}
	charges := chargesOf([]*protocol.Plan{turn(1, 50), twoCuts(90, 310), twoCuts(90, 350)}, zero)
	for m, want := range map[protocol.Minute]protocol.Watts{45: 0, 75: 3000, 150: 0, 280: 0, 335: 3000} {
		if got, _ := charges.at(zero + m); got != want {
			t.Errorf("minute %d is charged %d W, want %d", m, got, want)
		}
	}
}

func TestAPlanLastsAsLongAsThePickupThatItBegan(t *testing.T) {
	standing, takingOver := turn(1, 50), turn(2, 50)
	standing.Pickup = &protocol.Pickup{Turns: protocol.Fallback{Until: 200}, Standby: zero + 900}
	takingOver.AdoptBy, takingOver.Pickup = zero+330, &protocol.Pickup{Standby: zero + 900, TakesOver: zero + 340}
	began := []Entry{{At: at(300), Kind: Noted, Device: "a", Note: protocol.Note{Number: 1, Kind: protocol.NoteFallback}}}
	for want, entries := range map[protocol.Minute][]Entry{
		60:  nil,
		500: began,
		340: slices.Concat(began, sent(320, "a", takingOver), adopted(321, "a", 2)),
	} {
		judge := NewJudge(nil)
		for _, e := range slices.Concat(sent(0, "a", standing), adopted(1, "a", 1), entries, []Entry{{At: at(900), Kind: Ended, Device: "a", Transformer: "T"}}) {
			judge.Add(e)
		}
		if got := judge.tally.LastPlanEnds["T"] - zero; got != want {
			t.Errorf("its last plan ends in minute %d, want %d", got, want)
		}
	}
}

package judge

import (
	"slices"
	"testing"
)

// cancelledRun is goodRun with its event cancelled five minutes before the start.
func cancelledRun() (*Run, *Tally) {
	run, tally := goodRun()
	run.Exchanges = append(run.Exchanges, Exchange{Action: Cancel, ID: 1, Asked: at(5), Answered: at(5), End: zero + 5})
	run.Final[0].End = zero + 5
	return run, tally
}

func TestAnEventThatIsCancelledBeforeItsStartAnswersForWhatFollows(t *testing.T) {
	for guard, spoil := range map[string]func(*Run, *Tally){
		"added_overload": func(r *Run, t *Tally) {
			fill(t.Truths[0].Load, 60, 75, 1_060_000)
			fill(t.Truths[1].Load, 100, 115, 1_060_000)
			r.Exchanges[0].CeilingPct = 110
		},
		"feeder_rebound": func(_ *Run, t *Tally) { fill(t.Truths[0].Load, 400, 415, 1_070_000) },
		"recovery":       func(_ *Run, t *Tally) { t.Truths[0].Cold[440] = 51 },
		"debt":           func(_ *Run, t *Tally) { t.Truths[0].BatteryDebt = 110 },
	} {
		run, tally := cancelledRun()
		spoil(run, tally)
		if got := Conclude(run, tally); !slices.Equal(got.GuardsFailed, []string{guard}) || len(got.NotRun) > 0 {
			t.Errorf("spoiling %s failed %v, and did not run %v", guard, got.GuardsFailed, got.NotRun)
		}
	}
}

func TestAGuardThatIsNotJudgedIsListed(t *testing.T) {
	onlyProtect := func(r *Run) {
		r.Exchanges, r.End = []Exchange{{Action: Protect, Asked: at(0), Feeders: []string{"F"}, LimitKW: 2000}}, zero+300
	}
	for guard, shorten := range map[string]func(*Run, *Tally){
		"debt":           func(r *Run, _ *Tally) { r.End, r.PlannedEnd = zero+500, zero+500 },
		"added_overload": func(r *Run, _ *Tally) { r.End, r.PlannedEnd = zero+60, zero+60 },
		"feeder_rebound": func(r *Run, _ *Tally) { onlyProtect(r) },
		"scope_limit":    func(r *Run, _ *Tally) { onlyProtect(r) },
		"recovery": func(r *Run, t *Tally) {
			onlyProtect(r)
			t.Truths[0].PowerCuts = []Span{{at(200), at(400)}}
		},
	} {
		run, tally := goodRun()
		shorten(run, tally)
		if got := Conclude(run, tally).NotRun; !slices.Contains(got, "guard "+guard) {
			t.Errorf("%s is not among %v", guard, got)
		}
	}
}

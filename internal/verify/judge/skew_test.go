package judge

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/protocol"
)

func TestSkewExcusesOnlyWhatItExplains(t *testing.T) {
	const skew = 20 * protocol.Second
	startsEarly := func(by protocol.Millis) []Entry {
		return []Entry{
			{At: at(50).Add(-by), Kind: Drew, Device: "b", Mode: protocol.ModePlan, Version: 1, Watts: 3000},
			{At: at(55), Kind: Drew, Device: "b", Mode: protocol.ModePlan, Version: 1},
		}
	}
	for name, c := range map[string]struct {
		entries []Entry
		want    Violations
	}{
		"early by the skew":    {startsEarly(skew), Violations{}},
		"early by more":        {startsEarly(skew + protocol.Second), Violations{StalePlanActions: 1}},
		"a slot given twice":   {sent(2, "c", turn(1, 45)), Violations{OverbookedMinutes: 10}},
		"an older plan stored": {slices.Concat(sent(2, "b", turn(2, 70)), adopted(3, "b", 2), adopted(4, "b", 1)), Violations{StalePlanActions: 1}},
	} {
		judge := NewJudge(nil)
		judge.AllowSkew(skew)
		for _, e := range slices.Concat(opening, c.entries) {
			judge.Add(e)
		}
		if tally, _ := judge.Finish(); tally.Violations != c.want {
			t.Errorf("%s: got %+v, want %+v\n%v", name, tally.Violations, c.want, tally.Findings)
		}
	}
}

func TestAPartOnAFastClockIsStillJudgedToAdoptLate(t *testing.T) {
	plan := turn(1, 70)
	adoptBy := plan.AdoptBy.Start()
	stored := adopted(0, "c", 1)
	stored[0].At, stored[1].At, stored[2].At = adoptBy.Add(4), adoptBy.Add(4), adoptBy.Add(-1100)
	judge := NewJudge(nil)
	for _, e := range slices.Concat(opening, sent(9, "c", plan), stored) {
		judge.Add(e)
	}
	tally, _ := judge.Finish()
	knownbug.Expect(t, "part_on_fast_clock_judged_late", tally.Violations == Violations{StalePlanActions: 1}, "got %+v", tally.Violations)
}

package shard

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// stint is a time for which owners run on one clock, and save every few minutes.
type stint struct {
	name           string
	off, lasts     protocol.Millis
	proven, nobody bool
}

func TestAnOwnerOnTheRightTimeInheritsAllThatWasLearnedOnIt(t *testing.T) {
	const minute, hour, day = protocol.OneMinute, protocol.Hour, 24 * protocol.Hour
	right := func(name string, lasts protocol.Millis) stint { return stint{name: name, lasts: lasts, proven: true} }
	wrong := func(off, lasts protocol.Millis) stint {
		return stint{name: "x", off: off, lasts: lasts, proven: off < 0}
	}
	dark := func(lasts protocol.Millis) stint { return stint{lasts: lasts, nobody: true} }
	for name, stints := range map[string][]stint{
		"ahead":                                {wrong(365*day, 45*minute)},
		"behind":                               {wrong(-365*day, 45*minute)},
		"a failover as the wrong hour comes":   {wrong(3*hour, 10*minute), right("b", 175*minute)},
		"an outage as the wrong hour comes":    {wrong(3*hour, 5*hour), right("b", 2*hour), dark(2 * hour)},
		"two wrong times":                      {wrong(day, 10*minute), wrong(5*hour, 10*minute)},
		"ahead and then behind":                {wrong(day, 10*minute), wrong(-day, 10*minute)},
		"many wrong times":                     {wrong(day, hour), wrong(2*day, hour), wrong(3*day, hour), wrong(9*day, hour), wrong(5*day, hour), wrong(6*day, hour), wrong(-day, hour)},
		"a wrong time that was vouched for":    {{name: "x", off: 5 * hour, lasts: hour, proven: true}},
		"ahead while an outage is unproven":    {dark(2 * hour), {name: "b", lasts: 3 * hour}, wrong(day, hour)},
		"behind while an outage is unproven":   {dark(2 * hour), {name: "b", lasts: 9 * hour}, wrong(-3*hour, hour)},
		"behind, to after an earlier shelving": {dark(2 * hour), right("b", 2*day), wrong(-day, hour)},
	} {
		s, truth, want := new(Section), protocol.Instant(1_800_000_000_000), ""
		for _, stint := range append([]stint{right("a", day)}, stints...) {
			learned := string(s.Saved(truth.Add(stint.off)).Models) + stint.name
			for ran := protocol.Millis(0); ran < stint.lasts && !stint.nobody; ran += 5 * minute {
				save := Learn{At: truth.Add(stint.off + ran)}
				if !stint.proven {
					save.Unproven = stint.off + 2*hour
				}
				s.shelve(&save, wire.Format6, false)
				s.Models, s.SavedAt = []byte(learned), save.At
			}
			if truth = truth.Add(stint.lasts); stint.off == 0 {
				want += stint.name
			}
		}
		if got := string(s.Saved(truth).Models); got != want || len(s.Shelf()) > shelfRoom {
			t.Errorf("%s: an owner inherits %q, want %q; %d saves are shelved", name, got, want, len(s.Shelf()))
		}
	}
}

// run saves every five minutes, with totals that add a name to those inherited.
func (s *Section) run(name string, from protocol.Instant, lasts protocol.Millis, level wire.Level, cutting bool) {
	totals := string(s.Saved(from).Totals) + name
	for at := from; at < from.Add(lasts); at = at.Add(5 * protocol.OneMinute) {
		s.shelve(&Learn{At: at}, level, cutting)
		s.Totals, s.SavedAt = []byte(totals), at
	}
}

func TestNoLeapOfTheTimeLeavesPayBehind(t *testing.T) {
	const start, hour = protocol.Instant(1_800_000_000_000), protocol.Hour
	s := new(Section)
	s.run("a", start, hour, wire.Format6, false)
	s.run("x", start.Add(6*hour), 3*hour, wire.Format6, false)
	s.run("b", start.Add(4*hour), hour, wire.Format6, true)
	if got := string(s.Saved(start.Add(10 * hour)).Totals); got != "ab" {
		t.Errorf("after an outage as long as the clocks were once ahead, the totals are %q", got)
	}

	s = new(Section)
	s.run("a", start, hour, wire.Format6, false)
	s.run("b", start.Add(5*hour), 2*hour, wire.Format6, true)
	s.run("x", start.Add(2*hour), 4*hour, wire.Format6, false)
	if got := string(s.Saved(start.Add(11 * hour)).Totals); got != "ab" {
		t.Errorf("after an outage, and a time that was behind for longer than the cluster had run since, the totals are %q", got)
	}

	s = new(Section)
	s.run("a", start, hour, wire.Format5, true)
	s.run("x", start.Add(-4*hour), hour, wire.Format6, false)
	if got := string(s.Saved(start.Add(2 * hour)).Totals); got != "a" {
		t.Errorf("after an upgrade and a time that was behind, the totals are %q", got)
	}
}

package planner

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// Homes that were preheated for a cancelled cut rest together once they are freed, and then all call for heat: an echo.
// They take turns only where there is no room for that.

// echoShare is the part of their usual draw that such homes may add to it. Streets that were warmed for hours have added three quarters.
const echoShare = 1

// echo returns the kW that a site's homes may add to its load in step k, if a cut of theirs was given up. Those that have left already count too.
func (s *site) echo(k int) (added float32) {
	for i := range s.Units {
		if u := &s.Units[i]; u.Felt && (u.Preheated || s.members[i].givenUp) {
			added += max(0, min(echoShare*u.Drain[k], u.Full+u.Surge-u.Drain[k]))
		}
	}
	return added
}

// freePreheated dismisses the preheated homes of each transformer that has room for their echo, if the section has room for all of it.
func (r *round) freePreheated() {
	var roomy []*site
	for i := range r.sites {
		s := &r.sites[i]
		fits := func(k int) bool { return s.Baseline[k]-s.Other[k]+s.echo(k)+risk.Quantile*s.Swing() <= s.Calm[k] }
		if s.easesOut() && r.throughEcho(fits) {
			roomy = append(roomy, s)
		}
	}
	if roomy == nil || !r.throughEcho(r.echoFits) {
		return
	}
	for _, s := range roomy {
		for i := range s.Units {
			if u := &s.Units[i]; u.OnlyPreheated() {
				u.Dismissed, u.Resumes = r.unclaimed(s.servedBy(i)), s.members[i].resumes && u.Outdated
			}
		}
	}
}

func (s *site) easesOut() bool {
	for i := range s.Units {
		if s.Units[i].OnlyPreheated() {
			return true
		}
	}
	return false
}

// echoFits reports whether the whole section's echo would make no new peak in step k. A small one is no exception, since all sections' echoes coincide.
func (r *round) echoFits(k int) bool {
	load, variance := r.Feeder.Baseline[k], float32(0)
	for i := range r.sites {
		s := &r.sites[i]
		load, variance = load+s.echo(k), variance+s.Swing()*s.Swing()
	}
	return load+risk.Quantile*float32(math.Sqrt(float64(variance))) <= min(r.Recovery[k], r.sectionLimit(k))
}

// throughEcho reports whether every step passes a test, until an echo would have died away.
func (r *round) throughEcho(test func(k int) bool) bool {
	for k := 1; k < len(r.Steps) && r.Steps[k].From < r.Origin()+constraint.RecoveryTime; k++ {
		if !test(k) {
			return false
		}
	}
	return true
}

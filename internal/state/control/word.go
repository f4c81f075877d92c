package control

import (
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// GiveTime is an administrator's word on what the time was at a reading of some server's timer.
//
//wire:kind 700 needs5
type GiveTime struct {
	Time protocol.Instant `wire:"1"`
	When Timer            `wire:"2"`
}

// Word is the last GiveTime. Its Number is higher than any earlier one's.
type Word struct {
	GiveTime `wire:"1"`
	Number   uint64 `wire:"2"`
}

func (g *GiveTime) apply(s *State, c *Command) (Outcome, error) {
	s.word = &Word{*g, s.Index()}
	s.presumed.hear(g.Time, c.At)
	dated := *c
	dated.At = max(c.At, min(g.Time, c.At.Add(day))) // a mistyped year must not file the row out of sight
	s.note(&dated, action{verb: schema.VerbAdmin, detail: "gave the time as " + g.Time.Time().Format(time.RFC3339)})
	return Outcome{}, nil
}

// Word returns the last word on the time, or nil.
func (s *State) Word() *Word { return s.word }

// TrustClocks says which of the servers' clocks can give the time. Until the first, any can.
//
//wire:kind 701 needs5
type TrustClocks struct {
	SynchronisedOnly bool `wire:"1"`
}

// With no operator it is the leader's own, made when it first finds the clocks synchronised, and undoes no choice.
func (t *TrustClocks) apply(s *State, c *Command) (Outcome, error) {
	if c.By == "" {
		if s.ClockTrustChosen() {
			return Outcome{}, nil
		}
		c = &Command{At: c.At, By: dispatcher}
	}
	detail := "trusted the hosts' clocks, synchronised or not"
	if s.trust = t; t.SynchronisedOnly {
		detail = "trusted only synchronised clocks"
	}
	s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	return Outcome{}, nil
}

// ClockTrustChosen reports whether there has been a TrustClocks.
func (s *State) ClockTrustChosen() bool { return s.trust != nil }

// ClockTrust says which clocks can give the time.
func (s *State) ClockTrust() schema.ClockTrust {
	if s.trust != nil && s.trust.SynchronisedOnly {
		return schema.TrustSynchronised
	}
	return schema.TrustHosts
}

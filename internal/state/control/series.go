package control

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A series' peaks are decided in order of time, and each leaves the later ones their share. A peak becomes an
// event only once the one before is decided, so another call waits for one peak and not for all.

// CallSeries records several calls at once. Make it with SeriesCommand.
//
//wire:kind 950 needs5
type CallSeries struct {
	Calls []Call `wire:"1"`
}

// SeriesCommand returns the command for an operator's series. The host sets its time.
func SeriesCommand(by string, series schema.Series) *Command {
	change := new(CallSeries)
	for _, peak := range series.Peaks {
		change.Calls = append(change.Calls, Call{Call: peak.Call(series.RequestID)})
	}
	return &Command{By: by, RequestID: series.RequestID, Change: change}
}

func (k *CallSeries) apply(s *State, c *Command) (Outcome, error) {
	peaks, err := k.peaks(s, c)
	if err = cmp.Or(err, s.checkPending()); err != nil {
		return Outcome{}, err
	}
	slices.SortStableFunc(peaks, sooner)
	for _, e := range peaks {
		e.series = s.NextEvent()
	}
	return s.enterPeaks(c, peaks), nil
}

func sooner(a, b *event) int { return cmp.Compare(a.order.Start, b.order.Start) }

// peaks checks the calls, and returns their events, which have no ids yet.
func (k *CallSeries) peaks(s *State, c *Command) (peaks []*event, _ error) {
	if len(k.Calls) == 0 || len(k.Calls) > schema.MaxPeaks {
		return nil, schema.Errorf(schema.Invalid, "a series has from 1 to %d peaks", schema.MaxPeaks)
	}
	for i := range k.Calls {
		e, err := k.Calls[i].event(s, c)
		if refusal, refused := errors.AsType[*schema.Error](err); refused {
			return nil, schema.Errorf(refusal.Code, "peak %d: %s; no peak was called", i+1, refusal.Message)
		}
		e.place, peaks = i, append(peaks, e)
	}
	return peaks, nil
}

// enterPeaks makes an event of the first of some peaks, and has the rest wait for its decision.
func (s *State) enterPeaks(c *Command, peaks []*event) Outcome {
	e := peaks[0]
	e.goBefore(peaks[1:])
	return s.enter(c, e)
}

// goBefore has some peaks wait for e's decision. Those that spend the same heat are its peers.
func (e *event) goBefore(later []*event) {
	e.queued, e.order.Peers = later, nil
	for peer := range e.peers {
		e.order.Peers = append(e.order.Peers, peer.order)
	}
}

func (e *event) peers(yield func(*event) bool) {
	for _, other := range e.queued {
		if commitment.Touch(other.order.Cut(), e.order.Cut()) && !yield(other) {
			return
		}
	}
}

func (e *event) peerMinimums() (minimums []commitment.Watts) {
	for peer := range e.peers {
		minimum := Round{Call: peer.call.Call, Homes: peer.homes}.Minimum()
		if !slices.Equal(peer.order.Feeders, e.order.Feeders) || !slices.Equal(peer.order.Transformers, e.order.Transformers) {
			minimum = 0
		}
		minimums = append(minimums, minimum)
	}
	return minimums
}

// continueSeries follows the decision of an event.
func (s *State) continueSeries(decided *event, at protocol.Instant) {
	queued := decided.queued
	if decided.queued, decided.order.Peers = nil, nil; len(queued) > 0 {
		called := decided.revision(1)
		s.enterPeaks(&Command{At: at, By: called.by, RequestID: called.requestID}, queued)
	}
}

// Trial is a call that has been checked and not made, for the shards to preview.
type Trial struct {
	Order shard.Order
	Round Round
	Reach Reach
}

func (e *event) trial() Trial {
	return Trial{Order: e.order, Round: e.round(), Reach: Reach{Homes: e.homes, Shards: e.shards}}
}

// ConsiderSeries tries a command from SeriesCommand without making it.
func (s *State) ConsiderSeries(c *Command) (trials []Trial, _ error) {
	peaks, err := c.Change.(*CallSeries).peaks(s, c)
	byStart := slices.SortedStableFunc(slices.Values(peaks), sooner)
	for i, e := range byStart {
		e.goBefore(byStart[i+1:])
	}
	for _, e := range peaks {
		trials = append(trials, e.trial())
	}
	return trials, err
}

// SeriesEvents returns the events that a series has made so far in the order of its peaks, and whether it has made and decided all.
func (s *State) SeriesEvents(first protocol.EventID) (ids []protocol.EventID, decided bool) {
	var peaks []*event
	for _, e := range s.events {
		if e.series == first && e.predecessor == 0 && e.order.Replaces == 0 {
			peaks, decided = append(peaks, e), e.decision != schema.Pending
		}
	}
	slices.SortFunc(peaks, func(a, b *event) int { return a.place - b.place })
	for _, e := range peaks {
		ids = append(ids, e.order.Event)
	}
	return ids, decided
}

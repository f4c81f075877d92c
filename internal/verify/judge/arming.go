package judge

import (
	"cmp"
	"slices"

	"northmere.example/rebound/protocol"
)

// sendingTakes is how long after a call's answer its own plans may still be leaving.
const sendingTakes = 10 * protocol.Second

// Arming is how one device came to hold a plan for one event.
type Arming struct {
	Sent      protocol.Instant `json:"s"`
	Committed protocol.Instant `json:"c,omitempty"` // its acknowledgement; zero if never
	Clean     bool             `json:"k,omitempty"`
	Delay     protocol.Millis  `json:"d,omitempty"`
	// Returned is when its link last came back after a cut, if that was before it acknowledged.
	Returned protocol.Instant `json:"r,omitempty"`
	// Its first plan for the event was booked on Transformer. Released is the record's date for that plan.
	Transformer string           `json:"t,omitempty"`
	Released    protocol.Instant `json:"p,omitempty"`
}

type arming struct {
	Arming
	event        protocol.EventID
	first        protocol.Version
	acknowledged protocol.Instant
}

func (d *deviceLog) tallyArmings(tally *Tally) {
	for _, a := range d.armings {
		a.Committed = d.committed(a.first)
		a.Released, _ = d.released(a.first)
		if d.returned <= a.acknowledged {
			a.Returned = d.returned
		}
		tally.Armings[a.event] = append(tally.Armings[a.event], a.Arming)
	}
}

// promisedPlans returns a test of whether an event's promise rests on a plan. The decision releases those plans, so they are
// the first on their transformer. A transformer whose first came well after its feeder's had no part in the call.
func (c *conclusion) promisedPlans(armings []Arming) func(Arming) bool {
	onTransformer, onFeeder, feeders := map[string]protocol.Instant{}, map[string]protocol.Instant{}, map[string]string{}
	for _, truth := range c.tally.Truths {
		feeders[truth.Transformer] = truth.Feeder
	}
	lower := func(firsts map[string]protocol.Instant, name string, at protocol.Instant) {
		firsts[name] = min(cmp.Or(firsts[name], at), at)
	}
	for _, a := range armings {
		if a.Released != 0 {
			lower(onTransformer, a.Transformer, a.Released)
			lower(onFeeder, feeders[a.Transformer], a.Released)
		}
	}
	return func(a Arming) bool {
		return a.Released != 0 && a.Released == onTransformer[a.Transformer] && a.Released <= onFeeder[feeders[a.Transformer]].Add(sendingTakes)
	}
}

// judgeArming fills in how quickly an event's devices were armed. A device
// first sent a plan after the start was not part of the call.
func (c *conclusion) judgeArming(e *event, result *EventResult) {
	var waits, firstWaits, promisedWaits, rejoins []protocol.Millis
	run, armings := c.run, c.tally.Armings[e.call.ID]
	promised := c.promisedPlans(armings)
	sent, armed := 0, 0
	for _, a := range armings {
		if run.Commits != nil {
			a.Committed = run.Commits[a.Committed]
		}
		if a.Returned > e.call.Asked && a.Committed != 0 {
			rejoins = append(rejoins, max(a.Committed.Sub(a.Returned)-a.Delay, 0))
		}
		if a.Sent >= e.start.Start() {
			continue
		}
		sent++
		if a.Committed != 0 && a.Committed <= e.start.Start() {
			armed++
		}
		if a.Clean && a.Returned <= e.call.Asked {
			if a.Committed == 0 {
				a.Committed = run.End.Start()
			}
			waits = append(waits, max(a.Committed.Sub(e.call.Asked)-a.Delay, 0))
			if a.Sent <= e.call.Answered.Add(sendingTakes) {
				firstWaits = append(firstWaits, waits[len(waits)-1])
			}
			if promised(a) {
				promisedWaits = append(promisedWaits, waits[len(waits)-1])
			}
		}
	}
	if len(waits) > 0 {
		result.ArmedP99OfFirst, result.JoinedLaterPct = percentile(firstWaits, 99), measured(100-100*float64(len(firstWaits))/float64(len(waits)))
	}
	result.ArmedP50, result.ArmedP99, result.FirstArmedP99 = percentile(waits, 50), percentile(waits, 99), percentile(promisedWaits, 99)
	result.RejoinP99 = percentile(rejoins, 99)
	if len(armings) > 0 {
		// Sending every plan late counts as arming none.
		result.ArmedByStartPct = measured(100 * float64(armed) / float64(max(sent, 1)))
		result.ArmedOfAllPct = measured(100 * float64(armed) / float64(len(armings)))
	}
}

// percentile returns seconds, or nil if there are no samples. It sorts them.
func percentile(samples []protocol.Millis, pct int) *float64 {
	if len(samples) == 0 {
		return nil
	}
	slices.Sort(samples)
	return measured(samples[(len(samples)*pct+99)/100-1].Seconds())
}

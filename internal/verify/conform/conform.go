// Package conform tests someone else's device by acting as its dispatcher. It
// judges only from the device's reports, against the rules in docs/protocol.md.
package conform

import (
	"errors"
	"fmt"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Subject is the device under test, as a dispatcher sees it.
type Subject interface {
	Now() protocol.Instant
	// AwaitSubscription waits for the device to subscribe, and reports whether it did in time.
	AwaitSubscription(by protocol.Instant) bool
	// Next returns the next report, or nil if none comes in time.
	Next(by protocol.Instant) *protocol.Report
	Send(*protocol.Downlink)
	Disconnect()
}

// Outcome is how a check ended.
type Outcome string

// The outcomes.
const (
	Passed  Outcome = "pass"
	Failed  Outcome = "FAIL"
	Skipped Outcome = "skip"
)

// Result is one check's verdict.
type Result struct {
	Check   string
	Outcome Outcome
	Detail  string // why it did not pass
}

func (r Result) String() string {
	if r.Outcome == Passed {
		return fmt.Sprintf("%s  %s", r.Outcome, r.Check)
	}
	return fmt.Sprintf("%s  %s: %s", r.Outcome, r.Check, r.Detail)
}

// Options adjust a run.
type Options struct {
	// Kind is what the device is, or zero if its reports are to tell. Those of a water heater look like a battery's.
	Kind grid.Kind
	// Ask tells a person to do something to the device. If it is nil, checks that need one are skipped.
	Ask func(action string)
	// Progress hears each result as it is reached.
	Progress func(Result)
}

// Run puts the subject through every check, and reports whether none failed.
// Each check builds on the last, so those after a failure are skipped.
func Run(subject Subject, options Options) (passed bool) {
	e := &exam{Subject: subject, ask: options.Ask, kind: options.Kind}
	passed = true
	for _, check := range checks {
		result := Result{Check: check.name, Outcome: Skipped}
		switch {
		case !passed:
			result.Detail = "an earlier check failed"
		case check.handsOn && e.ask == nil:
			result.Detail = "needs a person at the device"
		default:
			result.Outcome = Passed
			var skip errNotApplicable
			if err := check.run(e); errors.Is(err, errOtherKind) {
				continue
			} else if errors.As(err, &skip) {
				result.Outcome, result.Detail = Skipped, err.Error()
			} else if err != nil {
				result.Outcome, result.Detail, passed = Failed, err.Error(), false
			}
		}
		options.Progress(result)
	}
	if e.issued > 0 {
		e.Send(&protocol.Downlink{Plan: e.release()}) // so that the device is not left cold
	}
	return passed
}

const (
	reportGap = 15 * protocol.Second // the ten-second interval, with slack
	mostNotes = 16
	atOnce    = 3 * protocol.Second
	byHand    = 5 * protocol.OneMinute
)

// errOtherKind leaves a check out of the results.
var errOtherKind = errors.New("it is for another kind of device")

// errNotApplicable says why a check cannot be made on this device.
type errNotApplicable string

func (e errNotApplicable) Error() string { return string(e) }

// exam is the dispatcher's side of one run.
type exam struct {
	Subject
	ask  func(string)
	kind grid.Kind

	last       protocol.Report
	issued     protocol.Version
	holding    *protocol.Plan
	tellsTime  bool
	recordNote bool
}

// next takes one report, checks what must hold of every report, and answers it.
func (e *exam) next(by protocol.Instant) (*protocol.Report, error) {
	r := e.Next(by)
	// A gateway lets urgent reports overtake others, so one from the same moment may be out of order.
	for r != nil && r.Sequence < e.last.Sequence && r.At != 0 && r.At <= e.last.At {
		r = e.Next(by)
	}
	if r == nil {
		return nil, nil
	}
	if err := follows(r, &e.last); err != nil {
		return nil, err
	}
	e.last = *r
	var answer protocol.Downlink
	if e.tellsTime && r.AskTime != 0 {
		answer.Time, answer.TimeEcho = e.Now(), r.AskTime
	}
	if e.recordNote && len(r.Notes) > 0 {
		answer.Recorded = r.Notes[len(r.Notes)-1].Number
	}
	if answer != (protocol.Downlink{}) {
		e.Send(&answer)
	}
	return r, nil
}

func follows(r, last *protocol.Report) error {
	switch {
	case r.Sequence <= last.Sequence:
		return fmt.Errorf("sequence went from %d to %d; it must rise, across reboots too", last.Sequence, r.Sequence)
	case r.Held < last.Held || r.Declined < last.Declined:
		return fmt.Errorf("held and declined went from %d and %d to %d and %d; neither may fall", last.Held, last.Declined, r.Held, r.Declined)
	case r.Drawn < last.Drawn || r.Supplied < last.Supplied:
		return errors.New("drawn or supplied fell; they are lifetime totals")
	case r.Uptime < 0 || len(r.Notes) > mostNotes:
		return fmt.Errorf("it gave an uptime of %d ms and %d notes; the first cannot be negative, nor the second above %d", r.Uptime, len(r.Notes), mostNotes)
	}
	for i := 1; i < len(r.Notes); i++ {
		if r.Notes[i].Number != r.Notes[i-1].Number+1 {
			return fmt.Errorf("note %d follows note %d; they must be in order, without gaps", r.Notes[i].Number, r.Notes[i-1].Number)
		}
	}
	return nil
}

// await reads reports until one is as wanted.
func (e *exam) await(within protocol.Millis, wanted string, is func(*protocol.Report) bool) error {
	for by := e.Now().Add(within); ; {
		switch r, err := e.next(by); {
		case err != nil:
			return err
		case r == nil:
			return fmt.Errorf("no report %s within %v; the last was %s", wanted, within.Duration(), describe(&e.last))
		case is(r):
			return nil
		}
	}
}

// watch checks every report up to and including the first after a moment.
func (e *exam) watch(until protocol.Instant, check func(*protocol.Report) error) error {
	for {
		if err := e.await(reportGap, "at all", func(*protocol.Report) bool { return true }); err != nil {
			return err
		}
		if err := check(&e.last); err != nil || e.Now() >= until {
			return err
		}
	}
}

func describe(r *protocol.Report) string {
	return fmt.Sprintf("{held %d, declined %d, mode %d, power %d W, %d notes}", r.Held, r.Declined, r.Mode, r.Power, len(r.Notes))
}

package judge

import (
	"encoding/json"
	"io"
	"slices"

	"northmere.example/rebound/protocol"
)

// Judge takes the entries of one part of a run. A part must be closed: with a
// device, it has every entry of each transformer that books a plan for it.
// Judges share nothing, so parts can be judged in parallel.
type Judge struct {
	devices map[string]*deviceLog
	ledgers map[string]*ledgerLog
	tally   Tally
	history *json.Encoder
	err     error
}

// NewJudge returns a judge. If history is not nil, every entry is also written to it as a line of JSON.
func NewJudge(history io.Writer) *Judge {
	j := &Judge{devices: map[string]*deviceLog{}, ledgers: map[string]*ledgerLog{}, tally: newTally()}
	if history != nil {
		j.history = json.NewEncoder(history)
	}
	return j
}

// Add takes the next entry. It keeps e.Plan, e.Schedule, e.Figures and e.Truth.
func (j *Judge) Add(e Entry) {
	if j.history != nil && j.err == nil {
		line := e // a copy, so that e stays off the heap when there is no history
		j.err = j.history.Encode(&line)
	}
	switch e.Kind {
	case Headroom:
		ledger := j.ledger(e.Transformer)
		ledger.touch(e.At, &j.tally)
		if ledger.headroom = e.Schedule; e.Figures != nil {
			j.addFigures(ledger, e.At, e.Figures)
		}
	case Load:
		j.tally.Truths = append(j.tally.Truths, e.Truth)
	default:
		j.addDeviceEntry(j.device(e.Device), &e)
	}
}

func (j *Judge) addDeviceEntry(d *deviceLog, e *Entry) {
	switch e.Kind {
	case Sent:
		if d.find(e.Plan.Version) == nil {
			ledger := j.ledger(e.Transformer)
			ledger.touch(e.At, &j.tally)
			ledger.enrol(d)
			d.sent(e.At, e.Plan, ledger)
			d.match(e.At, e.Plan, &j.tally)
		}
	case Stored:
		d.stored(e, &j.tally)
	case Declined:
		d.auditLedgers(&j.tally)
		d.declined = max(d.declined, e.Version)
	case Acknowledged:
		d.auditLedgers(&j.tally)
		d.acknowledge(e)
	case Drew:
		d.drew(e, &j.tally)
	case Noted:
		d.noted(e)
	case Told:
		d.hear(e)
	case Breach:
		j.tally.violate(&j.tally.Violations.ComfortBreaches, e.At, "%s: %s", d.id, e.Reason)
	case Returned:
		d.returned, d.catchingUp = e.At, true
	case Current:
		if d.catchingUp {
			d.catchingUp = false
			j.tally.Reconnects = append(j.tally.Reconnects, max(e.At.Sub(d.returned)-e.Delay, 0))
		}
	case RecordedPlan:
		d.recordedPlans = append(d.recordedPlans, timedVersion{e.At, e.Version})
	case RecordedAck:
		d.recordedAcks = append(d.recordedAcks, timedVersion{e.At, e.Version})
	case RecordedNote:
		d.recordedNotes = append(d.recordedNotes, madeNote{e.Note.At, e.Note.Number, e.Note.Kind})
	case Ended:
		d.end(e, &j.tally)
	}
}

// AllowSkew is for a run in which the dispatcher has gone by a time that is wrong by so much, and nothing could show it.
// From now on, what is mistimed by no more than that is not a violation. Versions and watts are judged as ever.
func (j *Judge) AllowSkew(skew protocol.Millis) { j.tally.skew = max(j.tally.skew, skew) }

// Undeliverable says that a plan which was sent can no longer reach its device. It changes nothing if the device has stored it.
func (j *Judge) Undeliverable(device string, version protocol.Version) {
	if d := j.device(device); version > d.held {
		d.auditLedgers(&j.tally)
		d.plans = slices.DeleteFunc(d.plans, func(p sentPlan) bool { return p.Version == version })
	}
}

// Finish returns the findings, and any error in writing the history.
func (j *Judge) Finish() (*Tally, error) {
	for _, ledger := range j.ledgers {
		ledger.audit(&j.tally)
	}
	return &j.tally, j.err
}

func (j *Judge) device(id string) *deviceLog {
	d := j.devices[id]
	if d == nil {
		d = &deviceLog{id: id}
		j.devices[id] = d
	}
	return d
}

func (j *Judge) ledger(id string) *ledgerLog {
	l := j.ledgers[id]
	if l == nil {
		l = &ledgerLog{id: id, overbooked: map[protocol.Minute]bool{}}
		j.ledgers[id] = l
	}
	return l
}

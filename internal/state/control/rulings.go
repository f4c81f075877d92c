package control

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Rule answers a doubt for the rows of an event that are held for it. The first ruling that covers a row stands, so a
// final row never changes, and a book that is being made needs no lock.
//
//wire:kind 720 needs7
type Rule struct {
	Event  protocol.EventID `wire:"1"`
	Answer schema.Answer    `wire:"2"`
	// Homes is sorted. Empty means all.
	Homes []string `wire:"3"`
	// Share is what each row is paid of its held kWh, up to its baseline.
	Share   float64       `wire:"4"`
	SizedBy schema.Sizing `wire:"5"`
	// Rows and HeldKWh are what was held, for the record.
	Rows    int     `wire:"6"`
	HeldKWh float64 `wire:"7"`

	by string `wire:"8"`
	// Paid is nil if that is just Share of HeldKWh.
	Paid *Paid `wire:"8700,needs8"`
}

// Paid is what a ruling pays, where some rows reach their baselines or a holdout's rows wait with them.
type Paid struct {
	// KWh goes to the ruling's Rows.
	KWh float64 `wire:"1"`
	// Holdouts is the rows of homes that were left out in which it settles something. HoldoutKWh goes to those, of the HoldoutHeldKWh that it settles.
	Holdouts       int     `wire:"2"`
	HoldoutHeldKWh float64 `wire:"3"`
	HoldoutKWh     float64 `wire:"4"`
}

// PaidShare returns the share of all its held kWh that is paid, which is what a report gains of its own.
func (r *Rule) PaidShare() float64 {
	if r.Paid == nil || r.HeldKWh == 0 {
		return r.Share
	}
	return r.Paid.KWh / r.HeldKWh
}

func (r *Rule) apply(s *State, c *Command) (Outcome, error) {
	e, err := s.findEvent(r.Event)
	if err != nil {
		return Outcome{}, err
	}
	if _, known := r.Answer.Question(); !known || !(r.Share >= 0) {
		return Outcome{}, schema.Errorf(schema.Invalid, "%q with a share of %v answers no doubt", r.Answer, r.Share)
	}
	if standing := e.rulings.Overruling(r.Answer, r.Homes); standing != nil {
		return Outcome{}, standing.ErrStands()
	}
	ruled := *r
	ruled.by = c.By
	e.rulings, e.held = append(slices.Clip(e.rulings), ruled), nil
	s.note(c, action{verb: schema.VerbRule, event: r.Event, detail: ruled.explain()})
	return Outcome{Event: r.Event}, nil
}

func (r *Rule) explain() string {
	all := r.Describe()
	text := fmt.Sprintf("ruled %s on %s, which are paid %.1f of the %.1f kWh that were held", r.Answer, schema.Count(all.Rows, "held row"), all.PaidKWh, all.HeldKWh)
	if r.SizedBy != "" {
		text += ", " + r.SizedBy.Explain()
	}
	if len(r.Homes) > 0 {
		text += "; the homes are " + strings.Join(r.Homes, ", ")
	}
	return text
}

// ErrStands refuses to change the ruling.
func (r *Rule) ErrStands() error {
	return schema.Errorf(schema.Conflict, "%s has ruled %s on those rows of event %d, and a ruling stands for good", r.by, r.Answer, r.Event)
}

// Describe puts a ruling in the API's terms.
func (r *Rule) Describe() schema.Ruling {
	all := schema.Ruling{Event: r.Event, Answer: r.Answer, Homes: r.Homes, Rows: r.Rows, HeldKWh: r.HeldKWh, PaidKWh: r.Share * r.HeldKWh, SizedBy: r.SizedBy, By: r.by}
	if p := r.Paid; p != nil {
		all.Rows, all.HeldKWh, all.PaidKWh = all.Rows+p.Holdouts, all.HeldKWh+p.HoldoutHeldKWh, p.KWh+p.HoldoutKWh
		all.Holdouts, all.HoldoutKWh = p.Holdouts, p.HoldoutKWh
	}
	return all
}

// Rulings are an event's, in order. The array is never changed in place.
type Rulings []Rule

// On returns the ruling on a home's row that is held for a doubt, or nil. With no home, it returns the one on all homes.
func (all Rulings) On(doubt schema.Doubt, home string) *Rule {
	for i := range all {
		if _, named := slices.BinarySearch(all[i].Homes, home); all[i].Answer.Settles(doubt) && (named || len(all[i].Homes) == 0) {
			return &all[i]
		}
	}
	return nil
}

// Overruling returns a ruling that leaves no room for an answer on some homes, or on all that are left. It may be nil.
func (all Rulings) Overruling(answer schema.Answer, homes []string) *Rule {
	question, _ := answer.Question()
	for _, home := range homes {
		if standing := all.On(question.Doubt, home); standing != nil {
			return standing
		}
	}
	return all.On(question.Doubt, "")
}

// Rulings returns those on an event's rows.
func (s *State) Rulings(id protocol.EventID) Rulings {
	if e := s.event(id); e != nil {
		return e.rulings
	}
	return nil
}

// Await notes that only rulings are lacking for an event's book. Only the keeper of the books makes one.
//
//wire:kind 721 needs7
type Await struct {
	Event protocol.EventID `wire:"1"`
	// Rulings is how many there were when the rows were counted. Another makes it void.
	Rulings int    `wire:"2"`
	Held    []Held `wire:"3"`
}

// Held counts the rows that are held for a doubt.
type Held struct {
	Doubt schema.Doubt `wire:"1"`
	Rows  int          `wire:"2"`
	KWh   float64      `wire:"3"`
}

func (w *Await) apply(s *State, _ *Command) (Outcome, error) {
	if e := s.event(w.Event); e != nil && len(e.rulings) == w.Rulings {
		e.held = w.Held
	}
	return Outcome{}, nil
}

// awaited says what an event's book waits for, and what to do about it.
func (e *event) awaited() string {
	var parts []string
	for _, q := range schema.Questions {
		for _, h := range e.held {
			if h.Doubt == q.Doubt {
				parts = append(parts, fmt.Sprintf("%.1f kWh in %s. %s Run `rebound event rule %d %s`, or `%s`.", h.KWh, schema.Count(h.Rows, "row"), q.Text, e.order.Event, q.Yes, q.No))
			}
		}
	}
	return strings.Join(parts, " Also ")
}

// HeldAlarms returns an alarm for each event that cannot be paid until an operator rules on its rows.
func (s *State) HeldAlarms() (alarms []schema.Alarm) {
	for _, e := range s.events {
		if id := e.order.Event; len(e.held) > 0 {
			alarms = append(alarms, schema.Alarm{
				ID: fmt.Sprint("rows_held:", id), Code: "rows_held", Severity: schema.Warning,
				Message: fmt.Sprintf("Event %d is held out of statements, for %s", id, e.awaited()),
			})
		}
	}
	return alarms
}

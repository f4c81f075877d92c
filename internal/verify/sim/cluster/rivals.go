package cluster

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed rivals.yaml
var rivalsScenario []byte

// rivalsUntil is the homes' minute of the last request.
const rivalsUntil millis = 120

// RunRivals has operators raise, lower, extend and amend overlapping events, often while another change is being planned.
// Meanwhile residents override, links and power fail, and a programme may allow each home one event. On some seeds servers fail too.
// No admission may add more than the homes then have left, and what is confirmed on a figure must get it or be refused.
func RunRivals(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		var file []byte
		for line := range bytes.Lines(rivalsScenario) {
			if !bytes.HasPrefix(line, []byte("- {at:")) || s.chance(0.5) { // each step of the timeline comes on half of the seeds
				file = append(file, line...)
			}
		}
		f := newFleet(s, file)
		f.watch = newInForce(f) // for the plans that it sees; it is given no duty
		r := &rivals{manager: &manager{fleet: f, rows: f.world.Fleet(f.world.TransformersIn(nil))}}
		s.assemble(r, 3)
		until := r.start()
		if s.faults = (faults{simulation: s}); s.chance(0.3) {
			r.underOutages(until)
		}
		s.runUntil(func() bool { return s.now >= until })
	})
}

// rivals is the workload of operators who compete for the same homes.
type rivals struct {
	*manager
	stock *stock
}

func (r *rivals) start() millis {
	r.beat()
	r.office.load()
	r.stock = newStock(r.fleet, r.chance(0.3))
	if r.stock.oneEventEach {
		r.office.insist("the programme", setTerms(schema.Programme{Name: "winter", From: r.time(0), Until: r.time(3 * 24 * 60), Currency: "USD", RatePerKWh: "0.55", MaxEvents: 1}))
	}
	r.origin = r.now
	r.stock.follow()
	r.office.at(5, 8, r.callSoon)
	for _, minute := range []millis{10, 40, 70} {
		r.office.at(minute, minute+10, r.callSoon)
	}
	changes := []func(){r.raise, r.raise, r.lower, r.lower, r.lengthen, r.lengthen, r.look, r.look}
	for range pick(r.simulation, 16, 28) {
		act := pick(r.simulation, append(changes, r.callSoon, r.callLater, r.amendOne, r.shorten)...)
		r.office.at(15, rivalsUntil, func() {
			switch act(); pick(r.simulation, "alone", "at once", "on its heels", "on its heels", "and longer") {
			case "at once":
				r.after(r.between(0, second/5), pick(r.simulation, changes...))
			case "on its heels":
				r.stock.onRevision = func(protocol.EventID) { pick(r.simulation, r.raise, r.lengthen)() }
			case "and longer":
				r.stock.onRevision = func(id protocol.EventID) { r.revise("extend", id, schema.ChangeRequest{ByMin: 180}) }
			}
		})
	}
	return r.moment(rivalsUntil + 10)
}

func (r *rivals) conclude() { r.audit() }

// try makes a request until it is answered.
func (r *rivals) try(kind string, ask func(ctx context.Context, b *backend.Backend, id string) error) {
	r.requests++
	id := fmt.Sprint(kind, "-", r.requests)
	r.note("ask", id)
	answered := r.stock.asked()
	r.office.submit(id, under(schema.Conditions{RequestID: id}, func(ctx context.Context, b *backend.Backend) error { return ask(ctx, b, id) }), func(error) { answered() })
}

func (r *rivals) callSoon() { r.callIn(pick[protocol.Minute](r.simulation, 4, 4, 10, 25)) }

func (r *rivals) callLater() { r.callIn(pick[protocol.Minute](r.simulation, 60, protocol.Horizon-30)) }

func (r *rivals) callIn(minutes protocol.Minute) {
	call := schema.Call{
		Start: (r.clock().Minute() + minutes).Start().Time(), DurationMin: pick(r.simulation, 15, 30, 45, 60), AskKWPerHome: pick(r.simulation, 0.1, 0.1, 0.1, 0.6, 3),
		ReboundCeilingPct: pick(r.simulation, 0, 200.0, 200, 200), // so that events can have nearly all that homes draw
		Scope:             pick(r.simulation, nil, nil, schema.Scope{pick(r.simulation, r.rows.Transformers...).Feeder}),
	}
	r.try("call", func(ctx context.Context, b *backend.Backend, id string) error {
		call.RequestID = id
		_, err := b.Call(ctx, operatorName, call)
		return err
	})
}

// some returns an event that passes a test, or zero.
func (r *rivals) some(test func(e *schema.Event, now protocol.Minute) bool) protocol.EventID {
	var ids []protocol.EventID
	for i, now := 0, r.clock().Minute(); i < len(r.stock.events); i++ {
		if e := &r.stock.events[i]; (e.Phase == schema.Scheduled || e.Phase == schema.Cutting) && minuteOf(e.End) > now && test(e, now) {
			ids = append(ids, e.ID)
		}
	}
	return pick(r.simulation, ids...)
}

func (r *rivals) running() protocol.EventID {
	return r.some(func(e *schema.Event, now protocol.Minute) bool { return minuteOf(e.Call.Start) <= now+3 })
}

func (r *rivals) raise() {
	r.revise("raise", r.running(), schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: pick(r.simulation, 0.6, 3, 3)}})
}

func (r *rivals) lower() {
	r.revise("lower", r.running(), schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: pick(r.simulation, 0.02, 0.05, 0.3)}})
}

func (r *rivals) look() {
	r.revise("look", r.running(), schema.ChangeRequest{DryRun: true, Retarget: &schema.Retarget{AskKWPerHome: 3}})
}

func (r *rivals) lengthen() {
	r.revise("extend", r.running(), schema.ChangeRequest{ByMin: pick(r.simulation, 15, 30)})
}

func (r *rivals) shorten() {
	r.revise("shorten", r.running(), pick(r.simulation, schema.ChangeRequest{ByMin: -15}, schema.ChangeRequest{Cancel: true}))
}

func (r *rivals) amendOne() {
	ahead := r.some(func(e *schema.Event, now protocol.Minute) bool { return minuteOf(e.Call.Start) > now+5 })
	r.revise("amend", ahead, schema.ChangeRequest{Amend: &schema.Amendment{Start: r.soon(), AskKWPerHome: pick(r.simulation, 0, 3.0)}})
}

// revise sends a change. Half of the targets and extensions are first tried, and confirmed on that figure.
func (r *rivals) revise(kind string, id protocol.EventID, change schema.ChangeRequest) {
	if id == 0 {
		return
	}
	confirms := !change.DryRun && (change.Retarget != nil || change.ByMin > 0) && r.chance(0.5)
	r.try(fmt.Sprint(kind, "-", id), func(ctx context.Context, b *backend.Backend, requestID string) error {
		if change.RequestID = requestID; confirms && change.ShownKW == nil {
			trial := change
			trial.DryRun = true
			shown, err := b.Change(ctx, operatorName, id, trial)
			if err != nil {
				return err
			}
			if change.ShownKW == nil { // another attempt may have got there first
				change.ShownKW = new(figureOf(&shown))
			}
		}
		result, err := b.Change(ctx, operatorName, id, change)
		if err == nil && !change.DryRun {
			r.checkAnswer(&change, &result)
		}
		return err
	})
}

func figureOf(result *schema.ChangeResult) float64 {
	if result.Target != nil {
		return result.Target.AdmittedKW
	}
	return result.BookedKW + result.MovingKW
}

func (r *rivals) checkAnswer(change *schema.ChangeRequest, result *schema.ChangeResult) {
	if t := result.Target; t != nil {
		r.note("target " + string(t.Decision))
		if t.Decision != schema.Admitted && change.ShownKW == nil && t.AskedKW < result.Event.AdmittedAt(t.From) {
			fail("%s is under the promise, and was %s: %s", change.RequestID, t.Decision, t.Reason)
		}
		if t.Decision == schema.Refused {
			return
		}
	}
	if change.ShownKW == nil || *change.ShownKW == 0 {
		return
	}
	r.note("figure confirmed")
	for _, made := range result.Event.Changes {
		// Minutes that plans could no longer reach, or that were given up again, are promised nothing.
		overtaken := made.ByMin > 0 && minuteOf(r.stock.event(result.Event.ID).End) < minuteOf(made.End) || r.clock().Minute()+5 >= minuteOf(made.End)
		if made.RequestID == change.RequestID && !made.Pending && !overtaken && !schema.KeepsShown(change.ShownKW, figureOf(result)) {
			fail("%s was confirmed on %.1f kW, and got %.1f", change.RequestID, *change.ShownKW, figureOf(result))
		}
	}
}

package cluster

import (
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// released is the duty to lift the plans that a home had been sent when its release was asked for.
func released(home string, asked millis) func(*device, millis) string {
	return func(d *device, _ millis) string {
		if d.home == home && d.holds.first < asked {
			return "still holds its plan"
		}
		return ""
	}
}

// revoked is the duty to send a device nothing more.
func revoked(id string) func(*device, millis) string {
	return func(d *device, due millis) string {
		if d.id == id && d.holds.first > due {
			return "has been given a new plan"
		}
		return ""
	}
}

// moved is the duty to book a home's new plans on its new transformer.
func moved(home, to string) func(*device, millis) string {
	return func(d *device, due millis) string {
		if d.home == home && d.holds.first > due && d.holds.transformer != to {
			return "has a new plan from " + d.holds.transformer
		}
		return ""
	}
}

// frozen is the duty to start no new cut.
func frozen(d *device, due millis) string {
	servedBefore := func(id protocol.EventID) bool {
		return slices.ContainsFunc(d.sent, func(p sentPlan) bool { return p.first <= due && slices.Contains(p.Events, id) })
	}
	for _, id := range d.holds.Events {
		if d.holds.first > due && len(d.holds.Caps) > 0 && !servedBefore(id) {
			return fmt.Sprintf("has been given a plan for event %d", id)
		}
	}
	return ""
}

// derated is the duty to keep the turns behind a transformer within a limit. It counts the devices that it has had time to reach.
func (w *inForce) derated(what, transformer string, limit protocol.Watts) *duty {
	u := w.confirm(what, nil)
	u.shown = func(ctx context.Context, b *backend.Backend) (bool, error) {
		view, err := b.Ledger(ctx, transformer, schema.Span{})
		return view.Transformer.LimitKW <= limit.KW(), err
	}
	counts := func(d *device) bool { return d.transformer == transformer && !d.moved && d.holds != nil && u.binds(d) }
	u.broken = func(d *device, _ millis) string {
		for _, step := range d.holds.Caps {
			if !counts(d) || step.From <= w.clock().Minute() {
				continue
			}
			if turns, avoidable := w.turnsIn(step.From, counts); turns > limit && avoidable {
				return fmt.Sprintf("and its neighbours have turns of %d W in minute %d", turns, step.From)
			}
		}
		return ""
	}
	return u
}

// turnsIn adds up some devices' turns in minute m, and reports whether a new plan could take any of them away.
// None can stop a device that is overridden then, but its turn leaves that much less for the others.
func (w *inForce) turnsIn(m protocol.Minute, counts func(*device) bool) (turns protocol.Watts, avoidable bool) {
	for _, d := range w.devices {
		if counts(d) && d.holds.Caps.At(m) > 0 {
			turns, avoidable = turns+d.holds.Caps.At(m), avoidable || d.overriddenUntil <= m
		}
	}
	return turns, avoidable
}

// inHome has the duty's change looked for in a home's view, once the run is over.
func (u *duty) inHome(id string, shows func(schema.Home) bool) *duty {
	u.shown = func(ctx context.Context, b *backend.Backend) (bool, error) {
		home, err := b.Home(ctx, id)
		if schema.CodeOf(err) == schema.NotFound {
			return true, nil // it has been unenrolled
		}
		return home.Unenrolled || shows(home), err
	}
	return u
}

// checkNoneUndone catches an older request that undid a change, even if no plan happened to show it.
func (w *inForce) checkNoneUndone() {
	for _, u := range w.duties {
		if u.lapsed || u.shown == nil {
			continue
		}
		w.office.insist("reading back", func(ctx context.Context, b *backend.Backend) error {
			shown, err := u.shown(ctx, b)
			if err == nil && !shown {
				fail("a confirmed change was undone: %s, confirmed at %d ms", u.what, u.confirmed)
			}
			return err
		})
	}
}

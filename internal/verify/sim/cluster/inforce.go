package cluster

import (
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// bound is how long a confirmed change has to reach a device, counted from the latest of: the answer, the start
// of an outage, and the device's return. It is the machines' time: room for an election and a lost request.
const bound = 8 * second

// inForce checks that a confirmed change is in force within the bound, and is never undone. It knows only what
// the office asked and was told, which plans left servers, and which of them each device says that it stored.
type inForce struct {
	*fleet
	devices []*device // by port
	byID    map[string]*device
	events  []*event
	duties  []*duty
	// restricted means that the office has asked for something that may take kW from any event.
	restricted bool
	// actions, if not nil, gives the only ones that the office takes.
	actions func(*shift) []func()
	// deratings holds the transformers that it has asked to derate.
	deratings map[string]bool
	// limits has the last limit that the office asked for, for those whose derating it has not asked to end.
	limits map[string]protocol.Watts
	// figures is what each transformer's last booking rested on.
	figures map[string]*judge.Figures
}

// device is what is known of one from outside.
type device struct {
	id, home, transformer string
	port                  world.Port
	sent                  []sentPlan
	holds                 *sentPlan // nil for none
	// reachableFrom is the last change of its link, and governed says that a plan has ever applied to it.
	reachableFrom millis
	governed      bool
	// overriddenUntil is when its resident's override ends. No plan holds it until then.
	overriddenUntil protocol.Minute
	// Once the office has asked to move it or to revoke its password, it may be elsewhere or out of reach.
	moved, revoked bool
	excuse         *excuse
}

type sentPlan struct {
	*protocol.Plan
	first       millis
	transformer string
	// fixedUntil ends its first minutes, in which it must be as the plan that it replaces.
	fixedUntil protocol.Minute
}

// duty is a confirmed change.
type duty struct {
	what      string
	confirmed millis
	// due is when it had to be in force, in each device for which that time has come.
	due map[*device]millis
	// lapsed means that the office has since asked for something else.
	lapsed bool
	// broken, if not nil, says what is wrong with a device in which it is due.
	broken func(d *device, due millis) string
	// unmet, if not nil, looks at all the devices together.
	unmet func(now protocol.Minute) bool
	// shown, if not nil, reports whether the API still shows the change.
	shown func(context.Context, *backend.Backend) (bool, error)
	// excludes is a home that no event may cut.
	excludes       string
	reachesRevoked bool
}

// event is what the office knows of one that it has called.
type event struct {
	name  string
	id    protocol.EventID
	start protocol.Minute
	// end is the latest that it can be, but for shortenings.
	end protocol.Minute
	// cancelled is also a refusal of the call.
	cancelled *duty
	shortened map[*duty]protocol.Minute
	// lowered means that the office has asked to shorten or cancel it.
	lowered bool
	shed    bool
}

func newInForce(f *fleet) *inForce {
	w := &inForce{fleet: f, byID: map[string]*device{}, deratings: map[string]bool{}, limits: map[string]protocol.Watts{}, figures: map[string]*judge.Figures{}}
	rows := f.world.Fleet(f.world.TransformersIn(nil))
	w.devices = make([]*device, f.homes.Ports())
	for _, row := range rows.Devices {
		id, _ := world.ParseDevice(row.ID)
		port, _ := f.homes.PortOf(id)
		d := &device{id: row.ID, home: row.Home, port: port}
		for _, home := range rows.Homes {
			if home.ID == row.Home {
				d.transformer = home.Transformer
			}
		}
		w.devices[port], w.byID[d.id] = d, d
	}
	return w
}

// see takes an entry that is on its way to the judge.
func (w *inForce) see(entry judge.Entry) {
	d := w.byID[entry.Device]
	switch entry.Kind {
	case judge.Headroom:
		if entry.Figures != nil {
			w.figures[entry.Transformer] = entry.Figures
		}
	case judge.Sent:
		if d.plan(entry.Plan.Version) == nil {
			d.sent = append(d.sent, sentPlan{entry.Plan, w.now, entry.Transformer, w.fixedUntil(d)})
			w.note("plan sent", d.id, w.clock().Minute(), *entry.Plan)
		}
	case judge.Stored:
		d.holds = d.plan(entry.Version)
		w.note("plan stored", d.id, entry.Version)
	case judge.Drew:
		d.governed = true
	case judge.Noted:
		if entry.Note.Kind == protocol.NoteOverride {
			d.overriddenUntil = max(d.overriddenUntil, entry.Note.Until)
		}
	}
}

// fixedUntil returns until when a device's next plan cannot end the cut that its last has under way. That plan has answered for those minutes.
// Its last is the one that it was last sent, or the one that it holds, if it was away for that.
func (w *inForce) fixedUntil(d *device) (until protocol.Minute) {
	const notice = 3
	now := w.clock().Minute()
	for i, plan := range d.sent {
		if last := i == len(d.sent)-1 || d.holds != nil && plan.Version == d.holds.Version; last && plan.Start() <= now {
			until = max(until, min(now+notice, plan.CutEnd))
		}
	}
	return until
}

func (d *device) plan(version protocol.Version) *sentPlan {
	if at := slices.IndexFunc(d.sent, func(p sentPlan) bool { return p.Version == version }); at >= 0 {
		return &d.sent[at]
	}
	return nil
}

// confirm notes that the office has been told that a change is made.
func (w *inForce) confirm(what string, broken func(*device, millis) string) *duty {
	made := &duty{what: what, confirmed: w.now, due: map[*device]millis{}, broken: broken}
	w.duties = append(w.duties, made)
	return made
}

func (u *duty) binds(d *device) bool { return u != nil && !u.lapsed && u.due[d] != 0 }

// check fails the run if a duty is due and not done. The cluster has been able to work since calm.
func (w *inForce) check(calm millis) {
	now := w.clock().Minute()
	for _, d := range w.devices {
		for _, u := range w.duties {
			if u.due[d] == 0 && w.now-max(u.confirmed, calm, d.reachableFrom) >= bound && w.homes.Connected(d.port) && (!d.revoked || u.reachesRevoked) {
				u.due[d] = w.now
				w.counts["change due"]++
			}
		}
	}
	for _, u := range w.duties {
		if u.unmet != nil && u.unmet(now) {
			fail("a confirmed change is not in force: %s, confirmed at %d ms; in minute %d no device is to be cut for it", u.what, u.confirmed, now)
		}
	}
	for _, d := range w.devices {
		if d.holds == nil || d.holds.End() <= now {
			continue
		}
		for _, u := range w.duties {
			if u.binds(d) && u.broken != nil {
				w.blame(d, u, u.broken(d, u.due[d]))
			}
		}
		w.checkCuts(d, now)
	}
}

func (w *inForce) blame(d *device, u *duty, wrong string) {
	if wrong != "" {
		fail("a confirmed change is not in force: %s, confirmed at %d ms; in minute %d %s of %s %s\n%+v",
			u.what, u.confirmed, w.clock().Minute(), d.id, d.home, wrong, *d.holds.Plan)
	}
}

// checkCuts requires every cut that a device has yet to make to serve an event that may still want it.
func (w *inForce) checkCuts(d *device, now protocol.Minute) {
	// servedUntil leaves out the events that begin after the plan's cut and that it does not name.
	var wantedUntil, servedUntil protocol.Minute
	var cause *duty
	wantedFrom := now + 2*protocol.Horizon
	for _, e := range w.events {
		end, shortenedBy := w.wanted(e, d)
		if end > e.start {
			wantedFrom, wantedUntil = min(wantedFrom, e.start), max(wantedUntil, end)
			if e.start < d.holds.CutEnd || e.id == 0 || slices.Contains(d.holds.Events, e.id) {
				servedUntil = max(servedUntil, end)
			}
		}
		if shortenedBy != nil && (cause == nil || e.id != 0 && slices.Contains(d.holds.Events, e.id)) {
			cause = shortenedBy
		}
	}
	if cause == nil {
		return
	}
	plan := d.holds.Plan
	for m := max(now+1, servedUntil, d.holds.fixedUntil); m < plan.CutEnd; m++ {
		if cuts(plan, m) && !w.excused(d) {
			w.blame(d, cause, fmt.Sprintf("is still to be cut in minute %d", m))
		}
	}
	// A home that has been cut waits for its turns. One that has not has nothing to wait for, though a later event may hold it early.
	const longestWait = 30
	run := 0
	for m := max(now+1, d.overriddenUntil); !d.governed && m < min(wantedFrom, plan.End()); m++ {
		if run++; !cuts(plan, m) {
			run = 0
		} else if (wantedUntil == 0 || run >= longestWait && d.holds.first < cause.confirmed) && !w.excused(d) {
			w.blame(d, cause, fmt.Sprintf("has not been held yet, and is to be in minute %d", m))
		}
	}
}

// wanted returns until when an event may cut a device, and the duty that has brought that forward, if any.
func (w *inForce) wanted(e *event, d *device) (end protocol.Minute, cause *duty) {
	end = e.end
	for _, u := range w.duties {
		if u.excludes == d.home && u.binds(d) {
			return 0, u
		}
		if by := e.shortened[u]; by != 0 && u.binds(d) {
			end, cause = end-by, u
		}
	}
	if e.cancelled.binds(d) {
		return 0, e.cancelled
	}
	return end, cause
}

func cuts(plan *protocol.Plan, m protocol.Minute) bool {
	return plan.Caps.At(m) == 0 || plan.Discharge.At(m) > 0
}

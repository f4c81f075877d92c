package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// longestDelay is that of the devices' links, and the time before devices reach a restored cluster.
const longestDelay = 12 * protocol.OneMinute / speedUp

// disasters is the fleet with an office that calls and cancels events, revokes passwords, and loses its cluster. It requires that
//
//   - no device is cut for an event that had not begun at the backup, unless it is cut for another too;
//   - such an event keeps the minutes that passed before any server ran;
//   - no password is given out twice;
//   - what is shown of a device is what it holds;
//
// and, through the judge, that no transformer is overbooked and no device goes back to an older plan.
type disasters struct {
	*office
	restores, requests int
	// late is for RunLateRestores. startedAt is when the first server of the last restore started.
	late      bool
	startedAt protocol.Instant
	// suspended are the events that the last restore must have taken back. cutUntil is when
	// the cuts end that each device may have held then, which take time to withdraw.
	suspended []schema.Event
	cutUntil  map[*device]protocol.Minute
	// crowdedAt is when each was last shown to lack room.
	crowdedAt map[*device]millis
	// calmFrom is since when the cluster has been whole and free of faults.
	calmFrom  millis
	passwords map[string]bool
	// writtenOff has the lost plans that the judge has been told will never arrive.
	writtenOff map[lostPlan]bool
}

type lostPlan struct {
	device  string
	version protocol.Version
}

func (d *disasters) start() millis {
	d.beat()
	d.load()
	d.origin = d.now
	d.every(second/2, d.check)
	d.at(1, 8, d.callAhead)
	d.at(1, 25, d.callAhead)
	d.at(6, 30, func() { d.backUp(d.loseLater) })
	return d.now + d.between(15*second, 45*second)
}

func (d *disasters) stateMachines(p *process) []core.StateMachine {
	d.startedAt = cmp.Or(d.startedAt, d.clock())
	return d.fleet.stateMachines(p)
}

func (d *disasters) finished() bool { return d.fleet.finished() }

// within runs f in the next so many minutes.
func (d *disasters) within(minutes millis, f func()) {
	now := d.clock().Sub(d.world.Start) / protocol.OneMinute
	d.at(now+1, now+minutes, f)
}

// loseLater lets things happen that the backup does not know of, and then restores it.
func (d *disasters) loseLater(b *backup) {
	lasts := pick[millis](d.simulation, 3, 10, 25)
	for _, e := range b.notBegun {
		if d.chance(0.5) {
			d.within(lasts, func() { d.change(e.ID, schema.ChangeRequest{Cancel: true}) })
		}
	}
	if d.chance(0.4) {
		d.within(lasts, d.callAhead)
	}
	if d.chance(0.5) {
		d.within(lasts, d.revoke)
	}
	d.within(lasts, func() {
		if d.restore(b); d.restores > 1 || d.chance(0.7) {
			return
		}
		if d.chance(0.5) {
			d.loseLater(b)
		} else {
			d.within(15, func() { d.backUp(d.loseLater) })
		}
	})
}

func (d *disasters) restored(b *backup) {
	d.suspended, d.calmFrom = b.notBegun, d.now
	d.cutUntil, d.crowdedAt = map[*device]protocol.Minute{}, map[*device]millis{}
	for _, device := range d.watch.devices {
		for _, plan := range device.sent {
			if device.holds == nil || plan.Version >= device.holds.Version {
				d.cutUntil[device] = max(d.cutUntil[device], plan.CutEnd)
			}
		}
	}
	d.after(longestDelay, func() { d.writeOff(b) })
	for _, e := range b.notBegun {
		if d.chance(0.4) {
			d.within(20, func() { d.change(e.ID, schema.ChangeRequest{Confirm: true}) })
		}
	}
	if d.passwords != nil && d.chance(0.5) {
		d.within(20, d.revoke)
	}
}

// writeOff tells the judge that plans which only the lost cluster knew, and which have not arrived by now, never will.
func (d *disasters) writeOff(b *backup) {
	for _, device := range d.watch.devices {
		for _, plan := range device.sent {
			if d.now-plan.first >= longestDelay && plan.Version > b.issued[device.id] && (device.holds == nil || plan.Version > device.holds.Version) {
				d.writtenOff[lostPlan{device.id, plan.Version}] = true
				d.judge.Undeliverable(device.id, plan.Version)
			}
		}
	}
}

// log spares the judge a plan that arrives after all, which it would take for one that no server sent.
func (d *disasters) log(entry judge.Entry) {
	if entry.Kind == judge.Stored && d.writtenOff[lostPlan{entry.Device, entry.Version}] {
		d.note("lost plan came late", entry.Device)
		d.watch.see(entry)
		return
	}
	d.fleet.log(entry)
}

func (d *disasters) newID(kind string) string {
	d.requests++
	return fmt.Sprint(kind, "-", d.requests)
}

func (d *disasters) callAhead() {
	call := schema.Call{
		RequestID: d.newID("call"), Start: (d.clock().Minute() + pick[protocol.Minute](d.simulation, 10, 30, 60, 100)).Start().Time(),
		DurationMin: pick(d.simulation, 45, 90), AskKWPerHome: pick(d.simulation, 0.4, 0.8, 1.5),
	}
	d.submit(call.RequestID, func(ctx context.Context, b *backend.Backend) error {
		_, err := b.Call(ctx, operatorName, call)
		return err
	}, nil)
}

func (d *disasters) change(id protocol.EventID, change schema.ChangeRequest) {
	change.RequestID = d.newID("change")
	d.submit(change.RequestID, func(ctx context.Context, b *backend.Backend) error {
		result, err := b.Change(ctx, operatorName, id, change)
		if err == nil && change.Confirm {
			d.note("confirmed, "+string(result.Event.Decision), id, "as", result.Event.ID)
		}
		return err
	}, nil)
}

// revoke always takes the same device, so that its serial is used again after a restore.
func (d *disasters) revoke() {
	stolen, cluster := d.watch.devices[0], d.restores
	stolen.revoked = true
	var password string
	d.submit(d.newID("revoke"), func(ctx context.Context, b *backend.Backend) error {
		cluster = d.restores
		if err := b.RevokeDevice(ctx, operatorName, stolen.id); err != nil {
			return err
		}
		return b.Credentials(ctx, schema.CredentialsRequest{Devices: []string{stolen.id}}, func(c schema.Credential) error {
			password = c.Password
			return nil
		})
	}, func(err error) {
		if err != nil {
			return
		}
		// Two revocations that overlap may read the same password, but only in one cluster.
		for earlier := range cluster {
			if d.passwords[fmt.Sprint(earlier, password)] {
				fail("revoking %s after a restore gave it a password that it had before", stolen.id)
			}
		}
		d.passwords[fmt.Sprint(cluster, password)] = true
		d.note("password")
	})
}

// inTouch reports whether a device has had time to hear from the cluster.
func (d *disasters) inTouch(one *device) bool {
	return !one.revoked && d.homes.Connected(one.port) && d.now-max(d.calmFrom, one.reachableFrom) >= bound
}

// stance takes a device that is out of touch to have a plan that the restore has lost.
func (d *disasters) stance(one *device) judge.Stance {
	if !d.inTouch(one) {
		return judge.Unknown
	}
	return d.watch.stance(one)
}

// waits reports whether a device may still have a cut from before the restore: it is out of touch, or there has
// been no room to free it, within the bound, beside a neighbour that is.
func (d *disasters) waits(one *device) bool {
	doubted := func(other *device) bool { return other.transformer == one.transformer && !d.inTouch(other) }
	if d.inTouch(one) && slices.ContainsFunc(d.watch.devices, doubted) && d.watch.lacksRoom(one, d.stance) {
		d.counts["no room"]++
		d.crowdedAt[one] = d.now
	}
	at, crowded := d.crowdedAt[one]
	return !d.inTouch(one) || crowded && d.now-at < bound
}

func (d *disasters) check() {
	if !d.faults.stopped || d.now < d.gateway.closedUntil || !d.recovered() {
		d.calmFrom = d.now
	}
	now := d.clock().Minute()
	for _, device := range d.watch.devices {
		plan := device.holds
		if plan == nil || len(plan.Events) == 0 || plan.CutEnd <= d.cutUntil[device] && d.waits(device) {
			continue
		}
		wanted := func(id protocol.EventID) bool {
			return !slices.ContainsFunc(d.suspended, func(e schema.Event) bool { return e.ID == id })
		}
		if slices.ContainsFunc(plan.Events, wanted) {
			continue
		}
		d.counts["suspended plan seen"]++
		// A withdrawal leaves alone the minutes that it cannot reach in time.
		const notice = 5
		for m := now + notice; m < plan.CutEnd; m++ {
			if cuts(plan.Plan, m) {
				fail("%s is to be cut in minute %d by plan %d, for events %v that nobody has confirmed since the restore", device.id, m, plan.Version, plan.Events)
			}
		}
	}
}

// conclude leaves out the record, of which a restore loses a part.
func (d *disasters) conclude() {
	d.audit()
	d.auditSuspended()
	for _, device := range d.watch.devices {
		var home schema.Home
		d.insist("the home", func(ctx context.Context, b *backend.Backend) (err error) {
			home, err = b.Home(ctx, device.home)
			return err
		})
		shown := home.Devices[slices.IndexFunc(home.Devices, func(s schema.DeviceState) bool { return s.ID == device.id })]
		switch held := device.holds; {
		case shown.PlanUnknown:
			d.note("plan unknown", device.id)
		case held != nil && held.End() > d.clock().Minute() && !slices.ContainsFunc(shown.Plans, func(p protocol.Plan) bool { return p.Version == held.Version }):
			fail("%s holds plan %d, which is not among those shown for it", device.id, held.Version)
		}
	}
}

func (d *disasters) auditSuspended() {
	for _, was := range d.suspended {
		var status schema.EventStatus
		d.insist("the event", func(ctx context.Context, b *backend.Backend) (err error) {
			status, err = b.EventStatus(ctx, was.ID)
			return err
		})
		is := status.Event
		if passed := min(protocol.InstantOf(was.End), d.startedAt).Minute(); protocol.InstantOf(is.End).Minute() < passed {
			fail("homes followed event %d until minute %d, and its cut ends at %v", was.ID, passed, is.End)
		} else if is.End.After(is.Call.Start) {
			d.note("suspended in its cut")
		}
	}
}

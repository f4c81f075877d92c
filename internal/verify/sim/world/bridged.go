package world

import (
	"cmp"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

// Cloud is a maker's cloud outside the world, through which a real bridge speaks for the timed thermostats.
// Their own connections then only listen, and never drop, so that the judge knows which plans were sent.
type Cloud interface {
	// Live tells it of one tick in a thermostat's life. It returns the holds that the thermostat then stores,
	// and the reports with news that its bridge has sent since the last call. Each one's At is the true time at which it was sent.
	Live(now protocol.Instant, id string, tick Moment) ([]device.Entry, []protocol.Report)
}

// Moment is one tick in a thermostat's life.
type Moment struct {
	device.Room
	device.Stages
	Lasts protocol.Millis
	// Up says that it is in touch with its cloud, and Overridden that its resident has dismissed its holds.
	Up, Overridden bool
}

// HasTimedThermostat reports whether a home's heaters take timed holds, and whether they have a variable speed.
func (w *World) HasTimedThermostat(home int) (timed, varies bool) {
	for number, traits := range w.homesOn(w.TransformerOf(home)) {
		if number == home {
			return w.onTimedHold(home), traits.varies()
		}
	}
	return false, false
}

func (p *Partition) bridged(n *node) bool { return n.takesHolds && p.world.Cloud != nil }

// overhear takes a downlink that was meant for a thermostat's bridge.
func (p *Partition) overhear(n *node, e *event) {
	t, d := n.timed(), &e.downlink
	if d.Plan != nil && (len(t.plans) == 0 || d.Plan.Version > t.plans[len(t.plans)-1].Version) {
		t.plans, t.overheard[d.Plan.Version] = append(t.plans, d.Plan), p.now
		if p.followEntries(n, t); d.Plan.Version == n.store.Memory.Held {
			p.checkAnswer(n, t, d.Plan.Version)
		}
	}
	if d.Recorded != 0 {
		p.note(n, judge.Entry{Kind: judge.Told, Note: protocol.Note{Number: d.Recorded}})
	}
}

// visitCloud logs what the thermostat has come to store, and what its bridge has said of it.
func (p *Partition) visitCloud(n *node, r *room, stages device.Stages) {
	t, said := r.timed, &n.store.Memory
	moment := Moment{Room: device.Room{Indoor: r.flaws.temperature(r.indoor), Setpoint: n.home.setpoint}, Stages: stages, Lasts: tick, Up: n.up, Overridden: t.overrodeAt != 0}
	var reports []protocol.Report
	if t.entries, reports = p.world.Cloud.Live(p.now, n.store.name, moment); t.overrodeAt != 0 {
		t.overrodeAt = 0
		t.logic.Override(p.timerOf(n), n.home.overrideUntil.Minute())
	}
	p.followEntries(n, t)
	for _, report := range reports {
		// The dispatcher may have acted on it since, so the log must have it when it was sent.
		say := func(entry judge.Entry) {
			entry.At, entry.Device = report.At, n.store.name
			p.log(entry)
		}
		if report.Held > said.Held {
			p.checkAnswer(n, t, report.Held)
			say(judge.Entry{Kind: judge.Acknowledged, Version: report.Held})
		}
		if report.Declined > said.Declined {
			say(judge.Entry{Kind: judge.Declined, Version: report.Declined})
		}
		said.Held, said.Declined = max(said.Held, report.Held), max(said.Declined, report.Declined)
		for _, note := range report.Notes {
			if note.Number > said.LastNote {
				said.LastNote = note.Number
				say(judge.Entry{Kind: judge.Noted, Note: note})
			}
		}
	}
	if slices.ContainsFunc(t.entries, func(e device.Entry) bool { return e.Version > said.Held && e.Version <= said.Declined }) {
		p.breach(n, &t.disowned, "the thermostat has a hold that its bridge declined")
	}
}

// checkAnswer sets an acknowledgement against what the thermostat has. A plan that needs no write may be answered before it is overheard, and is checked then.
func (p *Partition) checkAnswer(n *node, t *timedRoom, held protocol.Version) {
	if len(t.entries) == 0 { // its hold has come and gone
		p.storeLanded(n, t, held)
	}
	if held > t.stored && len(t.plans) > 0 && held <= t.plans[len(t.plans)-1].Version {
		p.breach(n, &t.disowned, "its bridge acknowledged a plan that the thermostat does not follow")
	}
}

// storeLanded logs a plan as stored when its entry landed, if one did. The judge dates its sending by when it was overheard, which can be a little later.
func (p *Partition) storeLanded(n *node, t *timedRoom, v protocol.Version) {
	if t.landed[v] != 0 && t.overheard[v] != 0 && v > t.stored {
		t.stored = v
		p.log(judge.Entry{At: max(t.landed[v], t.overheard[v]), Kind: judge.Stored, Device: n.store.name, Version: v})
	}
}

// followEntries finds the newest plan that the thermostat follows. While it has an older hold too, its room is held until the later end, so it follows no new one yet.
func (p *Partition) followEntries(n *node, t *timedRoom) {
	for _, e := range t.entries {
		t.landed[e.Version] = cmp.Or(t.landed[e.Version], p.now)
		if !slices.ContainsFunc(t.entries, func(other device.Entry) bool { return !other.Keeps(e.Hold, p.now.Minute()) }) {
			p.storeLanded(n, t, e.Version)
		}
	}
	if len(t.plans) > 0 {
		p.storeIfKept(n, t, t.plans[len(t.plans)-1])
	}
	if t.stored > t.logic.Held() {
		p.mirror(n, t)
	}
}

// mirror gives the room a follower that has that plan, by which its resident and the judge go.
func (p *Partition) mirror(n *node, t *timedRoom) {
	var memory device.Memory
	if i := slices.IndexFunc(t.plans, func(plan *protocol.Plan) bool { return plan.Version == t.stored }); i >= 0 {
		memory = device.Memory{Held: t.stored, Plan: t.plans[i], OverrideUntil: n.home.overrideUntil.Minute()}
	}
	t.logic, _ = device.NewTimed(false, device.Boot{Timer: p.timerOf(n), Tick: tick, Store: new(device.RAMStore), Memory: memory, Clock: p.now}) // it has a store and a tick
}

package steward

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestARoughDay")
	seeds     = flag.Uint64("seeds", 40, "how many seeds it runs")
)

const beat = 2 * protocol.Second

// played is a device and its resident, who check what is done to them.
type played interface {
	// live lets a beat pass, and returns what it drew.
	live(d *day) protocol.Watts
	read(d *day) driver.Reading
	obey(d *day, order driver.Order)
	// finish is called hours after the last plan and the last fault.
	finish(d *day)
}

// day is one device behind a hub, through two cuts and any number of faults.
type day struct {
	*rand.Rand
	t       *testing.T
	spec    Spec
	played  played
	steward *Steward // nil while the hub is down
	story   []string

	now, booted, orderedAt protocol.Instant
	plan                   *protocol.Plan
	// Each fault lasts until an instant.
	down, dark, offline, unstored, unsensed, unreached protocol.Instant
	// The hub dies as it makes so many more saves, if that is above zero. Stopping is when it was told to stop, or zero.
	savesLeft        int
	dying, orderLost bool
	stopping         protocol.Instant
	// Stale says that the card failed to take the last Kept, and forgot that the computer has stopped while it was so.
	stale, forgot bool
	memory, kept  []byte

	power           protocol.Watts
	drawn           float64
	last            protocol.Report
	recorded, taken uint32
	overrides       int
}

func (d *day) say(format string, args ...any) {
	d.story = append(d.story, d.now.Time().UTC().Format("15:04:05 ")+fmt.Sprintf(format, args...))
}

func (d *day) fail(format string, args ...any) {
	d.say("FAULT: "+format, args...)
	d.t.Fatalf("%s\nreport %+v\nkept %s", strings.Join(d.story, "\n"), d.last, d.kept)
}

// once is true about once in so long, while the plan lasts.
func (d *day) once(in protocol.Millis) bool {
	return d.plan != nil && d.now.Minute() < d.plan.End() && d.Int64N(int64(in/beat)) == 0
}

// soon returns an instant within so long, and often within seconds.
func (d *day) soon(most protocol.Millis) protocol.Instant {
	return d.now.Add(protocol.Millis(d.Int64N(int64(most))) >> (d.IntN(2) * 7))
}

func (d *day) write(file *[]byte, value any) (err error) {
	if d.savesLeft--; d.savesLeft == 0 {
		d.dying = true
	}
	if file == &d.kept && !d.dying {
		d.stale = d.now < d.unstored
	}
	if d.dying || d.now < d.unstored {
		return errors.New("it is not stored")
	}
	*file, err = json.Marshal(value)
	return err
}

func (d *day) Save(m *device.Memory) error { return d.write(&d.memory, m) }

func (d *day) start() {
	start := Start{Boot: fmt.Sprint(d.booted), Timer: d.now.Sub(d.booted), Store: d, Keep: func(k *Kept) error { return d.write(&d.kept, k) }}
	start.Clock, start.ClockError = []protocol.Instant{0, d.now, d.now.Add(-30 * protocol.Hour)}[d.IntN(3)], protocol.Second
	_, _ = json.Unmarshal(d.memory, &start.Memory), json.Unmarshal(d.kept, &start.Kept)
	d.steward, _ = New(d.spec, start)
	d.taken = 0
	d.say("the hub starts, with a clock of %s", start.Clock.Time().UTC())
}

func (d *day) boot(at protocol.Instant) { d.booted, d.forgot = at, d.forgot || d.stale }

func (d *day) end(how string, until protocol.Instant) {
	d.say("%s, for %v", how, until.Sub(d.now).Duration())
	d.steward, d.down, d.savesLeft, d.dying, d.stopping = nil, until, 0, false, 0
}

func (d *day) injure() {
	const stopsEvery = 6 * protocol.Hour
	for i, fault := range []*protocol.Instant{&d.offline, &d.unstored, &d.unsensed, &d.unreached} {
		if d.once(5 * protocol.Hour) {
			*fault = d.soon([]protocol.Millis{10 * protocol.Hour, protocol.Hour, protocol.Hour, 20 * minute}[i])
			d.say("the %s fails for %v", []string{"internet", "card", "sensor", "bridge"}[i], fault.Sub(d.now).Duration())
		}
	}
	switch {
	case d.steward == nil:
	case d.once(6 * protocol.Hour):
		d.dark = d.soon(40 * minute)
		d.boot(d.dark)
		d.end("the power fails", d.dark.Add(beat))
	case d.stopping != 0 && (d.steward.Left() || d.now.Sub(d.stopping) > 10*protocol.Second):
		d.steward.Stop()
		if d.end("the hub is stopped", d.soon(40*minute).Add(beat)); d.IntN(2) == 0 {
			d.boot(d.down.Add(-beat))
			d.say("and so is its computer")
		}
	case d.once(stopsEvery):
		d.stopping = d.now
		d.steward.Leave()
	case d.once(3 * protocol.Hour), d.now.Sub(d.orderedAt) < 20*protocol.Second && d.once(2*minute):
		d.savesLeft = d.IntN(3)
		d.dying = d.savesLeft == 0
	}
}

func (d *day) step() {
	d.now, d.power = d.now.Add(beat), 0
	if d.injure(); d.now >= d.dark {
		d.power = d.played.live(d)
	}
	if d.drawn += energy(float64(d.power), beat); d.steward == nil && d.now >= d.down {
		d.start()
	}
	if d.steward == nil {
		return
	}
	timer := d.now.Sub(d.booted)
	if d.now >= d.unreached && !d.dying {
		if order, due := d.steward.Observe(timer, d.played.read(d)); due && !d.dying {
			if d.orderLost = d.IntN(10) == 0; !d.orderLost {
				d.played.obey(d, order)
				d.orderedAt, d.taken = d.now, order.Serial
			}
		}
	}
	if news := d.steward.Step(timer); news || d.now/protocol.Instant(beat)%5 == 0 {
		if r := d.steward.Report(timer); r != nil && d.now >= d.offline && !d.dying {
			d.hear(timer, r)
		}
	}
	if d.dying {
		d.end("the hub crashes", d.soon(40*minute))
	}
}

// hear plays the dispatcher.
func (d *day) hear(timer protocol.Millis, r *protocol.Report) {
	if r.Drawn < d.last.Drawn && d.unstored == 0 || d.now >= d.unreached && r.Power < d.power {
		d.fail("it draws %d W and had drawn %d Wh, and is said to draw %d and have drawn %d", d.power, d.last.Drawn, r.Power, r.Drawn)
	}
	for _, note := range r.Notes {
		if note.Number > d.recorded && note.Kind == protocol.NoteOverride {
			d.overrides++
			d.say("an override is recorded")
		}
		d.recorded = max(d.recorded, note.Number)
	}
	d.last = *r
	answer := protocol.Downlink{Recorded: d.recorded}
	if r.AskTime != 0 {
		answer.Time, answer.TimeEcho = d.now, r.AskTime
	}
	d.steward.Receive(timer, answer)
}

func (d *day) run() {
	for range 30 {
		d.step()
	}
	m := d.now.Minute() + 10
	d.plan = &protocol.Plan{
		Version: 1, AdoptBy: m, FloorBelow: 250, CutEnd: m + 700, Restart: m + 720, Fallback: protocol.Fallback{Wait: 30, On: 10, Period: 20, Until: 120},
		Caps: protocol.Schedule{}.Then(m, 0).Then(m+60, d.spec.Rated).Then(m+75, 0).Then(m+200, d.spec.Rated).Then(m+230, protocol.Free).
			Then(m+600, 0).Then(m+720, d.spec.Rated).Then(m+750, protocol.Free),
		Earlier: []protocol.Episode{{CutEnd: m + 180, Restart: m + 200, End: m + 400}},
		Pickup:  &protocol.Pickup{Turns: protocol.Fallback{Wait: 20, On: 10, Period: 20, Until: 60}, Standby: m + 2000},
	}
	if d.spec.Kind == driver.Battery {
		d.plan.Discharge = protocol.Schedule{}.Then(m, 3000).Then(m+60, protocol.Free)
	}
	d.steward.Receive(d.now.Sub(d.booted), protocol.Downlink{Plan: d.plan})
	for d.now < max(d.offline, (d.plan.End()+120).Start()).Add(10*minute) {
		d.step()
	}
	// A power cut loses what was drawn since the last save, and a card that has failed makes none.
	if float64(d.last.Drawn) < d.drawn-300 && !d.forgot {
		d.fail("it drew %.0f Wh, and is said to have drawn %d", d.drawn, d.last.Drawn)
	}
	d.played.finish(d)
}

// Run more with: go test ./internal/hub/steward -run RoughDay -seed 1000 -seeds 2000
func TestARoughDay(t *testing.T) {
	short.Skip(t)
	all := []uint64{1530, 2517, 4519, 11301, 40958, 50621, 60034, 7700470} // which have each found a bug
	for i := range *seeds {
		all = append(all, *firstSeed+i)
	}
	for _, seed := range all {
		for _, kind := range []driver.Kind{driver.Thermostat, driver.Tank, driver.Charger, driver.Battery} {
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				t.Parallel()
				d := &day{Rand: rand.New(rand.NewPCG(seed, uint64(len(kind)))), t: t, now: 1_800_000_000_000, booted: 1_799_999_990_000}
				d.spec = Spec{Kind: kind, Rated: 7200, Least: 1440, Deadband: 100, Capacity: 10_000, Hot: 6000, RestartsAt: 4500}
				d.played = play(d)
				d.run()
			})
		}
	}
}

package owner_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

var (
	mixedSeeds = flag.Int("mixed-seeds", 12, "how many seeds of mixed events to try")
	mixedFirst = flag.Int("mixed-first", 1, "the first of those seeds")
)

// Events of any scope overlap, nest and touch, and are changed in every way, beside a programme's limits and across restores.
func TestMixedEventsEachHaveTheirOwnHomes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	twin := newEvenMix(t, 0)
	twin.pass(mixMinutes)
	for seed := *mixedFirst; seed < *mixedFirst+*mixedSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			x := newEvenMix(t, seed)
			x.play()
			x.pass(mixMinutes - len(x.loads))
			x.checkReplicas()
			x.checkRolls()
			x.checkPromises(twin.load, t.Errorf)
			x.checkAmendment(seed, t.Errorf)
			if t.Failed() {
				t.Log("\n" + strings.Join(x.story, "\n"))
			}
		})
	}
}

// playInStep plays a seed with houses that swing together. No hour of their twins' says much, so streets are held to their mean.
func playInStep(t *testing.T, seed int, fail func(string, ...any)) {
	x := newMix(t, seed)
	x.play()
	x.pass(mixMinutes - len(x.loads))
	x.checkPromises(func(int, int) float64 { return mixHomes * meanKW }, fail)
}

func keepsPromisesInStep(t *testing.T, seeds ...int) {
	short.Skip(t)
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playInStep(t, seed, t.Errorf)
		})
	}
}

// In these seeds the homes that a small ask has to itself are catching up from a deep cut, and those that it shares make up for them.
func TestASmallAskBesideADeepOneIsReportedWithWhatItGets(t *testing.T) {
	t.Parallel()
	keepsPromisesInStep(t, 342, 449)
}

func TestAShedInsideAWiderEventIsReportedWithItsPromise(t *testing.T) {
	t.Parallel()
	keepsPromisesInStep(t, 575)
}

func TestStreetsThatWereShedGiveALaterEventItsPromise(t *testing.T) {
	t.Parallel()
	keepsPromisesInStep(t, 7700135)
}

// In these seeds an event has no promise on one feeder, where homes warm or catch up beside another event's cut.
func TestAnEventIsNotLeftShortByAFeederThatPromisedItNothing(t *testing.T) {
	t.Parallel()
	keepsPromisesInStep(t, 830, 844, 990)
}

// In these seeds a small ask was once reported short, with no shortfall shown.
func TestASmallAskAfterOtherCutsKeepsItsPromise(t *testing.T) {
	t.Parallel()
	keepsPromisesInStep(t, 1153, 7700024, 7700125)
}

// In these seeds a deep cut on one street has no other homes, and a wide one has.
func TestANarrowEventInsideAWideOneIsReportedWithItsPromise(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	playInStep(t, 779, t.Errorf)
	for _, seed := range []int{9300466, 9301201, 9301258} {
		playEvenly(t, seed, t.Errorf)
	}
}

// In these seeds a small ask follows a cut that was given up or lost, whose homes are still in step.
func TestASmallAskMakesUpForHomesThatAnEarlierCutStirred(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, seed := range []int{9200174, 9201498} {
		playEvenly(t, seed, t.Errorf)
	}
}

func playEvenly(t *testing.T, seed int, fail func(string, ...any)) {
	twin, x := newEvenMix(t, 0), newEvenMix(t, seed)
	twin.pass(mixMinutes)
	x.play()
	x.pass(mixMinutes - len(x.loads))
	x.checkPromises(twin.load, fail)
}

// In these seeds houses that an event does not hold swing together by more than it promised.
func TestASmallAskThatChanceOutweighsShowsItsShortfall(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	missed := missesShown(t, func(seed int, fail func(string, ...any)) { playInStep(t, seed, fail) }, 602, 868, 1148, 1304, 7700147)
	knownbug.Expect(t, "small_ask_beside_kept_out_homes_reported_short", missed > 0, "%d promises are missed", missed)
}

func TestAnEventBesideHomesThatItCannotHoldStillFallsShort(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	missed := missesShown(t, func(seed int, fail func(string, ...any)) { playEvenly(t, seed, fail) }, 9300024, 9301024, 9301584)
	knownbug.Expect(t, "event_beside_homes_it_cannot_hold_falls_short", missed > 0, "%d promises are missed", missed)
}

// missesShown counts the promises that some seeds miss, and requires a shortfall to be shown for each.
func missesShown(t *testing.T, play func(seed int, fail func(string, ...any)), seeds ...int) (missed int) {
	for _, seed := range seeds {
		play(seed, func(format string, args ...any) {
			missed++
			if miss := fmt.Sprintf(format, args...); strings.HasSuffix(miss, "shown short: false") {
				t.Errorf("seed %d: %s", seed, miss)
			}
		})
	}
	return missed
}

func TestAnAmendmentStillGetsLessThanACancelAndACall(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var less bool
	for _, seed := range []int{9200010, 9300072} {
		x := newEvenMix(t, seed)
		x.play()
		x.checkAmendment(seed, func(string, ...any) { less = true })
	}
	knownbug.Expect(t, "amendment_gets_less_than_cancel_and_call", less, "an amendment gets less: %t", less)
}

const (
	mixStreets, mixHomes = 4, 30
	// Operators act for mixActive minutes, and every cut is over by mixMinutes.
	mixActive, mixMinutes = 240, 600
	// meanKW is a home's, with no event.
	meanKW = 0.11 * (21 - outdoor) / 2.5
)

// mix is a rig whose test stands in for the control group.
type mix struct {
	*rig
	dice   *rand.Rand
	began  protocol.Minute
	story  []string
	lastID protocol.EventID
	// loads has each street's true kW by minute, and short the events that have shown a shortfall.
	loads [][mixStreets]float64
	short map[protocol.EventID]bool
	// coldest is the least that each home has had in a cut of its own.
	coldest [mixStreets * mixHomes]float64
	// limitedFrom is the first event that was called under the present limits.
	limitedFrom protocol.EventID
	// amended is what the first amendment got. With recalls, a cancel and a call take its place, and end the play.
	amended *commitment.Watts
	recalls bool
	// pool, unless zero, is the size of the whole fleet, whose calls mostly have holdouts.
	pool int
	// said has the shortfalls that stand.
	said map[protocol.EventID]*control.Shortfall

	// fate, unless nil, decides when backups are taken and restored.
	fate       *rand.Rand
	backup     *mixBackup
	generation uint32
	// restoredFrom is the first event since the last restore. lost has the minutes that restores went back over, and forgotten the events as they were before.
	restoredFrom protocol.EventID
	lost         []commitment.Span
	forgotten    []*shard.Event
}

// newEvenMix spreads each street's thermostats evenly over their cycle. Like houses would otherwise swing together by 8 kW
// a street, and what a twin draws in an hour would say little of a promise. It also has restores.
func newEvenMix(t *testing.T, seed int) *mix {
	x := newMixOf(t, seed, func(i int, h *home) {
		const running = meanKW / 3 // of the cycle
		phase := (float64(i%mixHomes) + 0.25*float64(i/mixHomes) + 0.1) / mixHomes
		if h.heater.Thermostat.Calling = phase < running; phase < running {
			h.indoor = 20.5 + phase/running
		} else {
			h.indoor = 21.5 - (phase-running)/(1-running)
		}
	})
	x.fate = rand.New(rand.NewPCG(uint64(seed), 72))
	return x
}

// newMix leaves the thermostats as chance has them, and has no restores.
func newMix(t *testing.T, seed int) *mix { return newMixOf(t, seed, func(int, *home) {}) }

func newMixOf(t *testing.T, seed int, prepare func(int, *home)) *mix {
	x := &mix{dice: rand.New(rand.NewPCG(uint64(seed), 58)), short: map[protocol.EventID]bool{}, said: map[protocol.EventID]*control.Shortfall{}}
	x.rig = newSilentRig(t, mixStreets, mixHomes, func(fleet *grid.Fleet) { fleet.Transformers[1].Feeder = "elm" })
	for i, every := 0, 1+x.dice.IntN(3); i < len(x.homes); i++ {
		prepare(i, x.homes[i])
		if x.coldest[i] = 20.5; every < 3 && i%every == 0 {
			x.upgrade(x.homes[i])
		}
	}
	x.run(60)
	x.began = x.minute(0)
	return x
}

func (x *mix) load(minute, street int) float64 { return x.loads[minute][street] }

func (x *mix) tell(format string, args ...any) {
	x.story = append(x.story, fmt.Sprintf("%3d: ", len(x.loads))+fmt.Sprintf(format, args...))
}

func (x *mix) upTo(least, most int) protocol.Minute {
	return protocol.Minute(least + x.dice.IntN(most-least+1))
}

func (x *mix) play() {
	if x.dice.IntN(3) > 0 {
		x.limit()
	}
	acts := []func(){x.callOne, x.callOne, x.callOne, x.callOne, x.series, x.amend, x.amend, x.shed, x.revise, x.suspend, x.override, x.limit}
	for x.callOne(); len(x.loads) < mixActive && (!x.recalls || x.amended == nil); {
		x.pass(int(x.upTo(3, 45)))
		x.mayGoBack()
		acts[x.dice.IntN(len(acts))]()
	}
}

// pick returns an ordinary event whose cut is not nearly over, or nil.
func (x *mix) pick() *shard.Event {
	open := slices.DeleteFunc(slices.Clone(x.state.Events), func(e *shard.Event) bool {
		return e.Stage != shard.Admitted || e.Shed != "" || e.End <= max(e.Start, x.minute(20))
	})
	if len(open) == 0 {
		return nil
	}
	return open[x.dice.IntN(len(open))]
}

func (x *mix) draft() shard.Order {
	order, length := x.order(0), x.upTo(30, 90)
	order.Start, order.AskPerHome = x.minute(x.upTo(4, 120)), []protocol.Watts{100, 400, 800, 3000}[x.dice.IntN(4)]
	if e := x.pick(); e != nil {
		starts := []protocol.Minute{order.Start, e.End, e.Start - length, e.Start, e.Start + 15, e.Start - 15, e.End + 30}
		order.Start = min(max(starts[x.dice.IntN(len(starts))], x.minute(4)), x.began+mixMinutes-200)
	}
	switch order.End = order.Start + length; x.dice.IntN(5) {
	case 0:
		order.Feeders = []string{"elm"}
	case 1, 2:
		order.Transformers = []string{fmt.Sprint("t", x.dice.IntN(3))}
	case 3:
		order.Transformers = []string{fmt.Sprint("t", x.dice.IntN(2)), fmt.Sprint("t", 2+x.dice.IntN(2))}
	}
	if x.dice.IntN(5) == 0 {
		order.Shape = commitment.Flat(commitment.Span{From: order.Start, Until: order.Start + 720}, shard.WholeStep/2).
			Plus(commitment.Flat(commitment.Span{From: order.Start + 15, Until: order.Start + 30}, shard.WholeStep/2))
	}
	return order
}

// book decides an order in one round.
func (x *mix) book(order shard.Order) commitment.Watts {
	x.lastID++
	order.Event, order.Revision, order.Generation = x.lastID, 1, x.generation
	if x.pool != 0 && order.Shed == "" && x.lastID%4 != 0 {
		order.Seed, order.Homes = uint64(x.lastID), x.pool
	}
	reply := x.ask(owner.Request{Reserve: &order})
	verdict, firm := &shard.Verdict{Order: order, Stage: shard.Admitted}, coordinator.Sum(&reply).Firm
	if verdict.Order.Peers = nil; firm == 0 && order.Shed == "" {
		verdict.Stage = shard.Refused
	}
	x.change(verdict)
	x.tell("event %d, %d to %d, on %v%v%s, asks %d W a home in %d steps, in place of %d, and gets %.1f kW", order.Event, order.Start-x.began, order.End-x.began,
		order.Feeders, order.Transformers, order.Shed, order.AskPerHome, len(order.Shape), order.Replaces+order.Continues, firm.KW())
	return firm
}

func (x *mix) callOne() { x.book(x.draft()) }

func (x *mix) series() {
	first, second := x.draft(), x.draft()
	if second.Start < first.Start {
		first, second = second, first
	}
	first.Peers = []shard.Order{second}
	x.book(first)
	x.book(second)
}

func (x *mix) amend() {
	e, order := x.pick(), x.draft()
	if e == nil || e.Start < x.minute(10) {
		return
	}
	old := e.Order
	if order.Feeders, order.Transformers, order.Replaces = old.Feeders, old.Transformers, old.Event; x.recalls {
		x.endCut(old)
		order.Replaces = 0
	}
	firm := x.book(order)
	if x.amended = cmp.Or(x.amended, &firm); firm > 0 {
		x.endCut(old)
	}
}

func (x *mix) shed() {
	order := shard.Order{Start: x.minute(1), End: x.minute(x.upTo(20, 45)), Shed: fmt.Sprint("t", x.dice.IntN(mixStreets))}
	if !slices.ContainsFunc(x.state.Events, func(e *shard.Event) bool { return e.Shed == order.Shed && e.End > order.Start }) {
		x.book(order)
	}
}

func (x *mix) revise() {
	if e := x.pick(); e != nil {
		order := e.Order
		order.Revision, order.End = order.Revision+1, max(order.End+[]protocol.Minute{30, 30, -20, -200}[x.dice.IntN(4)], order.Start, x.minute(0))
		x.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		x.tell("event %d ends at %d", order.Event, order.End-x.began)
	}
}

// suspend does what a shard sees of a restore: a new owner, a cut that is taken back, and its rest as a new event.
func (x *mix) suspend() {
	if e := x.pick(); e != nil {
		rest := e.Order
		x.failOver()
		x.endCut(rest)
		x.pass(5)
		rest.Start, rest.Continues, rest.Replaces = max(rest.Start, x.minute(1)), rest.Event, 0
		x.book(rest)
	}
}

func (x *mix) override() {
	for range 3 {
		x.homes[x.dice.IntN(len(x.homes))].heater.Override(x.timer(), 0)
	}
}

func (x *mix) limit() {
	limits := season.Limits{Days: []protocol.Minute{x.began, x.began + 2*protocol.Horizon}, Events: 1 + x.dice.Int32N(2)}
	x.change(&shard.Update{Overruled: x.generation, Version: x.state.SettingsVersion + 10, Settings: &shard.Settings{Seasons: []season.Limits{limits}}})
	x.limitedFrom = x.lastID + 1
	x.tell("homes may serve %d events", limits.Events)
}

// In these seeds an amendment needs fewer homes than the event that it replaces.
func TestAHomeThatAnAmendmentLetsGoGetsNoRow(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, seed := range []int{701, 1073, 1101, 1204} {
		x := newMix(t, seed)
		x.play()
		x.pass(mixMinutes - len(x.loads))
		x.checkRolls()
		for _, e := range x.state.Events {
			if rows := x.view(owner.Query{Settlement: e.Event}).Settlement; !e.Cut().Empty() && len(rows) != e.Planned.Len() {
				t.Errorf("seed %d: event %d has booked %d homes, and has %d rows", seed, e.Event, e.Planned.Len(), len(rows))
			}
		}
	}
}

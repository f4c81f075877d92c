package conform

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

var checks = []struct {
	name    string
	handsOn bool
	run     func(*exam) error
}{
	{"connects, subscribes and asks the time", false, (*exam).connects},
	{"decides nothing until it is told the time", false, (*exam).waitsForTime},
	{"adopts a plan and acknowledges it at once", false, (*exam).adopts},
	{"keeps the dispatcher's time", false, (*exam).keepsTime},
	{"reports its temperatures, or its charge", false, (*exam).reportsState},
	{"draws nothing under a cap of zero", false, (*exam).holds},
	{"repeats a note until it is recorded", false, (*exam).repeatsNotes},
	{"ignores an older plan", false, (*exam).ignoresOlder},
	{"ignores an invalid plan", false, (*exam).ignoresInvalid},
	{"declines a late plan and keeps its own", false, (*exam).declinesLate},
	{"ignores a plan below one it declined", false, (*exam).ignoresBelowDeclined},
	{"heats at the comfort floor, whatever the cap", false, (*exam).keepsFloor},
	{"heats at its tank's floor, whatever the cap", false, (*exam).keepsTankFloor},
	{"charges within a low cap, and pauses under a lower one", false, (*exam).slowsCar},
	{"reconnects, still holding", false, (*exam).reconnects},
	{"keeps its plan through a power cut", true, (*exam).survivesReboot},
	{"ends a hold on its own timer, and not early", false, (*exam).endsOnTime},
	{"resumes its own call for heat, if it says so", true, (*exam).resumes},
	{"waits its turn after each power cut, if it says so", true, (*exam).picksUp},
	{"keeps the turns that a power cut began, if it says so", true, (*exam).keepsTurns},
	{"holds a car that comes in a cut, and knows its need", true, (*exam).meetsCar},
	{"keeps a car's deadline through a power cut", true, (*exam).remembersCar},
	{"charges for a deadline, whatever the cap", true, (*exam).keepsDeadline},
	{"makes notes for each episode, if it says so", false, (*exam).notesEpisodes},
	{"obeys and reports an override", true, (*exam).obeysOverride},
	{"keeps an override through a power cut and a newer plan", true, (*exam).keepsOverride},
}

// release returns a plan with no caps. Versions are spaced, so that there are unused ones below each.
func (e *exam) release() *protocol.Plan {
	e.issued += 10
	return &protocol.Plan{Version: e.issued, AdoptBy: e.Now().Minute() + 10}
}

// hold returns a plan that allows nothing from now until a minute, with the lowest floor that any plan may have.
func (e *exam) hold(until protocol.Minute) *protocol.Plan {
	p := e.release()
	p.Caps = protocol.Schedule{{From: e.Now().Minute() - 1}, {From: until, Watts: protocol.Free}}
	p.CutEnd, p.Restart, p.FloorBelow = until, until, max(e.last.Setpoint-protocol.LowestFloor, 0)
	p.Fallback = protocol.Fallback{Wait: 30, Until: 30}
	return p
}

func (e *exam) offer(p *protocol.Plan) { e.Send(&protocol.Downlink{Plan: p}) }

func (e *exam) adopt(p *protocol.Plan) error {
	e.offer(p)
	e.holding = p
	return e.await(atOnce, fmt.Sprintf("with held = %d", p.Version), func(r *protocol.Report) bool { return r.Held == p.Version })
}

func (e *exam) isHolding(r *protocol.Report) bool {
	return r.Held == e.holding.Version && r.Mode == protocol.ModePlan && r.Power <= 0
}

func (e *exam) stillHolding(r *protocol.Report) error {
	if !e.isHolding(r) {
		return fmt.Errorf("it should still hold plan %d, in plan mode and drawing nothing, but reported %s", e.holding.Version, describe(r))
	}
	return nil
}

func (e *exam) keepsHolding() error { return e.watch(e.Now().Add(atOnce), e.stillHolding) }

func asksTime(r *protocol.Report) bool { return r.AskTime != 0 }

func (e *exam) connects() error {
	if !e.AwaitSubscription(e.Now().Add(byHand)) {
		return errors.New("it did not log in and subscribe to its down topic; check the address, authority, id and password")
	}
	err := e.await(reportGap, "with ask_time (start the device after this command)", asksTime)
	e.issued = max(e.last.Held, e.last.Declined)
	return err
}

func (e *exam) waitsForTime() error {
	p := e.release()
	e.offer(p)
	return e.watch(e.Now().Add(atOnce), func(r *protocol.Report) error {
		if max(r.Held, r.Declined) >= p.Version {
			return errors.New("it adopted or declined a plan on its own clock, which may be minutes off")
		}
		return nil
	})
}

func (e *exam) adopts() error {
	e.tellsTime = true
	if err := e.await(reportGap, "with ask_time", asksTime); err != nil {
		return err
	}
	// One whose own clock is far off believes only a second answer.
	if err := e.await(reportGap, "of any kind", func(*protocol.Report) bool { return true }); err != nil {
		return err
	}
	return e.adopt(e.hold(e.Now().Minute() + 30))
}

func (e *exam) keepsTime() error {
	if e.last.At == 0 {
		return errNotApplicable("it leaves out at")
	}
	if off := e.last.At.Sub(e.Now()); max(off, -off) > atOnce {
		return fmt.Errorf("its clock read %v at %v", e.last.At.Time(), e.Now().Time())
	}
	return nil
}

// heats tells a heating device from a battery, which has no setpoint.
func (e *exam) heats() bool { return e.last.Setpoint != 0 || e.last.Indoor != 0 }

func (e *exam) reportsState() error {
	const coldest, warmest = 100, 4000
	if e.kind == 0 && e.last.Car.State != protocol.CarAway {
		e.kind = grid.CarCharger
	}
	switch r := &e.last; {
	case e.kind.Visits():
		return e.reportsCar()
	case e.heats() && (min(r.Indoor, r.Setpoint) < coldest || max(r.Indoor, r.Setpoint) > warmest):
		return fmt.Errorf("indoor is %d and setpoint %d; both must be in hundredths of a degree Celsius", r.Indoor, r.Setpoint)
	case !e.heats() && (r.Stored <= 0 || r.Reserve < 0):
		return errors.New("it gives neither indoor and setpoint, as a heating device must, nor stored, as a battery or a tank must, nor a car, as a charger must")
	}
	return nil
}

// keepsFloor puts the floor just above the room, if that is under its setpoint. Only the mode is checked, since a compressor may be resting.
func (e *exam) keepsFloor() error {
	const margin = 20 // hundredths of a degree
	p := e.hold(e.Now().Minute() + 30)
	if p.FloorBelow = e.last.Setpoint - e.last.Indoor - margin; !e.heats() || p.FloorBelow <= 0 {
		return errNotApplicable("needs a heating device in a room 0.3 °C or more under its setpoint")
	}
	if err := e.adopt(p); err != nil {
		return err
	}
	if err := e.await(2*reportGap, "in floor mode", func(r *protocol.Report) bool { return r.Mode == protocol.ModeFloor }); err != nil {
		return err
	}
	return e.holdsAgain(2 * byHand)
}

func (e *exam) holds() error {
	return e.await(2*reportGap, "in plan mode and drawing nothing", e.isHolding)
}

func hasNote(kind protocol.NoteKind) func(*protocol.Report) bool {
	return func(r *protocol.Report) bool {
		return slices.ContainsFunc(r.Notes, func(n protocol.Note) bool { return n.Kind == kind })
	}
}

func (e *exam) repeatsNotes() error {
	for _, wanted := range []string{"with a Held note", "that repeats the Held note"} {
		if err := e.await(reportGap, wanted, hasNote(protocol.NoteHeld)); err != nil {
			return err
		}
		e.recordNote = true
	}
	return e.await(2*reportGap, "without the recorded notes", func(r *protocol.Report) bool { return len(r.Notes) == 0 })
}

func (e *exam) ignoresOlder() error {
	p := e.release()
	p.Version = e.holding.Version - 1
	e.offer(p)
	return e.keepsHolding()
}

func (e *exam) ignoresInvalid() error {
	p := e.hold(e.Now().Minute() + 30)
	p.Caps = p.Caps[:1] // a hold that never ends
	e.offer(p)
	return e.keepsHolding()
}

func (e *exam) declinesLate() error {
	p := e.release()
	p.AdoptBy = e.Now().Minute() - 1
	e.offer(p)
	err := e.await(atOnce, fmt.Sprintf("with declined = %d", p.Version), func(r *protocol.Report) bool { return r.Declined == p.Version })
	if err != nil {
		return err
	}
	return e.keepsHolding()
}

func (e *exam) ignoresBelowDeclined() error {
	p := e.release()
	p.Version = e.last.Declined - 1
	e.offer(p)
	return e.keepsHolding()
}

func (e *exam) reconnects() error {
	e.Disconnect()
	if !e.AwaitSubscription(e.Now().Add(protocol.OneMinute)) {
		return errors.New("it did not connect and subscribe again within a minute")
	}
	return e.keepsHolding()
}

func (e *exam) survivesReboot() error {
	if err := e.cutPower(); err != nil {
		return err
	}
	if e.last.Power > 0 {
		return fmt.Errorf("it drew %d W on starting", e.last.Power)
	}
	return e.holds()
}

func (e *exam) endsOnTime() error {
	end := e.Now().Add(2*reportGap).Minute() + 1
	if err := e.adopt(e.hold(end)); err != nil {
		return err
	}
	err := e.watch(end.Start(), func(r *protocol.Report) error {
		if e.Now() >= end.Start() {
			return nil
		}
		return e.stillHolding(r)
	})
	if err != nil || e.last.Mode == protocol.ModeNormal {
		return err
	}
	return e.await(2*reportGap, "in normal mode", func(r *protocol.Report) bool { return r.Mode == protocol.ModeNormal })
}

// resumes holds and frees a thermostat that is at rest inside its deadband. One that the hold left calling then heats.
func (e *exam) resumes() error {
	if !e.last.Abilities.Has(protocol.Resumes) {
		return errNotApplicable("it does not declare that ability")
	}
	const longestRest = 10 * protocol.OneMinute // a compressor that draws nothing may only be resting
	atRest := func(r *protocol.Report) bool { return r.Power <= 0 && r.Indoor >= r.Setpoint }
	restless := errNotApplicable("needs a thermostat that stays off, in a room just above its setpoint")
	e.ask("turn the thermostat well down until it stops, then set it just under the room's temperature")
	by := e.Now().Add(byHand)
	if err := e.await(byHand+reportGap, "at all", func(r *protocol.Report) bool { return atRest(r) || e.Now() >= by }); err != nil {
		return err
	}
	err := e.watch(e.Now().Add(longestRest), func(r *protocol.Report) error {
		if !atRest(r) {
			return restless
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := e.endsOnTime(); err != nil {
		return err
	}
	return e.watch(e.Now().Add(2*reportGap), func(r *protocol.Report) error {
		switch {
		case r.Indoor < r.Setpoint:
			return restless
		case r.Power > 0:
			return fmt.Errorf("it was at rest before a hold, and drew %d W after it, with the room no colder than its setpoint", r.Power)
		}
		return nil
	})
}

// then returns a hold with a second episode, which begins and holds from one minute until another.
func then(first *protocol.Plan, from, until protocol.Minute) *protocol.Plan {
	first.Earlier = []protocol.Episode{{CutEnd: first.CutEnd, Restart: first.Restart, End: from}}
	first.CutEnd, first.Restart, first.Caps = until, until, first.Caps.Then(from, 0).Then(until, protocol.Free)
	return first
}

// notesEpisodes holds a device through two episodes with no break, so only the episodes tell it that a second hold has begun.
func (e *exam) notesEpisodes() error {
	if !e.last.Abilities.Has(protocol.Episodes) {
		return errNotApplicable("it does not declare that ability")
	}
	second := e.Now().Add(2*reportGap).Minute() + 1
	if err := e.adopt(then(e.hold(second), second, second+30)); err != nil {
		return err
	}
	return e.await(second.Start().Sub(e.Now())+2*reportGap, "with a Held note for the second episode", func(r *protocol.Report) bool {
		return slices.ContainsFunc(r.Notes, func(n protocol.Note) bool { return n.Kind == protocol.NoteHeld && n.At >= second.Start() })
	})
}

func (e *exam) obeysOverride() error {
	end := e.Now().Add(3*byHand).Minute() + 2 // the next check needs it too
	plan, episodic := e.hold(end), e.last.Abilities.Has(protocol.Episodes)
	if episodic {
		end += protocol.LeastOverride
		plan = then(plan, end, end+1)
	}
	if err := e.adopt(plan); err != nil {
		return err
	}
	e.ask("press the device's override")
	if err := e.await(byHand, "with an Override note", hasNote(protocol.NoteOverride)); err != nil {
		return err
	}
	if episodic && slices.ContainsFunc(e.last.Notes, func(n protocol.Note) bool { return n.Kind == protocol.NoteOverride && n.Until != end }) {
		return fmt.Errorf("its override should end with its episode, in minute %d, but it reported %s", end, describe(&e.last))
	}
	return e.await(reportGap, "in override mode", func(r *protocol.Report) bool { return r.Mode == protocol.ModeOverride })
}

func (e *exam) keepsOverride() error {
	if err := e.cutPower(); err != nil {
		return err
	}
	if err := e.adoptAfterStart(e.hold(e.Now().Minute() + 30)); err != nil {
		return err
	}
	return e.staysIn(protocol.ModeOverride, "still be overridden")
}

// adoptAfterStart first lets the device learn the time.
func (e *exam) adoptAfterStart(p *protocol.Plan) error {
	if err := e.watch(e.Now().Add(reportGap), func(*protocol.Report) error { return nil }); err != nil {
		return err
	}
	return e.adopt(p)
}

// staysIn allows a floor run in any mode that holds.
func (e *exam) staysIn(mode protocol.Mode, should string) error {
	return e.watch(e.Now().Add(reportGap), func(r *protocol.Report) error {
		if r.Mode != mode && (r.Mode != protocol.ModeFloor || mode == protocol.ModeOverride) {
			return fmt.Errorf("it should %s, but reported %s", should, describe(r))
		}
		return nil
	})
}

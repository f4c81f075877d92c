package story

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// describePlan words what a plan does from the minute of its issue. It may repeat earlier minutes, and a restart slot that has passed.
func (t Teller) describePlan(plan *protocol.Plan, issued protocol.Minute) string {
	if plan.End() <= issued && plan.Pickup != nil {
		return "run normally, but take turns after a power cut that begins by " + t.minute(plan.Standby())
	}
	if plan.End() <= issued {
		return "run normally"
	}
	var parts []string
	if boosts := plan.Boost > 0 && plan.BoostUntil > issued; boosts && len(plan.Discharge) > 0 {
		parts = append(parts, "fill up until "+t.minute(plan.BoostUntil))
	} else if boosts {
		parts = append(parts, fmt.Sprintf("preheat by %.1f °C until %s", plan.Boost.C(), t.minute(plan.BoostUntil)))
	}
	if i := max(0, plan.Discharge.Index(issued)); i+1 < len(plan.Discharge) && plan.Discharge[i].Watts == 0 {
		parts = append(parts, "keep its charge until "+t.minute(plan.Discharge[i+1].From))
	}
	if supply := t.describeSupply(plan.Discharge, issued); supply != "" {
		parts = append(parts, supply)
	}
	if ledger.Slotless(plan) {
		return strings.Join(append(parts, t.describeTurns(plan, issued), "run normally from "+t.minute(plan.End())), ", ")
	}
	caps := plan.Caps[max(0, plan.Caps.Index(issued)):]
	from := func(step protocol.Step, begun, ahead string) string {
		if step.From <= issued {
			return begun
		}
		return ahead + " from " + t.minute(step.From)
	}
	held := slices.IndexFunc(caps, func(step protocol.Step) bool { return step.Watts == 0 })
	before, after := caps, protocol.Schedule(nil)
	if held >= 0 {
		before, after = caps[:held], caps[held:]
	}
	if peak := before.Peak(); peak > 0 && max(before[0].From, issued) >= plan.CutEnd {
		parts = append(parts, fmt.Sprintf("%s at up to %.1f kW", from(before[0], "go on recovering", "recover"), peak.KW()))
	} else if peak > 0 {
		parts = append(parts, fmt.Sprintf("%s at up to %.1f kW", from(before[0], "go on running", "run"), peak.KW()))
	}
	if held >= 0 {
		parts = append(parts, from(after[0], "go on holding back", "hold back"))
	}
	if i := slices.IndexFunc(after, func(step protocol.Step) bool { return step.Watts != 0 }); i >= 0 && i < len(after)-1 {
		verb := "recover"
		if after[i].From < plan.CutEnd {
			verb = "take turns"
		}
		turns := from(after[i], "", verb)
		if uncapped := func(step protocol.Step) bool { return step.Watts == protocol.Free }; !slices.ContainsFunc(after[:len(after)-1], uncapped) {
			turns += fmt.Sprintf(" at up to %.1f kW", after.Peak().KW())
		}
		parts = append(parts, turns)
	}
	return strings.Join(append(parts, "run normally from "+t.minute(plan.End())), ", ")
}

// describeTurns words a plan that protects a transformer.
func (t Teller) describeTurns(plan *protocol.Plan, issued protocol.Minute) string {
	var held, longest protocol.Minute
	for i, step := range plan.Caps {
		if step.Watts == 0 {
			minutes := max(0, plan.Caps[i+1].From-max(step.From, issued))
			held, longest = held+minutes, max(longest, minutes)
		}
	}
	turns := fmt.Sprintf("take turns from %s to keep its transformer under its limit", t.minute(max(plan.Start(), issued)))
	if held == 0 {
		return turns
	}
	return fmt.Sprintf("%s, waiting for %s in all and at most %d at a time", turns, schema.Count(int(held), "minute"), longest)
}

// shortPause is the longest break in a battery's supply that is not worth telling.
const shortPause protocol.Minute = 30

// describeSupply words each period in which a battery is still to supply its home.
func (t Teller) describeSupply(discharge protocol.Schedule, issued protocol.Minute) string {
	type period struct {
		from, until protocol.Minute
		peak        protocol.Watts
	}
	var periods []period
	for i, step := range discharge {
		if step.Watts <= 0 || discharge[i+1].From <= issued {
			continue
		}
		if n := len(periods); n == 0 || step.From > periods[n-1].until+shortPause {
			periods = append(periods, period{from: step.From})
		}
		last := &periods[len(periods)-1]
		last.until, last.peak = discharge[i+1].From, max(last.peak, step.Watts)
	}
	var text strings.Builder
	for i, p := range periods {
		if i == 0 {
			text.WriteString("supply the home")
		} else {
			text.WriteString(" and")
		}
		if fmt.Fprintf(&text, " with up to %.1f kW", p.peak.KW()); p.from > issued {
			text.WriteString(" from " + t.minute(p.from))
		}
		text.WriteString(" until " + t.minute(p.until))
	}
	return text.String()
}

// planKey names one plan of one device.
type planKey struct {
	device  string
	version protocol.Version
}

// planOf names the plan that an entry issues, answers or brings into effect. For any other entry it is zero.
func planOf(entry schema.Entry) planKey {
	switch {
	case entry.Plan != nil:
		return planKey{entry.Device, entry.Plan.Version}
	case entry.Kind == schema.EntryAck || entry.Kind == schema.EntryDecline:
		return planKey{entry.Device, entry.Version}
	}
	return planKey{}
}

// replacedPlans finds the plans in the middle of a run: each followed one still in force, and gave way to one that was acknowledged.
// The first is kept, and so are the last, the one that took effect, and the one that first held the device back.
// Protection goes on for days, so each of its plans is kept that did.
func replacedPlans(entries []schema.Entry) map[planKey]bool {
	replaced, engaged := map[planKey]bool{}, map[planKey]bool{}
	runs := map[string][]*protocol.Plan{}
	// Of each device's run: the last acknowledgement, and whether a plan has held it back yet.
	acks, heldBack := map[string]schema.Entry{}, map[string]bool{}
	for _, entry := range entries {
		run := runs[entry.Device]
		switch {
		case entry.Plan != nil:
			if len(run) > 0 && run[len(run)-1].End() <= protocol.InstantOf(entry.At).Minute() {
				run, heldBack[entry.Device] = nil, false
			}
			runs[entry.Device] = append(run, entry.Plan)
		case entry.Kind == schema.EntryAck:
			last := acks[entry.Device]
			acks[entry.Device] = entry
			for i, plan := range run {
				if (!heldBack[entry.Device] || ledger.Slotless(plan)) && plan.Version == last.Version && holdsBack(plan, last.At, entry.At) {
					heldBack[entry.Device], engaged[planOf(last)] = true, true
				}
				replaced[planKey{entry.Device, plan.Version}] = i > 0 && plan.Version < entry.Version
			}
		case entry.Note != nil && entry.Note.Kind == protocol.NoteHeld:
			engaged[planKey{entry.Device, entry.Note.Plan}] = true
		}
	}
	maps.DeleteFunc(replaced, func(plan planKey, _ bool) bool { return engaged[plan] })
	return replaced
}

// holdsBack reports whether a plan allows no draw in some minute between two times.
func holdsBack(plan *protocol.Plan, from, until time.Time) bool {
	for m := protocol.InstantOf(from).Minute(); m < min(protocol.InstantOf(until).Minute(), plan.End()); m++ {
		if plan.Caps.At(m) == 0 {
			return true
		}
	}
	return false
}

// Summary says whether a device is held at a moment, why, and when that ends, by the plan that it has acknowledged, and what has yet to reach it.
func (t Teller) Summary(d schema.DeviceState, now time.Time) string {
	t.told = now
	name := t.device(d.ID)
	name = strings.ToUpper(name[:1]) + name[1:]
	if d.PlanUnknown {
		return name + " has not said which plan it holds since the restore."
	}
	sentences := slices.Concat([]string{name + t.describeCourse(d)}, t.describeCar(d.Car), t.describeEvents(d), t.describeReasons(d, now))
	if d.SetAside != "" {
		sentences = append(sentences, "It is set aside.", d.SetAside)
	}
	switch {
	case d.Silent && d.LastReport.IsZero():
		sentences = append(sentences, "It has not been heard from.")
	case d.Silent:
		sentences = append(sentences, fmt.Sprintf("It was last heard at %s.", t.clock(d.LastReport)))
	}
	minute := protocol.InstantOf(now).Minute()
	if n := len(d.Plans); n > 0 && d.Plans[n-1].Version > d.Held && (d.Plans[n-1].End() > minute || d.Course != schema.Course{}) {
		newest := &d.Plans[n-1]
		sentences = append(sentences, fmt.Sprintf("It has not acknowledged plan %s, which may not have reached it: %s.", version(newest.Version), t.describePlan(newest, minute)))
	}
	return strings.Join(sentences, " ")
}

func (t Teller) describeCourse(d schema.DeviceState) string {
	c := d.Course
	words := cmp.Or(kinds[d.Kind], heater(""))
	held := words.held
	var text string
	switch {
	case d.Mode == protocol.ModeFallback && len(d.Plans) > 0 && d.Plans[0].Pickup != nil:
		return " has lost its power or its clock, and takes turns that count from then."
	case d.Mode == protocol.ModeFallback:
		return " has lost its clock, and follows its fallback cycle rather than any times."
	case c == schema.Course{} && d.Mode == protocol.ModeOverride:
		return " is overridden by its resident, and runs normally."
	case c == schema.Course{} && d.LastReport.IsZero():
		return " is under no plan. What it is doing is not known."
	case c == schema.Course{}:
		return " is under no plan, and runs normally."
	case !c.OverriddenUntil.IsZero():
		text = fmt.Sprintf(" is overridden by its resident until %s.", t.clock(c.OverriddenUntil))
	case c.Held && d.Mode == protocol.ModeFloor:
		text = " is " + held + " now, but " + words.runsAnyway + "."
	case c.Held:
		text = " is " + held + " now."
	default:
		text = " is not " + held + " now."
	}
	if !c.NextHold.IsZero() {
		text += fmt.Sprintf(" It is %s from %s.", held, t.clock(c.NextHold))
	}
	if !c.NextTurn.IsZero() {
		text += fmt.Sprintf(" Its next turn is from %s to %s.", t.clock(c.NextTurn), t.clock(c.TurnUntil))
	}
	return text + fmt.Sprintf(" It runs normally from %s.", t.clock(c.FreeFrom))
}

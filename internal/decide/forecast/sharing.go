package forecast

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The indoor units of a multi-split heat pump have one outdoor unit, and so one meter. Each may report all of it,
// or one all and the rest nothing. It is counted once, and shared out by what each unit's plan and room say.

const (
	// alikeChanges of power together, with no plan and never apart, are no chance.
	alikeChanges = 5
	// apartMinutes is longer than two reports of one meter can differ for.
	apartMinutes = 4
	// otherRoom is more, than one thermostat's reading differs between two units' reports.
	otherRoom protocol.CentiC = 25
	// otherRoomMinutes is longer than one unit's reports can trail another's, when a coarse reading takes a step.
	otherRoomMinutes = 10
	// mostHeads is the most indoor units that one outdoor unit serves.
	mostHeads = 8
)

// sharing is the evidence that a heat pump has the same meter as an earlier one in its home.
type sharing struct {
	with   string     `wire:"1"`
	alike  uint8      `wire:"2"`
	mute   int8       `wire:"3"` // 1 if it has been found to report no draw
	second secondDraw `wire:"4,since6"`
	// proven says that the two cannot be units on one thermostat: they have read different rooms, or one's watts were not its own.
	proven bool `wire:"720,since7"`
	// lasted says that the proof outlasted any delay. Below level 8, one step of a coarse reading could pass for it.
	lasted bool `wire:"8750,since8"`

	level                float32         `wire:"-"` // at which they last agreed
	switched             float32         `wire:"-"` // the watts by which they then changed
	switchedAt           protocol.Minute `wire:"-"`
	apartFor, echoedFor  protocol.Minute `wire:"-"`
	warmerFor, coolerFor protocol.Minute `wire:"-"`
}

// findSplits lists the heat pumps of each home that has several.
func (t *transformer) findSplits(devices []device) {
	t.splits = nil
	for _, slot := range t.slots {
		d := &devices[slot]
		if d.sameMeter = 0; d.first || d.nameplate.Kind != grid.HeatPump || slices.ContainsFunc(t.splits, func(s []grid.Slot) bool { return devices[s[0]].home == d.home }) {
			continue
		}
		split := slices.DeleteFunc(slices.Clone(t.slots), func(s grid.Slot) bool { return devices[s].home != d.home || devices[s].nameplate.Kind != grid.HeatPump })
		t.splits = slices.AppendSeq(t.splits, slices.Chunk(slices.Clone(split), mostHeads))
	}
	for _, slot := range t.slots {
		if d := &devices[slot]; d.standIn.why == intake.DeviceSharedMeter && !slices.ContainsFunc(t.splits, func(s []grid.Slot) bool { return slices.Contains(s, slot) }) {
			d.believe()
		}
	}
}

// hasSibling reports whether its home has several heat pumps.
func (d *device) hasSibling() bool {
	devices := d.transformer.section.models.devices
	return slices.ContainsFunc(d.transformer.splits, func(s []grid.Slot) bool { return len(s) > 1 && devices[s[0]].home == d.home })
}

// suspected reports whether a heat pump has lately reported the same as an earlier one, and has not been shown to draw that as well.
func (s *sharing) suspected() bool { return s.with != "" && !s.second.shown() }

// mayBeEchoed reports whether another heat pump is suspected of reporting its meter.
func (d *device) mayBeEchoed() bool {
	for _, split := range d.transformer.splits {
		for _, slot := range split {
			if s := &d.transformer.section.models.devices[slot].sharing; s.with == d.id && s.suspected() {
				return true
			}
		}
	}
	return false
}

// shareMeters finds which of a home's heat pumps have one meter, and gives each its part.
func (m *Models) shareMeters(split []grid.Slot, now protocol.Instant, held Held) {
	var units [mostHeads]*device
	var plans [mostHeads]*protocol.Plan
	var meter, heads [mostHeads]int // the first unit with the same meter, and how many have that one's
	var echoes [mostHeads]uint8
	var twinned [mostHeads]bool
	// A unit that reports nothing can only follow another.
	slices.SortStableFunc(split, func(a, b grid.Slot) int { return int(m.devices[a].sharing.mute - m.devices[b].sharing.mute) })
	for i, slot := range split {
		units[i], plans[i], meter[i] = &m.devices[slot], held(slot), i
		if j := units[i].watchSharing(now, units[:i], plans[:i+1]); j >= 0 {
			meter[i] = meter[j]
			s := &units[i].sharing
			twinned[meter[i]] = twinned[meter[i]] || s.mute == 0 && !s.proven && !s.second.refuted()
		}
		if heads[meter[i]]++; units[i].sharing.mute == 0 {
			echoes[meter[i]]++
		}
	}
	var weights, sums [mostHeads]float32
	for i, d := range units[:len(split)] {
		d.sameMeter, d.twinned = echoes[meter[i]], twinned[meter[i]]
		switch n, was := heads[meter[i]], d.standIn.why == intake.DeviceSharedMeter; {
		case n > 1:
			if !was && d.sharing.mute == 0 {
				d.upkeep.heat /= float32(n)
			}
			d.infer(intake.DeviceSharedMeter, now.Minute())
			d.standIn.heads = uint8(n)
			// What none of them seems to draw goes to those that may.
			weights[i] = d.supposeDraw(plans[i]) + d.mayDraw(plans[i])/100 + 1e-3
			sums[meter[i]] += weights[i]
		case was:
			d.upkeep.heat *= float32(max(d.standIn.heads, 1))
			d.believe()
		}
	}
	for i, d := range units[:len(split)] {
		if heads[meter[i]] < 2 || d.At == d.sweptAt {
			continue
		}
		source, share := &d.energy, weights[i]/sums[meter[i]]
		if d.sharing.mute > 0 {
			source = &units[meter[i]].energy
		}
		rise := max(source.Drawn.Total-d.standIn.counted, 0)
		if d.standIn.counted == 0 {
			rise = 0
		}
		d.standIn.counted = source.Drawn.Total
		if s, power := &d.standIn, float32(source.Power); !d.off(power) {
			s.lowest, s.highest = min(cmp.Or(s.lowest, power), power), max(s.highest, power)
		}
		d.standFor(share*float32(source.Power), share*float32(rise))
	}
}

// provenShare returns the part of its normal draw that counts as a baseline. Until a room on a shared meter has been learned,
// that draw is a guess from its nameplate, which may be the whole outdoor unit's. So it counts as far as the meter has borne the nameplates out.
func (d *device) provenShare() float32 {
	const ownStep = 0.75 // of its nameplate; a meter that never runs below that shows it to be one unit's
	s := &d.standIn
	if s.why != intake.DeviceSharedMeter || s.heads < 2 || s.lowest > ownStep*d.plant.Rated || d.upkeep.hours >= 2*hoursPerDay {
		return 1
	}
	evidence, typical := d.allEvidence(), d.transformer.zone.typical[d.class()]
	guessed, _, _, _ := evidence.Solve(typical)
	typical.Loss *= min(max(s.highest/d.plant.Rated, 1)/float32(s.heads), 1)
	if proven, _, _, _ := evidence.Solve(typical); proven.Loss < guessed.Loss {
		return proven.Loss / guessed.Loss
	}
	return 1
}

// watchSharing returns the earlier unit whose meter a heat pump has, or -1. The last of the plans is its own.
func (d *device) watchSharing(now protocol.Instant, earlier []*device, plans []*protocol.Plan) int {
	s, power := &d.sharing, float32(d.energy.Power)
	mute := (s.mute > 0 || d.standIn.why == intake.DeviceNoMeter) && d.off(power)
	agrees := func(other *device) bool {
		theirs := float32(other.energy.Power)
		return max(power-theirs, theirs-power) <= sameLevel*power || d.off(power) && d.off(theirs)
	}
	j := slices.IndexFunc(earlier, func(other *device) bool { return other.id == s.with })
	if j < 0 {
		*s = sharing{level: power}
		if mute {
			j, s.alike, s.mute = slices.IndexFunc(earlier, (*device).drawsForMore), alikeChanges, 1
		} else if !d.off(power) {
			j = slices.IndexFunc(earlier, agrees)
		}
		if j < 0 {
			return -1
		}
		s.with = earlier[j].id
	}
	if other := earlier[j]; !mute && !d.silent(now) && !other.silent(now) {
		same := agrees(other)
		if max(count(&s.warmerFor, d.indoor-other.indoor > otherRoom), count(&s.coolerFor, other.indoor-d.indoor > otherRoom)) >= otherRoomMinutes {
			s.proven, s.lasted = true, true
		}
		s.proven = s.proven && (s.lasted || !d.thermometer.Coarse())
		s.weighSwitch(&d.transformer.unreported, now.Minute()-1)
		if same && max(power-s.level, s.level-power) > max(power, s.level)/4 && !d.off(max(power, s.level)) {
			// Two units on one thermostat switch together too. They give one room's reading, and may each give just their nameplate.
			twinned := d.indoor == other.indoor && max(power, s.level) == d.nameplate.Rated
			s.switched, s.switchedAt = power-s.level, now.Minute()
			if s.level = power; !twinned && d.undisturbed(now) && d.ownSwitch(now) {
				s.alike = min(s.alike+1, alikeChanges)
			}
		}
		oneHeld := (d.mayDraw(plans[len(earlier)]) == 0) != (other.mayDraw(plans[j]) == 0)
		oneWarmed := d.lateness.heatsElsewhere() && other.seenWarming() || other.lateness.heatsElsewhere() && d.seenWarming()
		if count(&s.echoedFor, same && !d.off(power) && ((oneHeld || oneWarmed) && d.energy.Counted() || power > overstated*d.nameplate.Most())) >= apartMinutes {
			s.alike, s.second, s.proven, s.lasted = alikeChanges, secondDraw{}, true, true
		}
		if count(&s.apartFor, !same) >= apartMinutes {
			if s.alike = 0; !s.second.shown() {
				*s = sharing{}
			}
		}
		if s.second.shown() && s.echoedFor < apartMinutes {
			s.alike = 0
		}
	}
	if s.alike < alikeChanges {
		return -1
	}
	return j
}

// drawsForMore reports whether a heat pump's watts are more than its own room accounts for.
func (d *device) drawsForMore() bool {
	return d.conduct.besideAt != 0 || d.conduct.defiedAt != 0 || d.lateness.heatsElsewhere() || d.unit.most > overstated*d.nameplate.Rated
}

// splitShared gives heat pumps of one home whose histories are the same an equal part each.
func (p *past) splitShared(devices []device) {
	slots := p.transformer.slots
	if len(p.transformer.splits) == 0 {
		return
	}
	rest := p.unreportedHours()
	p.twinned = map[grid.Slot]sharing{}
	for _, split := range p.transformer.splits {
		for left := slices.Clone(split); len(left) > 1; {
			first, alike := p.power[slices.Index(slots, left[0])], []grid.Slot{left[0]}
			left = slices.DeleteFunc(left[1:], func(slot grid.Slot) bool {
				same := first.repeatedBy(p.power[slices.Index(slots, slot)], devices[slot].nameplate.Rated)
				if second := p.power[slices.Index(slots, slot)].against(rest); same && second.shown() {
					p.twinned[slot], same = sharing{with: devices[alike[0]].id, second: second}, false
				}
				if same {
					alike = append(alike, slot)
				}
				return same
			})
			if len(alike) == 1 {
				continue
			}
			p.shared = append(p.shared, alike)
			for _, slot := range alike {
				power := p.power[slices.Index(slots, slot)]
				for hour := range power.hours {
					power.value[hour] /= float32(len(alike))
				}
			}
		}
	}
}

// repeatedBy reports whether another series has the same values, through changes that are large for a unit of some rating.
func (s series) repeatedBy(other series, rated float32) bool {
	var changes int
	var level float32
	for hour := range s.hours {
		theirs, known := other.at(hour)
		if mine := s.value[hour]; known && max(mine-theirs, theirs-mine) > sameLevel*mine+importedWatts {
			return false
		} else if known && max(mine-level, level-mine) > idleShare*rated {
			changes, level = changes+1, mine
		}
	}
	return changes > 2*alikeChanges
}

// teachSharing tells the devices what splitShared found, until their reports say otherwise.
func (p *past) teachSharing(devices []device, now protocol.Minute) {
	for slot, found := range p.twinned {
		devices[slot].sharing = found
	}
	for _, alike := range p.shared {
		for i, slot := range alike {
			if devices[slot].infer(intake.DeviceSharedMeter, now); i > 0 {
				devices[slot].sharing = sharing{with: devices[alike[0]].id, alike: alikeChanges}
			}
		}
	}
}

package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// A forecast is a list of quarter-hour blocks. It begins with the block that
// holds the present, and so takes one more than a day's worth to reach 24 hours ahead.
const (
	BlockMinutes protocol.Minute = 15
	BlockCount                   = int(protocol.Horizon/BlockMinutes) + 1
	// PassedBlocks is how many past blocks are remembered: a day, since the recovery of a second cut is still bounded by the peak of the first.
	PassedBlocks = 96
)

// Blocks holds the mean power in each block from an Outlook's Start.
type Blocks [BlockCount]protocol.Watts

// blockIndex returns the block that holds minute m, or the nearest one.
func blockIndex(start, m protocol.Minute) int {
	return min(max(int((m-start)/BlockMinutes), 0), BlockCount-1)
}

// Outlook is what one section is expected to do in the next 24 hours. It is a
// copy: later learning does not change it, and any goroutine may read it.
type Outlook struct {
	Start        protocol.Minute // of the first block; a multiple of BlockMinutes
	Transformers []Transformer   // in order of enrolment
	// Other is the sum of the transformers' Other, without those batteries that charge.
	Other Blocks
	// Load is the section's whole load had no event been called.
	Load Blocks
	// Unproven is the part of Load that rests on thermostats coming back from a power cut at rest, where they have not shown that.
	Unproven Blocks
	// Passed is the proven no-event load in the blocks before Start, newest first. It is zero where unknown.
	Passed [PassedBlocks]protocol.Watts
	// OverrideRate is the share of homes expected to override in each hour of a cut, and OverrideError its standard deviation.
	OverrideRate, OverrideError float64
	// Bursts is the share of a home's load that comes in bursts above its mean. A battery that is limited to the mean misses it.
	Bursts float32
	// Unsure is the share of the heaters' forecast draw in each block that may not be there to cut, if a warmer forecast is right.
	Unsure [BlockCount]float32
	// Spread is one standard deviation of the share by which the weather may yet move that draw. It grows with the forecast's range.
	Spread [BlockCount]float32
	// Unknown and Unseen are one standard deviation of the share by which all the houses together draw, and store, more or less than is supposed.
	Unknown, Unseen float32
	// Misfit is one standard deviation of the share by which the heaters may miss their models in each block, going by how they lately have.
	Misfit [BlockCount]float32
	// Tested is the part of an hour for which that has been measured.
	Tested float32
	// Misread is one standard deviation of the share by which they may misstate their watts, going by the meters.
	Misread float32
	// Unkept is how far protection has lately let the section's load stand above its limit.
	Unkept protocol.Watts
	// Sunny means that its homes plainly feel the sun by day.
	Sunny bool
	// Colder is how much colder than its weather forecast the homes show it to be.
	Colder protocol.CentiC
	// IfColder is the section's ColderSurvey, if whoever made this outlook has added that.
	IfColder *Outlook
}

// Block returns the index of the block that holds minute m, or the nearest one.
func (o *Outlook) Block(m protocol.Minute) int { return blockIndex(o.Start, m) }

// Peak returns the highest proven no-event load in the blocks that hold the minutes from
// one through another, past or future. It is the default ceiling on recovery.
func (o *Outlook) Peak(from, through protocol.Minute) (peak protocol.Watts) {
	for age, load := range o.Passed {
		if end := o.Start - protocol.Minute(age)*BlockMinutes; end > from && end-BlockMinutes <= through {
			peak = max(peak, load)
		}
	}
	for block := o.Block(from); through >= o.Start && block <= o.Block(through); block++ {
		peak = max(peak, o.Load[block]-o.Unproven[block])
	}
	return peak
}

// MeterState says how far a transformer's meter can be trusted.
type MeterState uint8

// The states of a meter.
const (
	MeterMissing MeterState = iota // it has never been read
	MeterLive
	MeterStale       // its readings have stopped
	MeterFrozen      // it keeps repeating one value
	MeterDark        // it reads nothing and the devices are silent: a power cut
	MeterUnconfirmed // its level is odd, and the devices have yet to bear it out
	MeterFaulty      // the intake doubts what it reads
)

func (s MeterState) String() string {
	return [...]string{"missing", "live", "stale", "frozen", "dark", "unconfirmed", "faulty"}[s]
}

// Transformer is the outlook for one transformer.
type Transformer struct {
	ID    string
	Limit protocol.Watts
	Meter MeterState
	// Unkept is as in Outlook, under its own limit.
	Unkept protocol.Watts
	// Other is the expected load of everything but the enrolled devices, and of batteries that charge for their owners.
	Other Blocks
	// Heating is the part of Other that goes with the weather, as that is now.
	Heating protocol.Watts
	// Error is one standard deviation of Other.
	Error Blocks
	// Hidden is load that a meter may be hiding, on signs too weak to doubt it. The reserve must be at least that.
	Hidden Blocks
	// Allowance is headroom to hold back while its meter or its weather is doubted. It is no part of the expected load.
	Allowance Blocks
	// Unproven is as in Outlook, for its own heaters.
	Unproven Blocks
	// Metered is the meter's last usable reading, for the interval that ended at MeteredAt.
	Metered   protocol.Watts
	MeteredAt protocol.Instant
	// Lately is the mean of a live meter's readings in the BlockMinutes until then, or zero if some are missing.
	Lately     protocol.Watts
	Heaters    []Heater
	Batteries  []Battery
	Appliances []Appliance
}

func celsius(t protocol.CentiC) float32 { return float32(t) / 100 }

// climate is one zone's air in each block of an Outlook.
type climate struct {
	start   protocol.Minute
	air     [BlockCount]thermal.Air
	outdoor [BlockCount]float32
	// coldest is the block in which houses need most heat.
	coldest int
	// trailing is the share by which thermostats draw more than is normal, for the few hours that they take to follow a past change.
	trailing [16]float32
}

func (c *climate) at(m protocol.Minute) thermal.Air { return c.air[blockIndex(c.start, m)] }

// Outlook forecasts a feeder's section. An unknown feeder has no transformers.
func (m *Models) Outlook(feeder string, now protocol.Instant) *Outlook {
	return m.LaterOutlook(feeder, now, now)
}

// LaterOutlook is the Outlook that would be made at a later time, if nothing were heard until then.
func (m *Models) LaterOutlook(feeder string, now, later protocol.Instant) *Outlook {
	o := m.outlookOfParts(feeder, now, later)
	m.sumLoad(o, now.Minute())
	if s := m.section(feeder); s != nil {
		s.doubtHeating(o)
		s.spreadHeating(o, now.Minute())
		o.Unseen = s.unseen()
		s.weighMisfit(o, now.Minute())
	}
	return o
}

// Survey is an Outlook that leaves out Load, which takes half of the time.
func (m *Models) Survey(feeder string, now protocol.Instant) *Outlook {
	o := m.outlookOfParts(feeder, now, now)
	o.Load = Blocks{}
	return o
}

// outlookOfParts forecasts each transformer and device. So far, Load has only the batteries and appliances.
func (m *Models) outlookOfParts(feeder string, now, later protocol.Instant) *Outlook {
	o := &Outlook{Start: later.Minute() - later.Minute()%BlockMinutes}
	s := m.section(feeder)
	if s == nil {
		return o
	}
	s.prepare(now)
	o.Unkept = protocol.Watts(s.protected.unkept())
	o.OverrideRate, o.OverrideError = s.overrideRate()
	const fewestReadings = 3 // of each battery; the first, before panels have been noticed, may be all that there are
	o.Bursts = s.bursts.value / max(s.covered.value, 1e-3) * min(s.bursts.count/float32(fewestReadings*s.batteries+1), 1)
	for age := range o.Passed {
		o.Passed[age], _ = s.passed.at(o.Start - protocol.Minute(age+1)*BlockMinutes)
	}
	o.Transformers = make([]Transformer, len(s.transformers))
	climates := make([]climate, len(s.zones))
	for i, z := range s.zones {
		climates[i] = z.climate(now.Minute(), o.Start)
		climates[i].suppose(z, m.supposed)
		m.chill(&climates[i], z)
		s.foreseeTrailing(z, &climates[i], now.Minute())
		o.Sunny = o.Sunny || z.sun.plain() > 0
		o.Colder += protocol.CentiC(100 * z.feltColder() / float32(len(s.zones)))
	}
	for i, t := range s.transformers {
		view := &o.Transformers[i]
		t.forecast(view, later, &climates[t.zone.index])
		view.Unkept = protocol.Watts(t.protected.unkept())
		t.addOverstated(view, &climates[t.zone.index])
		t.allowForDoubted(view)
		t.allowForLowMeter(view, now.Minute())
		t.holdBackSunshine(view, o.Start)
		t.allowForTimedLoads(view, o.Start)
		for block, other := range view.Other {
			o.Other[block] += other
		}
	}
	heaters, size, running := make([]Heater, 0, s.deviceCount()), max(s.size(), 1), m.runningShare(s)
	for i, t := range s.transformers {
		view, climate, first := &o.Transformers[i], &climates[t.zone.index], len(heaters)
		for _, slot := range t.slots {
			if d := &m.devices[slot]; d.appliance != nil {
				view.Appliances = append(view.Appliances, d.describeAppliance(slot, o, now.Minute(), later.Minute()))
			} else if !d.plant.Kind.Supplies() {
				heaters = append(heaters, d.heater(slot, t.zone, climate, later.Minute()))
				d.assumeRunning(&heaters[len(heaters)-1], running)
			}
		}
		view.Heaters = heaters[first:len(heaters):len(heaters)]
		for _, slot := range t.slots {
			if d := &m.devices[slot]; d.plant.Kind.Supplies() {
				view.Batteries = append(view.Batteries, d.battery(slot, o, view, size))
			}
		}
	}
	m.findUnproven(o, later.Minute())
	if later == now && m.supposed == nil {
		m.startFromMirrors(heaters, now)
	}
	return o
}

func (m *Models) sumLoad(o *Outlook, now protocol.Minute) {
	var heating [BlockCount]float32
	for i := range o.Transformers {
		heaters := o.Transformers[i].Heaters
		for j := range heaters {
			d := &m.devices[heaters[j].Slot]
			if !d.conduct.leftAlone() {
				d.addNoEventLoad(&heating, &heaters[j], d.transformer.zone.deadband(), now)
			}
		}
	}
	for block := range o.Load {
		o.Load[block] += o.Other[block] + protocol.Watts(heating[block])
	}
}

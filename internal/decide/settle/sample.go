package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// sample is the homes of one section from which an event's holdout was drawn, as they were before any plan acted.
type sample struct {
	seed uint64 `wire:"1"`
	// whole says that transformers were drawn, and not homes.
	whole bool `wire:"2"`
	// frozenAt is when its covariates are from. Each home's cycle begins at from.
	frozenAt protocol.Minute `wire:"3"`
	from     protocol.Minute `wire:"4"`
	// until, unless zero, is when a later event could begin to use some of its holdout.
	until  protocol.Minute `wire:"5"`
	strata []string        `wire:"6"`
	// homes is in order of id.
	homes []sampled `wire:"7"`
}

// sampled is one home of a sample. Its covariates are those of holdout.Covariates, in watts and hundredths of a degree.
type sampled struct {
	home    string `wire:"1"`
	stratum int    `wire:"2"`
	// place counts from 1 through the homes that were left out, and is zero for the rest.
	place int `wire:"3"`
	// used says that another event may use it after all, and dropped that the holdout no longer speaks for it.
	used    bool    `wire:"4"`
	dropped bool    `wire:"5"`
	mean    float32 `wire:"6,whole"`
	power   float32 `wire:"7,whole"`
	cold    float32 `wire:"8,whole"`
	later   float32 `wire:"9,whole"`
	// cycle is by the quarter hour. Mean stands in for any other.
	cycle []int32 `wire:"10"`
}

func (s *sample) find(home string) *sampled {
	if s == nil {
		return nil
	}
	if i, found := slices.BinarySearchFunc(s.homes, home, func(h sampled, home string) int { return cmp.Compare(h.home, home) }); found {
		return &s.homes[i]
	}
	return nil
}

// cycleAt returns a home's for the quarter hour that begins in a minute.
func (s *sample) cycleAt(h *sampled, m protocol.Minute) float32 {
	if middle := m + Quarter/2 - s.from; middle >= 0 && int(middle/Quarter) < len(h.cycle) {
		return float32(h.cycle[middle/Quarter])
	}
	return h.mean
}

// Freezing is a sample that is being made. Add all its homes, and then their devices.
type Freezing struct {
	sample
	cut    commitment.Span
	sorted bool
}

// NewFreezing begins the sample for a cut.
func NewFreezing(seed uint64, cut commitment.Span, whole bool) *Freezing {
	return &Freezing{sample: sample{seed: seed, whole: whole, from: cut.From}, cut: cut}
}

// AddHome adds a home that could have been left out.
func (f *Freezing) AddHome(home, stratum string, leftOut bool) {
	h := sampled{home: home, stratum: slices.Index(f.strata, stratum)}
	if h.stratum < 0 {
		h.stratum, f.strata = len(f.strata), append(f.strata, stratum)
	}
	if leftOut {
		h.place = 1
	}
	f.homes = append(f.homes, h)
}

func (f *Freezing) sort() {
	if f.sorted {
		return
	}
	slices.SortFunc(f.homes, func(a, b sampled) int { return cmp.Compare(a.home, b.home) })
	places := 0
	for i := range f.homes {
		if f.homes[i].place > 0 {
			places++
			f.homes[i].place = places
		}
	}
	f.sorted = true
}

// AddDevice adds what is foreseen of a device to its home. If plans have acted, only its mean draw is taken.
func (f *Freezing) AddDevice(home string, device *forecast.Foresight, acted bool) {
	const beyond = 60 // minutes for which the cut may yet be extended
	f.sort()
	h := f.find(home)
	if h == nil {
		return
	}
	meanOver := func(from, until protocol.Minute) (sum float32) {
		for m := from; m < until; m += Quarter {
			sum += device.Mean[device.Block(m+Quarter/2)]
		}
		return sum / float32((until-from+Quarter-1)/Quarter)
	}
	h.mean, h.later = h.mean+meanOver(f.cut.From, f.cut.Until), h.later+meanOver(f.cut.Until, f.cut.Until+Recovery)
	cycle := &device.Mean
	if !acted {
		cycle, h.power, h.cold = &device.Cycle, h.power+device.Power, h.cold+100*device.Cold
	}
	if h.cycle == nil {
		h.cycle = make([]int32, (f.cut.Until+beyond-f.from)/Quarter)
	}
	for q := range h.cycle {
		h.cycle[q] += int32(cycle[device.Block(f.from+protocol.Minute(q)*Quarter+Quarter/2)])
	}
}

func (b *Book) account(id protocol.EventID, feeder string) *account {
	if s := b.sheet(feeder); s != nil {
		return s.account(id)
	}
	return nil
}

// AwaitsSample reports whether a section measures an event, and has no sample for it.
func (b *Book) AwaitsSample(id protocol.EventID, feeder string) bool {
	a := b.account(id, feeder)
	return a != nil && !a.final && a.sample == nil
}

// SetSample gives a section that awaits one its sample.
func (b *Book) SetSample(id protocol.EventID, feeder string, f *Freezing) {
	f.sort()
	a := b.account(id, feeder)
	for i := range f.homes {
		h := &f.homes[i] // as a save would have them
		// One that has come since the draw had no chance of being left out here.
		h.dropped = h.dropped || a.drawn != nil && a.drawn.find(h.home) == nil
		h.mean, h.power, h.cold, h.later = float32(int(h.mean)), float32(int(h.power)), float32(int(h.cold)), float32(int(h.later))
	}
	if a.sample = &f.sample; f.frozenAt == 0 {
		f.frozenAt = b.sheet(feeder).through
	}
	// Minutes of the cut that have been booked already are in no holdout's quarter hours, and are spread over them.
	a.compared = compared{}
}

// InheritSample is SetSample with the covariates of an earlier event, whose plans have acted. It reports false if that has none.
func (b *Book) InheritSample(id, earlier protocol.EventID, feeder string, f *Freezing) bool {
	from := b.account(earlier, feeder)
	if from == nil || from.sample == nil {
		return false
	}
	f.sort()
	f.frozenAt = from.sample.frozenAt
	for i := range f.homes {
		h, was := &f.homes[i], from.sample.find(f.homes[i].home)
		if h.dropped = was == nil || was.dropped; h.dropped {
			continue
		}
		h.mean, h.power, h.cold, h.later = was.mean, was.power, was.cold, was.later
		for m := f.from; m < min(f.cut.Until, from.sample.from+Quarter*protocol.Minute(len(was.cycle))); m += Quarter {
			h.cycle = append(h.cycle, int32(from.sample.cycleAt(was, m)))
		}
	}
	b.SetSample(id, feeder, f)
	return true
}

// DropFromSample says that another order bears on some homes. If that has a holdout, those that are not in it
// can no longer be this one's. If leavesOut is nil it has none, and the model measures them all.
func (b *Book) DropFromSample(id protocol.EventID, feeder string, homes []string, leavesOut func(home string) bool) {
	a := b.account(id, feeder)
	for i := 0; a != nil && !a.final && i < len(homes); i++ {
		switch h := a.sample.find(homes[i]); {
		case h == nil:
		case leavesOut == nil:
			h.dropped = true
		case h.place > 0 && !leavesOut(h.home):
			h.used = true
		}
	}
}

// EndSample says that the holdout shows the baseline no longer. The model measures the rest of the recovery.
func (b *Book) EndSample(id protocol.EventID, feeder string) {
	if a := b.account(id, feeder); a != nil && !a.final && a.sample != nil && a.sample.until == 0 {
		a.sample.until = max(b.sheet(feeder).through, a.End)
	}
}

// noteDepartures ends a sample in its recovery, once one of its holdout or more than a few of the rest have left the section.
// What they go on to draw would be missing from one side of the comparison.
func (b *Book) noteDepartures(s *sheet, a *account) {
	const few = 0.002
	if a.final || a.sample == nil || a.sample.until != 0 || s.through <= a.End {
		return
	}
	var gone float64
	for _, e := range s.entries {
		if e.left < a.End.Start() || !e.first || slices.ContainsFunc(s.staysOf(e.home), func(e *entry) bool { return e.left == 0 }) {
			continue
		}
		if h := a.sample.find(e.home); h != nil && !h.dropped {
			if gone++; h.place > 0 || gone > few*float64(len(a.sample.homes)) {
				b.EndSample(a.ID, s.feeder)
				return
			}
		}
	}
}

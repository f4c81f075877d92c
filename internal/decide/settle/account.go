package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// account is one event's totals in one section.
type account struct {
	Event        `wire:"1"`
	final        bool                          `wire:"2"`
	minutes      []totals                      `wire:"3,columns"` // from Start
	transformers []*transformerTotals          `wire:"4"`
	load         float32                       `wire:"5"` // the normal draw of its devices, when it was last booked
	byName       map[string]*transformerTotals `wire:"-"`
	// credited says that it was final before homes' luck was pooled: each device that served has its figure as measured.
	credited bool `wire:"160"`
	// pooled says that it was concluded with share, which is what its homes keep of their figures, and with their feeders.
	// One that is final without it is credited section by section, as it was then.
	pooled bool    `wire:"200"`
	share  float64 `wire:"201"`
	refed  []refed `wire:"202"`
	// missed is for how long after its end no owner listened.
	missed protocol.Minute `wire:"203"`
	// byCut says that it was concluded with its homes where they were in the cut, and not where they went afterwards.
	byCut bool `wire:"841,since5"`
	// doubt is what its devices' errors have in common, as of the cut. It is zero in the accounts of earlier releases.
	doubt doubt `wire:"840,since5"`
	// confirmed is how far all of its devices had reported, when it was last booked.
	confirmed   protocol.Minute `wire:"-"`
	silence     *silence        `wire:"-"`
	uncommitted bool            `wire:"-"`
	offered     offered         `wire:"-"`
	gas         bool            `wire:"-"` // some of its relays have been found to burn it
	bystanders  bystanders      `wire:"1460,since6"`
	// weighed has the checksums of the saves from before leaps that it follows on from, or has been weighed against.
	weighed []uint32 `wire:"740,since7"`
	// leapt says that the time has leapt forward past its start. If the clocks were wrong, that gap looks like a great reduction.
	leapt  bool   `wire:"741,since7"`
	timing timing `wire:"742,since7"`
	// evidenced says that it was concluded with what each row rests on.
	evidenced bool `wire:"3400,since7"`
	// meters is in order of home.
	meters []*houseMeter `wire:"3401,since7"`
	// sample is nil unless the section has a part in the event's holdout.
	sample   *sample  `wire:"3300,since7"`
	compared compared `wire:"3301,since7"`
	// byStrata says that it was concluded by the rules of level 8, and stored has its rows from then on.
	byStrata bool    `wire:"8700,since8"`
	stored   *stored `wire:"8701,since8"`
	// heldShare is as share, for the kWh that are held.
	heldShare float64 `wire:"8703,since8"`
	// drawn has the homes from which the section drew its part of the holdout, with no covariates.
	drawn *sample `wire:"8702,since8"`
	// apart is as SetApart last gave it.
	apart map[string]bool `wire:"-"`
}

// totals sums devices over an interval, in watt-minutes. Seven digits are saved, which is more than any meter has.
type totals struct {
	baseline    float64 `wire:"1,float32"`
	actual      float64 `wire:"2,float32"`
	unconfirmed float64 `wire:"3,float32"`          // the part of baseline less actual that is an estimate
	variance    float64 `wire:"4,float32"`          // of the baseline in one minute, from causes that differ from home to home
	elsewhere   float64 `wire:"5,float32"`          // the part of baseline less actual that belongs to other events
	held        float64 `wire:"720,since7,float32"` // the part of the reduction that rests on plans which a restore lost, or is mistimed
}

func (t totals) reduction() float64 { return t.baseline - t.actual - t.elsewhere }

func (t *totals) add(other totals) {
	t.baseline += other.baseline
	t.actual += other.actual
	t.unconfirmed += other.unconfirmed
	t.variance += other.variance
	t.elsewhere += other.elsewhere
	t.held += other.held
}

// transformerTotals is one transformer's part of an account.
type transformerTotals struct {
	name    string   `wire:"1"`
	blocks  []totals `wire:"2,columns"` // of forecast.BlockMinutes, from the event's start
	cut     float64  `wire:"3"`         // watt-minutes
	rebound float64  `wire:"4"`
	held    float64  `wire:"720,since7"` // of cut
	preheat float64  `wire:"3300,since7"`
}

// totalsOf returns a transformer's totals, adding them if need be.
func (a *account) totalsOf(name string) *transformerTotals {
	t := a.byName[name]
	if t == nil {
		t = &transformerTotals{name: name}
		a.transformers, a.byName[name] = append(a.transformers, t), t
	}
	return t
}

func (a *account) covers(transformer string) bool {
	return a.Only == nil && !a.Outside || slices.Contains(a.Only, transformer)
}

// clone copies the totals, so that estimates can be added to them.
func (a *account) clone() *account {
	c := &account{Event: a.Event, load: a.load, doubt: a.doubt, meters: a.meters, minutes: slices.Clone(a.minutes), byName: make(map[string]*transformerTotals, len(a.byName))}
	c.sample, c.compared, c.timing, c.leapt = a.sample, a.compared.clone(), a.timing, a.leapt
	for _, t := range a.transformers {
		own := *t
		own.blocks = slices.Clone(t.blocks)
		c.transformers, c.byName[t.name] = append(c.transformers, &own), &own
	}
	return c
}

// certainty says whether a device has reported the energy that is posted.
type certainty bool

const (
	confirmed   certainty = true
	unconfirmed certainty = false
)

// poster adds a device's energy to the accounts that cover it.
type poster struct {
	sheet *sheet
	// If only is set, nothing is posted but its share, and that goes to into.
	only, into *account
	// guesses says that its baselines are a stand-in's, and are to be mended.
	guesses bool

	transformer string
	guestIn     []protocol.EventID
	targets     []target // for an entry with those two
	entry       *entry
	variance    float32
	scale       float32
	own         bool // what it draws is its baseline
	waits       bool // it is a tank or a car
	timed       bool // it takes timed holds
	aside       bool // it gives no reduction, but what it draws is booked
	protection  protection
	doubted     []doubted
	// withheld, if set, takes one minute in place of the account.
	withheld *silentDevice
}

type target struct {
	event              *Event
	depth, sharedDepth float32
	swamped, apart     bool
	// ownFrom is its start, or the end of an earlier shed that it repeats. nextCut is when the first later event starts.
	ownFrom, nextCut protocol.Minute
	account          *account // nil for an event that takes a share but is not being posted to
	transformer      *transformerTotals
	// Of the present device: an earlier stay booked it until from, gave is as in its row, and served says that its recovery counts.
	from         protocol.Minute
	gave, served bool
	// place is its home's in the event's holdout, or zero.
	place int
	// sampled is what the event's sample has for home. A home's devices come together.
	home    string
	sampled *sampled
}

// begin turns to the next device.
func (p *poster) begin(e *entry, sample *forecast.Sample) {
	p.entry, p.variance, p.aside = e, sample.Doubt.Own*sample.Doubt.Own, false
	p.waits, p.timed = waits(sample.Kind), sample.Abilities.Has(protocol.Timed)
	if p.protection = e.protection; p.protection.minutes == 0 {
		p.protection.add(sample)
		p.protection.since = e.sheet.protectedSince
	}
	if p.scale = sample.Scale; e.transformer != p.transformer || !slices.Equal(e.guestIn, p.guestIn) {
		p.aim(e)
	}
	for i := range p.targets {
		t := &p.targets[i]
		r := e.findRow(t.event.ID)
		t.from, t.gave = e.bookedUntil(t.event.ID), r != nil && r.gave
		t.served, t.place = e.servedBy(r, sample.Battery), 0
		if t.account == nil {
			continue
		}
		if t.home != e.home {
			t.home, t.sampled = e.home, t.account.sample.find(e.home)
		}
		if h := t.sampled; h != nil {
			t.place = h.place
			// Only a plan shows that a device should be set aside. Its like in the holdout go on counting, so it must.
			p.aside = p.aside || sample.Scale == 0
		}
	}
}

// aim lists the events that have an entry in their scope.
func (p *poster) aim(e *entry) {
	p.transformer, p.guestIn, p.targets = e.transformer, e.guestIn, p.targets[:0]
	for _, a := range p.sheet.accounts {
		if !a.includes(e) {
			continue
		}
		t := p.sheet.beside(a, e)
		if a == p.only {
			t.account = p.into
		} else if p.only == nil && !a.final {
			t.account = a
		}
		if t.account != nil {
			t.transformer = t.account.totalsOf(p.transformer)
		}
		p.targets = append(p.targets, t)
	}
}

// post books part of minute m. Each event gets the true baseline and draw. Those that are cutting share the difference
// by their depths. If none is, those in recovery share it by what each is owed. Warming a home for its next cut is no rebound.
func (p *poster) post(m protocol.Minute, part, baseline, actual float32, c certainty) {
	if d := p.withheld; d != nil && m == d.minute {
		d.baseline, d.actual, d.doubted = baseline, actual, p.doubted
		return
	}
	if p.entry.isOut(m) {
		return
	}
	if p.guesses {
		p.noteGuess(m, part, baseline, actual)
	}
	if p.aside {
		baseline = actual
	} else if baseline, actual = p.scale*baseline, p.scale*actual; p.own {
		baseline = actual
	}
	withheld := baseline - actual
	baseline -= withheld * p.protection.share(p.targets, m)
	var weights [tiers]float32
	var highest tier
	for i := range p.targets {
		weight, tier := p.targets[i].claim(m)
		weights[tier], highest = weights[tier]+weight, max(highest, tier)
		if t := &p.targets[i]; t.account != nil && p.into == p.only && m >= t.from { // a draft leaves no trace
			if p.entry.record(t.event, m, actual*part); p.timed {
				p.entry.noteWithheld(t.event, m, withheld*part)
			}
		}
	}
	unwarmed, taken := baseline, float32(0)
	if highest == noClaim {
		baseline = actual
	}
	for i := range p.targets {
		t := &p.targets[i]
		weight, tier := t.claim(m)
		var share float32
		if tier == highest && tier != noClaim {
			share = weight / weights[highest]
		}
		if m >= t.event.End && p.entry.warming.Has(m) {
			share *= t.owing(m)
		}
		if taken += share; t.account == nil || weight == 0 || m < t.from {
			continue
		}
		sum := totals{
			baseline: float64(baseline * part), actual: float64(actual * part),
			elsewhere: float64((baseline - actual) * part * (1 - share)), variance: float64(p.variance * part * share * share),
		}
		if c == unconfirmed {
			sum.unconfirmed = sum.reduction()
		}
		if t.event.Holds && len(p.doubted) > 0 {
			p.doubt(t.event.ID, m, &sum)
		}
		t.add(m, sum, p.entry.row(t.event.ID), c)
	}
	if p.postPreheat(m, (actual-unwarmed)*part, taken) {
		baseline = unwarmed
	}
	p.postCompared(m, baseline*part, actual*part)
}

func (t *target) add(m protocol.Minute, sum totals, r *row, c certainty) {
	since := m - t.event.Start
	grown(&t.account.minutes, int(since)).add(sum)
	grown(&t.transformer.blocks, int(since/forecast.BlockMinutes)).add(sum)
	if m >= t.event.End {
		t.transformer.rebound -= sum.reduction()
		r.rebound -= float32(sum.reduction())
		return
	}
	t.transformer.cut += sum.reduction()
	t.transformer.held += sum.held
	r.elsewhere, r.held = r.elsewhere+float32(sum.elsewhere), r.held+float32(sum.held)
	r.baseline, r.actual = r.baseline+float32(sum.baseline), r.actual+float32(sum.actual)
	r.estimated = r.estimated || c == unconfirmed
}

// grown returns the element at i, and first lengthens the list if need be.
func grown(list *[]totals, i int) *totals {
	if i >= len(*list) {
		*list = append(*list, make([]totals, i+1-len(*list))...)
	}
	return &(*list)[i]
}

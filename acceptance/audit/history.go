// Package audit judges what operators and devices saw of a cluster against the
// promises in its documentation. It does its own arithmetic, and borrows only
// the product's data types.
package audit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// History is everything that was sent and received in one run. Times are true
// times on the cluster's clock, which may be sped up.
type History struct {
	Speed float64
	// Calm is when the cluster was whole again and the links were made perfect.
	// The run goes on for long enough to digest all that happened before it.
	Calm  time.Time
	Ended time.Time // when the devices were stopped

	Transformers []*Transformer
	Exchanges    []*Exchange
	Reads        []Read
	Polls        []Poll
	Ledgers      []schema.Ledger
	Owners       []schema.Shard
	Excerpts     []Excerpt
	Stories      []Story
	Stream       []schema.LiveSample // as one reader of the live feed got them
	Samples      []schema.LiveSample // polled from every server
	Sampled      *Sampled            // in a plain run of the usual size
	Posts        []Post              // resident notices, in a plain run
	Faults       []Fault
	Loss         *Loss   // if an old backup was restored
	Winter       *Winter // in a winter run
	Sites        []SiteView
	Upgrade      *Upgrade // if the cluster began on an earlier release
	Walls        []*Wall  // in a run of real hubs
	// Incidents are broken promises that were plain as they happened, such as a crash.
	Incidents []Finding

	// Steady ran alone in its region through the faults. Last was called after Calm.
	Steady, Last protocol.EventID
	// Followed had its target moved throughout a plain run.
	Followed protocol.EventID
	// Contested were each raised as far as they would go, on the same homes, after Calm.
	Contested []protocol.EventID

	// The cluster's final account.
	Events  []schema.Event
	Actions []schema.Entry
	Report  schema.Reduction    // of Steady
	Rows    []schema.Settlement // of every event, in a plain run

	Copies []Copy
}

// Transformer is one transformer as enrolled, and the cluster's final account of it.
type Transformer struct {
	ID, Feeder, Region string
	Limit              protocol.Watts
	Other              protocol.Watts // the true load of all but the enrolled devices
	Homes              []*Home

	// In a winter run, these take the place of Other.
	Dark    Spans    // when it had no power
	Minutes []Minute // from the start of the run

	FinalLimitKW float64
	Record       []schema.Entry
}

// Home is one home, and what its devices drew in each minute.
type Home struct {
	ID      string
	Medical bool
	Account string
	// MappedTo is the transformer that it was enrolled on, if that was the wrong one.
	MappedTo string
	Devices  []*Device
	Final    schema.Home // the cluster's final account, if an operator changed its enrolment

	DrawnWh map[protocol.Minute]float64
	TwinWh  map[protocol.Minute]float64 // by the same house with no events
	// DeepestC is the furthest that it fell below its setpoint.
	DeepestC float64
	WarmestC float64 // above it

	// In a winter run, Hours takes the place of DrawnWh and TwinWh.
	Hours       []Hour
	HubDead     Spans
	TankDenied  int       // ticks in which its tank was under its floor, and did not heat
	CarLackedWh []float64 // at each departure, beyond what its twin's lacked
}

// Has reports whether the home has a device of some kind.
func (h *Home) Has(kind Kind) bool {
	return slices.ContainsFunc(h.Devices, func(d *Device) bool { return d.Kind == kind })
}

// Kind is a kind of device.
type Kind string

// The kinds.
const (
	Heater     Kind = ""
	HubHeater  Kind = "hub"
	WallHeater Kind = "wall"    // behind a hub that is a process
	Ecobee     Kind = "ecobee"  // takes timed holds, through that driver of a bridge
	OpenADR    Kind = "openadr" // likewise
	Battery    Kind = "battery"
	Tank       Kind = "tank"
	Charger    Kind = "car"
)

// Device is one device's own log.
type Device struct {
	ID    string
	Kind  Kind
	Rated protocol.Watts // as enrolled
	// Sent has each distinct plan that reached its link, even if the link then lost it.
	Sent     []protocol.Plan
	Answers  []Answer
	Draws    []Draw
	Notes    []Note
	Recorded uint32 // the highest note that a downlink called recorded
	Clocks   []ClockReading
	// Shown takes the place of all those for a thermostat behind a bridge.
	Shown []Shown
}

// Answer is a device's durable decision on a plan.
type Answer struct {
	At       time.Time
	Version  protocol.Version
	Declined bool
}

// Draw is a device's state while it holds a plan, logged on each change and each minute.
type Draw struct {
	At           time.Time
	Mode         protocol.Mode
	Watts        protocol.Watts
	Following    protocol.Version
	Acknowledged protocol.Version // the highest that it had reported
	PickingUp    bool             `json:",omitempty"`
}

// Note is a note as the device reported it, and when it first did. An undated note may be sent again with its date.
type Note struct {
	Made time.Time
	Note protocol.Note
}

// ClockReading is the time that a device was told, between asking and hearing.
type ClockReading struct{ Asked, Told, Heard time.Time }

// Exchange is one request by an operator, with every attempt to send it.
type Exchange struct {
	Operator  string
	Verb      schema.Verb
	RequestID string

	Call        schema.Call      // for a call; only its ask and minimum for a new target or an amendment
	Event       protocol.EventID // for a change
	ByMin       int
	Expected    int    // the event's revision, if it names one
	Transformer string // for a shed, a derate or a move
	Pct         float64
	Home        string // for a release or a change of enrolment

	Attempts []Attempt
	// InForce is when a server was first heard to say that the change has no home left to reach.
	InForce time.Time `json:",omitzero"`
}

// VerbAmend is an amendment, which the record has as a call and a cancel.
const VerbAmend schema.Verb = "amend"

// Attempt is one sending of a request to one server.
type Attempt struct {
	Server      string
	Sent, Heard time.Time
	Code        schema.Code // empty if it succeeded; Unavailable also stands for no answer
	Message     string
	Event       schema.Event
}

// Acknowledged returns the attempts that succeeded.
func (x *Exchange) Acknowledged() []Attempt {
	var succeeded []Attempt
	for _, attempt := range x.Attempts {
		if attempt.Code == "" {
			succeeded = append(succeeded, attempt)
		}
	}
	return succeeded
}

// Rejected reports whether the operator was left with a definite no.
func (x *Exchange) Rejected() bool {
	last := x.Attempts[len(x.Attempts)-1].Code
	return len(x.Acknowledged()) == 0 && last != schema.Unavailable && last != schema.Internal
}

// Read is one server's answer about an event. Revision is zero if it denied that there is one.
type Read struct {
	Server   string
	Sent     time.Time
	Event    protocol.EventID
	Revision int
}

// Poll is one look at the reduction report of an event that has started.
type Poll struct {
	Event         protocol.EventID
	Sent, AsOf    time.Time
	MissingShards int
}

// Excerpt is a transformer's record as it was read during the run.
type Excerpt struct {
	Transformer string
	Server      string
	At          time.Time
	Record      []schema.Entry
}

// Story is a home's record as it was read during the run.
type Story struct {
	Home   string
	Server string
	Sent   time.Time
	Record []schema.Entry
}

// Fault is something that the run did to the cluster.
type Fault struct {
	At   time.Time
	What string
}

// These begin the What of the faults that stop every server.
const (
	PowerCycle = "power-cycle"
	ForcedGate = "forced-gate"
)

// lastForced returns when a gate had last been forced by some moment, or zero. From then on any device may hold a plan that the cluster has lost.
func (h *History) lastForced(moment time.Time) (last time.Time) {
	for _, f := range h.Faults {
		if strings.HasPrefix(f.What, ForcedGate) && !f.At.After(moment) {
			last = f.At
		}
	}
	return last
}

// Promise names a group of promises in acceptance/README.md.
type Promise string

// The promises.
const (
	Headroom   Promise = "headroom"
	Durability Promise = "durability"
	PlanOrder  Promise = "plan-order"
	Admission  Promise = "admission"
	Reports    Promise = "reports"
	Record     Promise = "record"
	Residents  Promise = "residents"
	Fencing    Promise = "fencing"
	Progress   Promise = "progress"
	Interface  Promise = "interface"

	Nodes   Promise = "nodes"
	Holds   Promise = "holds"
	Targets Promise = "targets"
	Holdout Promise = "holdout"
	Live    Promise = "live"
	Permits Promise = "permits"
	Rolls   Promise = "rolls"
	Notices Promise = "notices"

	Sites      Promise = "sites"
	Upgrading  Promise = "upgrade"
	Protection Promise = "protection"
	Pickup     Promise = "pickup"
	Budgets    Promise = "budgets"
	Peaks      Promise = "peaks"
	Appliances Promise = "appliances"
	Hubs       Promise = "hubs"
	Programmes Promise = "programmes"
	Meters     Promise = "meters"
)

// Promises lists them all.
var Promises = []Promise{
	Headroom, Durability, PlanOrder, Admission, Reports, Record, Residents, Fencing, Progress, Interface,
	Nodes, Holds, Targets, Holdout, Live, Permits, Rolls, Notices,
	Sites, Upgrading, Protection, Pickup, Budgets, Peaks, Appliances, Hubs, Programmes, Meters,
}

// Finding is one broken promise.
type Finding struct {
	Promise Promise
	Detail  string
}

// Verdict says how many facts were checked for each promise, and which were wrong.
type Verdict struct {
	Checked  map[Promise]int
	Findings []Finding
	Figures  []string // measurements, for the reader
}

// Judge checks a history against every promise.
func Judge(h *History) *Verdict {
	v := &Verdict{Checked: map[Promise]int{}, Findings: append([]Finding(nil), h.Incidents...)}
	events := map[protocol.EventID]schema.Event{}
	for _, event := range h.Events {
		events[event.ID] = event
	}
	for _, held := range h.Copies {
		v.checkCopy(h, held)
	}
	if h.Walls != nil {
		v.checkExchanges(h, events)
		v.checkWalls(h)
		return v
	}
	if h.Loss != nil {
		v.checkLoss(h, events)
		return v
	}
	v.checkExchanges(h, events)
	v.checkViews(h)
	v.checkReportLag(h)
	v.checkSites(h)
	if h.Upgrade != nil {
		v.checkUpgrade(h)
	}
	if h.Winter != nil {
		v.checkWinter(h, events)
	} else {
		v.checkDelivery(h, events[h.Steady])
		v.checkLast(h, events[h.Last])
	}
	v.checkFreezes(h)
	records := h.recordsByDevice()
	v.checkReleases(h, records)
	v.checkStories(h)
	v.checkDrivers(h, records)
	v.checkLive(h, events)
	v.checkPermits(h, records, events)
	if h.Sampled != nil {
		v.checkHoldout(h, events[h.Sampled.Event], records)
	}
	if h.Followed != 0 {
		v.checkFollowed(h, events[h.Followed])
		v.checkRolls(h, records, events)
		v.checkNotices(h, events)
	}
	if h.Contested != nil {
		v.checkContested(h)
	}
	planned := h.drawsUnderPlans(records)
	for _, transformer := range h.Transformers {
		v.checkLedger(h, transformer, records, planned[transformer.ID])
		v.checkDevices(h, transformer, records, events)
	}
	return v
}

// recordsByDevice gathers each device's entries. Those of a home that moved come from two transformers, the wrong one first.
func (h *History) recordsByDevice() map[string][]schema.Entry {
	records := map[string][]schema.Entry{}
	for _, own := range []bool{false, true} {
		for _, t := range h.Transformers {
			for _, entry := range t.Record {
				if entry.Device != "" && own == slices.ContainsFunc(t.Homes, func(home *Home) bool { return home.ID == entry.Home }) {
					entry.Transformer = t.ID
					records[entry.Device] = append(records[entry.Device], entry)
				}
			}
		}
	}
	return records
}

// clockTolerance is how far a server's clock may be from its peers': 2 seconds of real time.
func (h *History) clockTolerance() time.Duration {
	return time.Duration(2 * float64(time.Second) * h.Speed)
}

// expect counts one check, and adds a finding if it failed.
func (v *Verdict) expect(held bool, promise Promise, format string, args ...any) bool {
	v.Checked[promise]++
	if !held {
		v.Findings = append(v.Findings, Finding{promise, fmt.Sprintf(format, args...)})
	}
	return held
}

func minuteOf(t time.Time) protocol.Minute { return protocol.Minute(t.Unix() / 60) }

func clockFace(m protocol.Minute) string { return time.Unix(int64(m)*60, 0).UTC().Format("15:04") }

// valueAt reads a step function.
func valueAt(schedule protocol.Schedule, m protocol.Minute) protocol.Watts {
	value := protocol.Free
	for _, step := range schedule {
		if step.From > m {
			break
		}
		value = step.Watts
	}
	return value
}

// endOf returns the minute from which a schedule is free.
func endOf(schedule protocol.Schedule) protocol.Minute {
	if len(schedule) == 0 {
		return 0
	}
	return schedule[len(schedule)-1].From
}

package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const winterMinutes = 12 * 60

// winter is a sound history of twelve hours, with one transformer in each region. All that is tried happens in the second hour.
type winter struct {
	*History
	peaks, hubs, protected, dark, limited *Transformer
	home                                  *Home // the only one in the peak that is paid
}

var secondHour = Span{at(60), at(120)}

// street has homes that draw 2 kW each on a transformer of 3, but for their twins in the second hour.
func street(region string, homes int, kind Kind, twinKW float64) *Transformer {
	t := &Transformer{ID: region + "-t", Feeder: region + "-f", Region: region, Limit: protocol.Watts(3000 * homes), Minutes: make([]Minute, winterMinutes)}
	for i := range homes {
		id := fmt.Sprintf("%s-%04d", region, i)
		t.Homes = append(t.Homes, &Home{ID: id, Account: id, Devices: []*Device{{ID: id, Kind: kind}}})
	}
	for m := range t.Minutes {
		t.Minutes[m].KW = 2 * float64(homes)
		for i := range Twins {
			if t.Minutes[m].TwinKW[i] = t.Minutes[m].KW; secondHour.covers(at(m)) {
				t.Minutes[m].TwinKW[i] = twinKW * float64(homes)
			}
		}
	}
	return t
}

func (t *Transformer) device() *Device { return t.Homes[0].Devices[0] }

func (t *Transformer) hold(plan protocol.Plan) {
	t.device().Sent, t.device().Answers = []protocol.Plan{plan}, []Answer{{At: at(0), Version: plan.Version}}
}

func (t *Transformer) draw(from, until int, kwPerHome float64) {
	for m := from; m < until; m++ {
		t.Minutes[m].KW = kwPerHome * float64(len(t.Homes))
	}
}

func newWinter() winter {
	w := winter{
		peaks: street("peaks", confidentHomes, Heater, 3), hubs: street("hubs", 100, HubHeater, 3), protected: street("protected", 20, Heater, 4),
		dark: street("dark", 1, Heater, 4), limited: street("limited", 20, Heater, 2.9),
	}
	w.home = w.peaks.Homes[0]
	w.home.Devices = append(w.home.Devices, &Device{Kind: Tank})
	w.home.Hours, w.home.CarLackedWh = make([]Hour, winterMinutes/60), []float64{0}
	w.home.Hours[1].DevicesKWh, w.home.Hours[10].TankFull = 500, true
	w.peaks.hold(turn(1, 130))
	held := turn(1, 130)
	held.Events = nil
	w.hubs.hold(held)
	w.hubs.Homes[0].HubDead = Spans{secondHour}
	w.dark.Dark = Spans{{at(10), at(60)}}
	w.dark.hold(protocol.Plan{Version: 1, Pickup: &protocol.Pickup{Standby: minute(11)}})
	w.dark.device().Draws = []Draw{{At: at(70), Mode: protocol.ModeFallback, PickingUp: true, Watts: 3000}}

	event := func(id protocol.EventID, t *Transformer) schema.Event {
		return schema.Event{ID: id, Decision: schema.Admitted, AdmittedKW: float64(len(t.Homes)), End: at(120), Call: schema.Call{Scope: schema.Scope{t.Region}, Start: at(60), DurationMin: 60}}
	}
	books := func() Books {
		return Books{
			Orders:     []schema.Protection{{Scope: schema.Scope{"protected"}}, {Scope: schema.Scope{"dark"}}, {Scope: schema.Scope{"limited"}, EndedBy: "ana"}},
			Statements: []schema.Statement{{From: at(0), Until: at(720), Earnings: schema.Earnings{Amount: "550.06"}}},
			Lines:      []schema.StatementLine{{Account: w.home.Account, Amount: "550.06"}, {Account: "hubs-0000", Amount: "0.00"}}, // half a cent goes to the resident
			Rows:       []schema.Settlement{{Event: 1, Home: w.home.ID, Final: true, BaselineKWh: 1500, ActualKWh: 500, ReductionKWh: 1000.1}, {Event: 2, Home: "hubs-0000", Final: true}},
		}
	}
	w.History = &History{
		Ended: at(winterMinutes), Transformers: []*Transformer{w.peaks, w.hubs, w.protected, w.dark, w.limited},
		Events: []schema.Event{event(1, w.peaks), event(2, w.hubs)}, Copies: []Copy{{Books: books()}},
		Exchanges: []*Exchange{{Verb: schema.VerbProtect, Attempts: []Attempt{{Sent: at(1), Heard: at(1)}}}},
		Sites: []SiteView{
			{Sites: []schema.Site{{Name: "east", Outlived: true}, {Name: "west", Outlived: true}, {Name: "north", Outlived: true}}},
			{Lost: "east", Sites: []schema.Site{{Name: "east", Outlived: true}, {Name: "west"}, {Name: "north"}}},
		},
		Upgrade: &Upgrade{Restarts: Spans{{at(0), at(2)}}, EarlyFinish: schema.Conflict, OldExited: true},
		Winter: &Winter{
			Start: noon, Peaks: []schema.Event{event(1, w.peaks)}, Issued: books(),
			Programme: schema.Programme{RatePerKWh: "0.55", MaxEvents: 1, MaxHours: 1, MaxEventsPerDay: 1, MaxHoursPerDay: 1},
			Orders: []*Order{
				{Region: "protected", Given: noon}, {Region: "dark"}, {Region: "limited", Limits: []Limit{{Span{at(0), at(720)}, 50}}, EndAsked: at(180), Ended: at(180)},
			},
			Shared: []schema.Protection{{LimitKW: 50, Shares: []schema.FeederShare{{LimitKW: 25}, {LimitKW: 25}}}},
			Shards: []schema.Shard{{Feeders: []string{"limited-f"}}, {Feeders: []string{"limited-f"}}},
			Alarms: []schema.Alarm{{Code: "hub_silent", Message: "The hub of hubs-0000 is silent."}},
			Unread: schema.MeterCheck{MeterComparison: schema.MeterComparison{Verdict: schema.MetersWaiting}},
			Checks: []schema.MeterCheck{{Event: 1, From: at(60), Until: at(120), Hours: []schema.MeterHour{{At: at(60), LoadKW: 2000}}, MeterComparison: schema.MeterComparison{
				Verdict: schema.MetersAgree, HomesRead: confidentHomes, ReportedKW: 1000, MeteredKW: 950, ErrorKW: 100,
			}}},
		},
	}
	return w
}

func (w winter) findings() []Finding {
	v, events := &Verdict{Checked: map[Promise]int{}}, map[protocol.EventID]schema.Event{}
	for _, event := range w.Events {
		events[event.ID] = event
	}
	v.checkWinter(w.History, events)
	v.checkSites(w.History)
	v.checkUpgrade(w.History)
	return v.Findings
}

func TestASoundWinterPasses(t *testing.T) {
	if findings := newWinter().findings(); len(findings) > 0 {
		t.Error(findings)
	}
}

func TestEachBrokenPromiseOfAWinterIsFound(t *testing.T) {
	cases := []struct {
		promise Promise
		says    string
		doctor  func(w winter)
	}{
		{Interface, "was rejected", func(w winter) { w.Exchanges[0].Attempts[0].Code = schema.Conflict }},
		{Interface, "a sound device", func(w winter) { w.Winter.Alarms[0].Code = "device_forgot" }},
		{Interface, "answered every plan in time", func(w winter) {
			w.Winter.Alarms[0] = schema.Alarm{ID: "device_takes_no_plan:dark", Transformer: w.dark.ID}
		}},
		{Interface, "nobody had changed", func(w winter) { w.Winter.Alarms[0] = schema.Alarm{Code: "not_in_force", Transformer: w.dark.ID} }},
		{Durability, "orders for protected", func(w winter) { w.Copies[0].Books.Orders = w.Copies[0].Books.Orders[1:] }},
		{Durability, "orders for dark", func(w winter) { w.Copies[0].Books.Orders[0].Scope[0] = "dark" }},
		{Durability, "orders for limited", func(w winter) { w.Copies[0].Books.Orders[2].EndedBy = "" }},
		{Durability, "peak 1 was answered", func(w winter) { w.Events[0].AdmittedKW-- }},
		{Durability, "became both", func(w winter) { w.Winter.Peaks = w.Events }},

		{Protection, "was over its limits", func(w winter) { w.protected.draw(60, 80, 3.1) }},
		{Protection, "against 0 with no order", func(w winter) { w.protected.Limit *= 2 }},
		{Protection, "a degree colder", func(w winter) { w.limited.Minutes[90].Cold = 3 }},
		{Protection, "limited-0000 still had turns", func(w winter) { w.limited.device().Draws = []Draw{{At: at(361), Mode: protocol.ModePlan}} }},
		{Protection, "in plan 2", func(w winter) {
			w.limited.hold(turn(2, 400))
			w.limited.device().Notes = []Note{{at(0), protocol.Note{Kind: protocol.NoteOverride, Until: minute(429)}}}
		}},
		{Protection, "dark was over its limits", func(w winter) { w.dark.draw(500, 520, 3.1) }},
		{Protection, "or a pickup, in plan 1", func(w winter) {
			w.limited.hold(protocol.Plan{Version: 1, Pickup: &protocol.Pickup{Standby: minute(361)}})
		}},

		{Pickup, "held a pickup", func(w winter) { w.dark.device().Sent[0].Pickup.Standby-- }},
		{Pickup, "pickups drew", func(w winter) { w.dark.device().Draws[0].Watts++ }},
		{Pickup, "over their limits", func(w winter) { w.dark.draw(60, 90, 3.1) }},
		{Pickup, "still cold", func(w winter) { w.dark.Minutes[420].Cold = 1 }},

		{Budgets, "in the quarter-hour", func(w winter) { w.limited.draw(165, 180, 2.6) }},
		{Budgets, "kWh over its limit", func(w winter) { w.limited.draw(60, 120, 2.55) }},
		{Budgets, "tried nothing", func(w winter) { w.Winter.Shards = w.Winter.Shards[1:] }},
		{Budgets, "shared out", func(w winter) { w.Winter.Shared[0].Shares[0].LimitKW++ }},

		{Peaks, "got nothing", func(w winter) { w.Winter.Peaks[0].AdmittedKW = 0 }},
		{Peaks, "still stands", func(w winter) { w.Winter.Peaks[0].Replaces = 2 }},
		{Peaks, "or 890 in its worst", func(w winter) { w.peaks.draw(70, 85, 2.11) }},
		{Peaks, "promised 1200 kW", func(w winter) {
			w.Events[0].Steps = []schema.AnsweredStep{{From: at(60), Until: at(90), AdmittedKW: 800}, {From: at(90), Until: at(120), AdmittedKW: 1200}}
		}},
		{Peaks, "still cold", func(w winter) { w.peaks.Minutes[500].Cold = 51 }},
		{Peaks, "a new peak", func(w winter) { w.peaks.draw(120, 135, 3.1) }},
		{Peaks, "added overloads", func(w winter) {
			w.peaks.draw(120, 135, 3.2)
			w.Transformers = append(w.Transformers, w.peaks)
		}},

		{Appliances, "denied heat", func(w winter) { w.home.TankDenied = 1 }},
		{Appliances, "was not full", func(w winter) { w.home.Hours[10], w.home.Hours[11] = w.home.Hours[11], w.home.Hours[10] }},
		{Appliances, "Wh short", func(w winter) { w.home.CarLackedWh[0] = 100 }},
		{Hubs, "no alarm named", func(w winter) { w.Winter.Alarms[0].Message = "The hub of hubs-0001 is silent." }},
		{Hubs, "event 2 promised", func(w winter) { w.hubs.draw(60, 120, 2.3) }},

		{Programmes, "1 events and 1 hours in the season", func(w winter) { w.Winter.Programme.MaxEvents = 0 }},
		{Programmes, "hours in the season", func(w winter) { w.Winter.Programme.MaxHours = 0.9 }},
		{Programmes, "1 events and 1 hours on", func(w winter) { w.Winter.Programme.MaxEventsPerDay = 0 }},
		{Programmes, "hours on", func(w winter) { w.Winter.Programme.MaxHoursPerDay = 0.9 }},
		{Programmes, "0 statements", func(w winter) { w.Winter.Issued.Statements = nil }},
		{Programmes, "other statements", func(w winter) { w.Copies[0].Books.Lines[0].Amount = "800.08" }},
		{Programmes, "other final rows", func(w winter) { w.Copies[0].Books.Rows[0].ReboundKWh++ }},
		{Programmes, "is paid 550.05", func(w winter) { w.Winter.Issued.Lines[0].Amount = "550.05" }},
		{Programmes, "lacks 2 accounts", func(w winter) { w.Winter.Issued.Lines = nil }},
		{Programmes, "of a later period", func(w winter) { w.Winter.Issued.Statements[0].Until = at(60) }},
		{Programmes, "provisional", func(w winter) { w.Winter.Issued.Rows[0].Final = false }},
		{Programmes, "with no plan", func(w winter) { w.peaks.device().Sent = nil }},
		{Programmes, "pays nobody", func(w winter) { w.Winter.Issued.Rows = w.Winter.Issued.Rows[:1] }},
		{Programmes, "has no row", func(w winter) { w.Winter.Issued.Rows = nil }},
		{Programmes, "which was really", func(w winter) { w.home.Hours[1].DevicesKWh += 50 }},
		{Programmes, "is credited with", func(w winter) { w.peaks.draw(60, 120, 1.85) }},

		{Meters, "with no readings", func(w winter) { w.Winter.Unread.Verdict = schema.MetersAgree }},
		{Meters, "999 of 1000 homes", func(w winter) { w.Winter.Checks[0].HomesRead-- }},
		{Meters, "the meters read", func(w winter) { w.Winter.Checks[0].Hours[0].LoadKW += 2 }},
		{Meters, "is metered at", func(w winter) { w.Winter.Checks[0].MeteredKW = 840 }},
		{Meters, "its figures say", func(w winter) { w.Winter.Checks[0].ReportedKW = 1060 }},

		{Sites, `site "" lost, the cluster said`, func(w winter) { w.Sites[0].Sites[0].Outlived = false }},
		{Sites, `site "east" lost, the cluster said`, func(w winter) { w.Sites[1].Sites[2].Outlived = true }},
		{Sites, "the sites listed", func(w winter) { w.Sites[0].Sites = nil }},
		{Upgrading, "finishing the upgrade got", func(w winter) { w.Upgrade.EarlyFinish = "" }},
		{Upgrading, "every server upgraded", func(w winter) { w.Upgrade.Finish = schema.Conflict }},
		{Upgrading, "ran on", func(w winter) { w.Upgrade.OldExited = false }},
		{Upgrading, "no request was served", func(w winter) { w.Exchanges[0].Attempts[0].Code = schema.Unavailable }},
	}
	for _, c := range cases {
		t.Run(string(c.promise)+" "+c.says, func(t *testing.T) {
			w := newWinter()
			c.doctor(w)
			if findings := w.findings(); !slices.ContainsFunc(findings, func(f Finding) bool { return f.Promise == c.promise && strings.Contains(f.Detail, c.says) }) {
				t.Errorf("it found only %v", findings)
			}
		})
	}
}

func TestAWallShowsWhatIsDueAndOnlyThen(t *testing.T) {
	wall := func(overrides int, settings ...Setting) func(sample) {
		return func(s sample) {
			s.Walls = []*Wall{{Device: "second", Overrides: overrides, Settings: settings, Due: []Due{{Span: secondHour, LeastC: 19, MostC: 20}}}}
		}
	}
	walk(t, "second was", []edge{
		{"held for just that time", true, wall(1, Setting{at(0), 21}, Setting{at(60), 19}, Setting{at(120), 21})},
		{"held late", false, wall(1, Setting{at(0), 21}, Setting{at(61), 19})},
		{"never held", false, wall(1, Setting{at(0), 21})},
		{"held too low", false, wall(1, Setting{at(0), 19}, Setting{at(119), 18.5})},
		{"an override that nobody made", false, wall(0, Setting{at(0), 19})},
	})
}

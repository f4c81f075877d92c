package scenario

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Action is what a timeline step does.
type Action string

// The actions.
const (
	CallEvent             Action = "call_event"
	ExtendEvent           Action = "extend_event"
	RetargetEvent         Action = "retarget_event"
	CancelEvent           Action = "cancel_event"
	Protect               Action = "protect"
	ShedTransformer       Action = "shed_transformer"
	FreezeDispatch        Action = "freeze_dispatch"
	SetProgramme          Action = "set_programme"
	OptOutHomes           Action = "opt_out_homes"
	ExcludeHomes          Action = "exclude_homes"
	ReleaseHomes          Action = "release_homes"
	DerateTransformers    Action = "derate_transformers"
	CorrectTransformerMap Action = "correct_transformer_map"
	UnenrollHomes         Action = "unenroll_homes"

	CutLinks            Action = "cut_links"
	LoseDeviceAcks      Action = "lose_device_acks"
	FreezeFigures       Action = "freeze_device_figures"
	RedeliverOldPlans   Action = "redeliver_old_plans"
	RebootDevices       Action = "reboot_devices"
	GridOutage          Action = "grid_outage"
	OverrideWave        Action = "override_wave"
	BatteryStormReserve Action = "battery_storm_reserve"
	ChangeSetpoints     Action = "change_setpoints"
	FreezeMeterReadings Action = "freeze_meter_readings"

	KillServers           Action = "kill_servers"
	PowerLossServers      Action = "power_loss_servers"
	PauseServers          Action = "pause_servers"
	PartitionServers      Action = "partition_servers"
	StepServerClock       Action = "step_server_clock"
	SlowDisk              Action = "slow_disk"
	AddServer             Action = "add_server"
	RemoveServer          Action = "remove_server"
	ReplaceServer         Action = "replace_server"
	RollingRestartServers Action = "rolling_restart_servers"
	MoveShards            Action = "move_shards"
)

// Target is the part of a run that performs a step.
type Target uint8

// The targets.
const (
	OnEvents  Target = iota + 1 // an operator calls or changes an event, or gives another order
	OnFleet                     // the world changes, and an operator tells the dispatcher
	OnWorld                     // homes, links or meters change, and nobody is told
	OnServers                   // the cluster suffers or changes
)

// actions lists each action's keys, beyond at, do, id and seed. A scope left out is all.
var actions = map[Action]struct {
	target             Target
	required, optional string
}{
	CallEvent:   {OnEvents, "event start", "duration_min ask_kw_per_home shape with replaces operator scope min_kw_per_home rebound_ceiling_pct no_holdout request_id via expect"},
	ExtendEvent: {OnEvents, "event by_min", "operator request_id via expect"},
	CancelEvent: {OnEvents, "event", "operator request_id via expect"},
	Protect:     {OnEvents, "", "operator scope for_min limit_kw limit_kw_per_home request_id via expect"},

	RetargetEvent:   {OnEvents, "event ask_kw_per_home", "operator request_id via expect"},
	ShedTransformer: {OnEvents, "event scope duration_min", "operator request_id via expect"},
	FreezeDispatch:  {OnEvents, "for_min", "operator"},
	SetProgramme:    {OnEvents, "", "operator max_events_per_day max_hours_per_day"},

	OptOutHomes:           {OnFleet, "homes for_min", "scope"},
	ExcludeHomes:          {OnFleet, "homes", "scope"},
	ReleaseHomes:          {OnFleet, "homes", "scope"},
	DerateTransformers:    {OnFleet, "limit_pct_of_before", "scope most_loaded"},
	CorrectTransformerMap: {OnFleet, "pct_of_errors", "scope"},
	UnenrollHomes:         {OnFleet, "homes", "scope"},

	CutLinks:            {OnWorld, "for_min", "scope pct_of_devices devices connections return_within_s pct_in_first_5_s buffered_reports_per_device pct_connecting_twice"},
	LoseDeviceAcks:      {OnWorld, "pct_of_devices for_min", "scope"},
	FreezeFigures:       {OnWorld, "pct_of_devices for_min", "scope"},
	RedeliverOldPlans:   {OnWorld, "pct_of_devices", "scope"},
	RebootDevices:       {OnWorld, "pct_of_devices", "scope down_s clock"},
	GridOutage:          {OnWorld, "for_min", "scope links_return_after_s"},
	OverrideWave:        {OnWorld, "pct_of_homes", "scope within_min"},
	BatteryStormReserve: {OnWorld, "pct_of_homes new_reserve_pct", "scope"},
	ChangeSetpoints:     {OnWorld, "pct_of_homes by_c for_min", "scope"},
	FreezeMeterReadings: {OnWorld, "pct_of_transformers for_min", "scope"},

	KillServers:           {OnServers, "which", "restart_after_s disks"},
	PowerLossServers:      {OnServers, "which", "restart_after_s disks"},
	PauseServers:          {OnServers, "which for_s", "one_way"},
	PartitionServers:      {OnServers, "which for_s", "one_way"},
	StepServerClock:       {OnServers, "which by_s", ""},
	SlowDisk:              {OnServers, "which fsync_ms for_min", ""},
	AddServer:             {OnServers, "", ""},
	RemoveServer:          {OnServers, "which", ""},
	ReplaceServer:         {OnServers, "which", ""},
	RollingRestartServers: {OnServers, "gap_s", ""},
	MoveShards:            {OnServers, "every_s for_min", "scope"},
}

// Target returns the part of a run that performs a.
func (a Action) Target() Target { return actions[a].target }

// Step is one entry of the timeline. Only the fields of its action are set.
type Step struct {
	Line  int
	At    When   `key:"at"`
	Do    Action `key:"do"`
	ID    string `key:"id"`
	Scope Scope  `key:"scope"`
	// Seed, if not nil, decides the step's random choices in place of its position, so that other steps can come and go.
	Seed *int `key:"seed" range:"0,1e9"`

	Event        string  `key:"event"`
	Operator     string  `key:"operator"`
	Start        Time    `key:"start"`
	DurationMin  int     `key:"duration_min" range:"-1000000,1000000"` // the dispatcher, not the file, refuses a bad call
	AskKWPerHome float64 `key:"ask_kw_per_home" range:"-1000000,1000000"`
	MinKWPerHome float64 `key:"min_kw_per_home" range:"-1000000,1000000"`
	CeilingPct   float64 `key:"rebound_ceiling_pct" range:"-1000000,1000000"`
	NoHoldout    bool    `key:"no_holdout"`
	RequestID    string  `key:"request_id"`
	Via          string  `key:"via"`    // any, other, minority or majority
	Expect       string  `key:"expect"` // ok or error
	ByMin        int     `key:"by_min" range:"-1000000,1000000"`

	// LimitKW, and LimitKWPerHome for each home in scope, make up the figure that protection holds the scope under.
	LimitKW        float64 `key:"limit_kw" range:"0,1e8"`
	LimitKWPerHome float64 `key:"limit_kw_per_home" range:"0,1000"`

	// Shape is a call's steps, if it has them. DurationMin is then their sum, and AskKWPerHome their mean by length.
	Shape []AskStep `key:"shape"`
	// With names the event in whose request this call is booked.
	With string `key:"with"`
	// Replaces names the event that this call amends.
	Replaces string `key:"replaces"`

	MaxEventsPerDay int     `key:"max_events_per_day" range:"1,100"`
	MaxHoursPerDay  float64 `key:"max_hours_per_day" range:"0.1,24"`

	DevicesPct        float64  `key:"pct_of_devices" range:"0,100"`
	Devices           int      `key:"devices" range:"0,1e9"`
	ForMin            Number   `key:"for_min" range:"0,1e6"`
	Connections       string   `key:"connections"` // silent or reset
	ReturnWithinS     float64  `key:"return_within_s" range:"0,1e6"`
	First5SPct        *float64 `key:"pct_in_first_5_s" range:"0,100"`
	BufferedReports   Number   `key:"buffered_reports_per_device" range:"0,1000"`
	ConnectTwicePct   float64  `key:"pct_connecting_twice" range:"0,100"`
	DownS             Number   `key:"down_s" range:"0,1e6"`
	Clock             string   `key:"clock"` // kept or lost
	LinksReturnAfterS Number   `key:"links_return_after_s" range:"0,1e6"`
	HomesPct          float64  `key:"pct_of_homes" range:"0,100"`
	WithinMin         float64  `key:"within_min" range:"0,1e6"`
	NewReservePct     Number   `key:"new_reserve_pct" range:"0,100"`
	ByC               Number   `key:"by_c" range:"-30,30"`
	MostLoaded        *int     `key:"most_loaded" range:"0,1e9"` // nil means all in scope
	LimitPct          float64  `key:"limit_pct_of_before" range:"0.1,1000"`
	TransformersPct   float64  `key:"pct_of_transformers" range:"0,100"`
	ErrorsPct         float64  `key:"pct_of_errors" range:"0,100"`
	Homes             int      `key:"homes" range:"0,1e9"`

	Which         Which    `key:"which"`
	RestartAfterS *float64 `key:"restart_after_s" range:"0,1e9"` // nil means never
	Disks         string   `key:"disks"`                         // kept, empty or old
	ForS          float64  `key:"for_s" range:"0,1e9"`
	OneWay        bool     `key:"one_way"`
	ByS           float64  `key:"by_s" range:"-1e9,1e9"`
	FsyncMS       float64  `key:"fsync_ms" range:"0,1e6"`
	GapS          float64  `key:"gap_s" range:"0,1e6"`
	EveryS        float64  `key:"every_s" range:"0.1,1e6"`
}

// AskStep is one step of a shaped ask.
type AskStep struct {
	ForMin       int     `key:"for_min" required:"true" range:"1,1000000"`
	AskKWPerHome float64 `key:"ask_kw_per_home" required:"true" range:"-1000000,1000000"`
}

// words lists the values of the keys that take one of a few words. The first is the default.
var words = map[string][]string{
	"via":         {"any", "other", "minority", "majority"},
	"expect":      {"ok", "error"},
	"connections": {"silent", "reset"},
	"clock":       {"kept", "lost"},
	"disks":       {"kept", "empty", "old"},
	"pick":        {"random", "busiest", "last_called", PickSite, PickWorker},
}

func checkWords(entries []entry) error {
	for _, e := range entries {
		if allowed, ok := words[e.key.Value]; ok && !slices.Contains(allowed, e.Value) {
			return e.errorf("%q is not one of %s", e.Value, strings.Join(allowed, ", "))
		}
	}
	return nil
}

func (s *Step) decode(v value) error {
	entries, err := v.entries()
	if err != nil {
		return err
	}
	has := func(key string) int {
		return slices.IndexFunc(entries, func(e entry) bool { return e.key.Value == key })
	}
	if has("do") < 0 {
		return v.errorf(`key "do" is missing`)
	}
	do := entries[has("do")]
	action, ok := actions[Action(do.Value)]
	if !ok {
		return do.errorf("unknown step %q; the steps are %v", do.Value, slices.Sorted(maps.Keys(actions)))
	}
	required := strings.Fields("at do " + action.required)
	if _, err := v.entriesAmong(slices.Concat(required, strings.Fields("id seed "+action.optional)), required); err != nil {
		return err
	}
	if Action(do.Value) == CutLinks && (has("devices") < 0) == (has("pct_of_devices") < 0) {
		return v.errorf("give either pct_of_devices or devices")
	}
	if flat := has("shape") < 0; Action(do.Value) == CallEvent && (flat != (has("duration_min") >= 0) || flat != (has("ask_kw_per_home") >= 0)) {
		return v.errorf("give either duration_min and ask_kw_per_home, or shape")
	}
	if err := checkWords(entries); err != nil {
		return err
	}
	*s = Step{Line: v.Line, Operator: "operator", Via: "any", Expect: "ok", Connections: "silent", Clock: "kept", Disks: "kept"}
	if err := v.setFields(reflect.ValueOf(s).Elem()); err != nil {
		return err
	}
	if s.Do == ShedTransformer {
		if _, named := ParseTransformer(strings.Join(s.Scope, " ")); !named {
			return v.errorf("an emergency cut is of one transformer, so give a scope such as t0")
		}
	}
	if has("shape") >= 0 && len(s.Shape) == 0 {
		return v.errorf("a shape needs at least one step")
	}
	for _, step := range s.Shape {
		s.DurationMin += step.ForMin
	}
	for _, step := range s.Shape {
		s.AskKWPerHome += step.AskKWPerHome * float64(step.ForMin) / float64(s.DurationMin)
	}
	return nil
}

// Together returns the calls that the step at index books in one request, itself first. It returns none for a call that another books.
func (s *Scenario) Together(index int) []int {
	first := &s.Timeline[index]
	if first.With != "" {
		return nil
	}
	calls := []int{index}
	for i := range s.Timeline {
		if first.books(&s.Timeline[i]) {
			calls = append(calls, i)
		}
	}
	return calls
}

func (s *Step) books(other *Step) bool {
	return s.Do == CallEvent && s.With == "" && other.With != "" && other.With == s.Event && other.At == s.At
}

// When is a time, or the moment at which another step is acknowledged.
type When struct {
	Time
	After string `key:"after" required:"true"`
}

func (w *When) decode(v value) error {
	if v.Kind == yaml.MappingNode {
		return v.setFields(reflect.ValueOf(w).Elem())
	}
	return w.Time.decode(v)
}

// Scope lists region, feeder and transformer names. An empty scope is the whole grid.
type Scope []string

func (s *Scope) decode(v value) error {
	names := []string{v.Value}
	if v.Kind != yaml.ScalarNode {
		if err := v.into(&names); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return v.errorf("the scope is empty; write all, or name regions, feeders or transformers")
	}
	*s = names
	if slices.Contains(names, "all") {
		*s = nil
	}
	return nil
}

const (
	// PickSite takes every node in the busiest server's site.
	PickSite = "site"
	// PickWorker takes the busiest workers, in place of servers.
	PickWorker = "worker"
)

// Stops reports whether an action ends or pauses processes, which is all that can be done to a worker or a gateway.
func (a Action) Stops() bool { return a == KillServers || a == PowerLossServers || a == PauseServers }

// Which chooses servers.
type Which struct {
	All   bool
	Pick  string `key:"pick"` // random, busiest, last_called, site or worker
	Count int    `key:"count" range:"1,99"`
	Scope Scope  `key:"scope"`
}

func (w *Which) decode(v value) error {
	*w = Which{All: v.Value == "all", Pick: "random", Count: 1}
	if w.All {
		return nil
	}
	entries, err := v.entries()
	if err != nil {
		return v.errorf("expected all or {pick, count, scope}")
	}
	if err := checkWords(entries); err != nil {
		return err
	}
	return v.setFields(reflect.ValueOf(w).Elem())
}

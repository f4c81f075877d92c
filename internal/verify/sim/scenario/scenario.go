// Package scenario reads the files that describe a simulated run: the grid, its
// homes and links, the weather, and a timeline of calls and faults.
// docs/simulator.md is the reference for the format.
//
// A field's `key` tag is its name in the file, and its `range` tag gives the
// least and greatest values accepted.
package scenario

import (
	"time"

	"northmere.example/rebound/protocol"
)

// Scenario is a checked scenario file, with defaults filled in.
type Scenario struct {
	Name      string              `key:"name"`
	Extends   string              `key:"extends"`
	Seed      int64               `key:"seed"`
	Run       Run                 `key:"run"`
	Weather   Weather             `key:"weather"`
	Grid      Grid                `key:"grid"`
	HomeMixes map[string]Mix      `key:"home_mixes_pct"`
	HomeTypes map[string]HomeType `key:"home_types"`
	HomeModel HomeModel           `key:"home_model"`
	Devices   Devices             `key:"devices"`
	Links     Links               `key:"links"`
	Clocks    Clocks              `key:"device_clocks"`
	Residents Residents           `key:"residents"`
	Timeline  []Step              `key:"timeline"`

	// Start and End bound the run, on whole minutes. End is before Run.End if the run is cut short.
	Start, End protocol.Instant
	// Location is the time zone of the file's times.
	Location *time.Location
	// Scale is what the file's counts have been multiplied by.
	Scale float64
}

// Run says when the run takes place, and on how many servers.
type Run struct {
	Start    Time    `key:"start"`
	End      Time    `key:"end"`
	Date     Date    `key:"date"` // of day 1
	TimeZone string  `key:"time_zone"`
	Speedup  float64 `key:"clock_speedup_x" range:"0.01,100000"`
	Servers  int     `key:"servers" range:"1,99"` // the sum of Sites', if there are any
	Sites    *Sites  `key:"sites"`
	Workers  int     `key:"workers" range:"0,99"` // beside the servers, in a live run
	// NoHoldout is as in a step, for every call.
	NoHoldout bool `key:"no_holdout"`
}

// Sites says how many servers each data centre has, and how far any two are apart. Gateways divide among them likewise.
type Sites struct {
	Servers     []int   `key:"servers" required:"true" range:"1,99"`
	RoundTripMS float64 `key:"round_trip_ms" range:"0,10000"`
}

// Weather is the true outdoor temperature, and how wrong its forecast is.
type Weather struct {
	Zones      map[string]Zone `key:"outdoor_c_by_zone"`
	TooWarmC   float64         `key:"forecast_too_warm_by_c" range:"-50,50"`
	Unforecast []Spell         `key:"unforecast"`
	SunByHour  Table           `key:"sun_by_hour" range:"0,2"` // kW a square metre
}

// Spell is a time in which houses lose heat as if it were C warmer, as in wind or sun. Nobody is told.
type Spell struct {
	From  Time    `key:"from" required:"true"`
	Until Time    `key:"until" required:"true"`
	C     float64 `key:"c" required:"true" range:"-50,50"`
}

// Grid describes the transformers and their meters.
type Grid struct {
	LimitX        float64  `key:"limit_x_nameplate" range:"0.01,10"`
	PowerFactor   float64  `key:"power_factor" range:"0.1,1"`
	WrongHomesPct float64  `key:"pct_of_homes_on_wrong_transformer" range:"0,100"`
	Meters        Meters   `key:"meters"`
	Feeders       []Feeder `key:"feeders"`
}

// Meters describes the transformers' meters.
type Meters struct {
	IntervalS  float64      `key:"interval_s" range:"1,86400"`
	LagS       Number       `key:"lag_s" range:"0,604800"`
	NoisePct   Number       `key:"noise_pct" range:"0,100"`
	MissingPct float64      `key:"pct_of_transformers_without_meter" range:"0,100"`
	Houses     *HouseMeters `key:"house_meters"`
}

// HouseMeters gives every home, enrolled or not, a billing meter.
type HouseMeters struct {
	IntervalS float64 `key:"interval_s" required:"true" range:"1,86400"`
	LagS      float64 `key:"lag_s" range:"0,2592000"`
}

// Feeder describes one feeder, or several alike.
type Feeder struct {
	Name           string             `key:"name" required:"true"`
	Region         string             `key:"region"`
	WeatherZone    string             `key:"weather_zone"`
	HomeMix        string             `key:"home_mix" required:"true"`
	Transformers   []TransformerClass `key:"transformers" required:"true"`
	Split          int                `key:"split_into_feeders" range:"1,1000000"`
	CellularPct    *float64           `key:"cellular_pct" range:"0,100"`
	UnreachablePct *float64           `key:"unreachable_pct_at_any_time" range:"0,100"`
	Unenrolled     int                `key:"unenrolled_homes_per_transformer" range:"0,10000"`
	UnenrolledMix  string             `key:"unenrolled_home_mix"`
}

// TransformerClass is a number of like transformers.
type TransformerClass struct {
	Count     int     `key:"count" required:"true" range:"0,10000000"`
	KVA       float64 `key:"kva" required:"true" range:"0.1,100000"`
	HomesEach int     `key:"homes_each" required:"true" range:"0,10000"`
}

// Links describes the devices' connections.
type Links struct {
	// Deal, if not zero, gives messages other delays and losses. All else stays as the seed has it.
	Deal int `key:"deal" range:"0,1e9"`

	ReportIntervalS Number  `key:"report_interval_s" range:"0.1,86400"`
	CellularPct     float64 `key:"cellular_pct" range:"0,100"`
	UnreachablePct  float64 `key:"unreachable_pct_at_any_time" range:"0,100"`
	SpellS          Number  `key:"unreachable_spell_s" range:"0,10000000"`
	DelayS          struct {
		WiFi     Quantiles `key:"wifi" range:"0,86400"`
		Cellular Quantiles `key:"cellular" range:"0,86400"`
	} `key:"one_way_delay_s"`
	LossPct struct {
		WiFi     Number `key:"wifi" range:"0,100"`
		Cellular Number `key:"cellular" range:"0,100"`
	} `key:"message_loss_pct"`
	DuplicatePct Number `key:"duplicate_pct" range:"0,100"`
	ReorderPct   Number `key:"reorder_pct" range:"0,100"`
}

// Clocks describes the errors of the devices' clocks.
type Clocks struct {
	OffsetS  Number    `key:"offset_s" range:"-1e9,1e9"`
	DriftPPM Number    `key:"drift_ppm" range:"-100000,100000"`
	Outliers *Outliers `key:"outliers"`
}

// Outliers are devices whose clocks are further off than the rest.
type Outliers struct {
	DevicesPct float64 `key:"pct_of_devices" required:"true" range:"0,100"`
	OffsetS    Number  `key:"offset_s" required:"true" range:"-1e9,1e9"`
}

// Residents describes how often people override a plan.
type Residents struct {
	OverridePctPerHour     Number `key:"override_pct_per_event_hour" range:"0,10000"`
	WhenColdX              Number `key:"override_rate_x_when_2c_below_setpoint" range:"0,1000"`
	PerFurtherDayX         Number `key:"override_rate_x_per_further_day" range:"0,1000"`
	OverridePctPerColdHour Number `key:"override_pct_per_cold_hour" range:"0,10000"`
	PastOverridePctPerHour Number `key:"past_override_pct_per_event_hour" range:"0,10000"`
}

package scenario

import (
	"slices"
	"strings"
)

// HomeType is the equipment of one type of home: one kind of heating, a battery, or both.
type HomeType struct {
	HeatPumpKW   Number `key:"heat_pump_kw" range:"0,1000"`
	MinOffS      Number `key:"compressor_min_off_s" range:"0,7200"`
	MinOnS       Number `key:"compressor_min_on_s" range:"0,7200"`
	StripKW      Number `key:"backup_strip_kw" range:"0,1000"`
	StripsBelowC Number `key:"strips_on_when_c_below_active_setpoint" range:"0,30"`
	ResistanceKW Number `key:"resistance_heat_kw" range:"0,1000"`
	HeatLossX    Number `key:"heat_loss_x" range:"0.001,100"`
	BlowerKW     Number `key:"blower_kw" range:"0,1000"`
	FurnaceKW    Number `key:"furnace_heat_kw" range:"0,10000"`

	Speeds           []Speed  `key:"speeds"`
	Defrost          *Defrost `key:"defrost"`
	LockoutBelowC    Number   `key:"lockout_below_c" range:"-90,60"`
	ReportsNameplate bool     `key:"reports_nameplate"`
	Rooms            int      `key:"rooms" range:"1,32"`
	SolarKW          Number   `key:"solar_kw" range:"0,1000"`

	BatteryKWh          Number `key:"battery_kwh" range:"0,10000"`
	BatteryKW           Number `key:"battery_kw" range:"0,1000"`
	BatteryStartPct     Number `key:"battery_start_pct" range:"0,100"`
	BatteryReservePct   Number `key:"battery_reserve_pct" range:"0,100"`
	BatteryRoundTripPct Number `key:"battery_round_trip_pct" range:"1,100"`
	BatteryMayExport    bool   `key:"battery_may_export"`
	BatteryHabit        Habit  `key:"battery_habit"`
}

// Speed is one operating point of a heat pump, by outdoor °C.
type Speed struct {
	HeatKW Table `key:"heat_kw" required:"true" range:"0.001,10000"`
	DrawKW Table `key:"draw_kw" required:"true" range:"0.001,1000"`
}

// Defrost says how often a heat pump stops heating to melt its frost.
type Defrost struct {
	BelowC   Number `key:"below_c" required:"true" range:"-90,60"`
	EveryMin Number `key:"every_min" required:"true" range:"1,100000"`
	ForMin   Number `key:"for_min" required:"true" range:"0,1440"`
}

// Habit is what a battery does when its plan leaves it free.
type Habit uint8

// The habits.
const (
	Rest    Habit = iota // it stays at its starting charge
	SelfUse              // it stores spare solar power, and covers its home whenever it can
	Evening              // it stores all solar power, charges to half at night, and covers its home in the evening
)

func (h *Habit) decode(v value) error {
	names := []string{Rest: "rest", SelfUse: "self_use", Evening: "evening"}
	i := slices.Index(names, v.Value)
	if i < 0 {
		return v.errorf("%q is not one of %s", v.Value, strings.Join(names, ", "))
	}
	*h = Habit(i)
	return nil
}

// Devices describes the flaws in what heaters report and do.
type Devices struct {
	TemperatureStepC Number  `key:"temperature_step_c" range:"0,10"`
	EnergyStepWh     Number  `key:"energy_step_wh" range:"0,100000"`
	PowerErrorPct    Number  `key:"power_error_pct" range:"-100,1000"`
	StuckPct         float64 `key:"pct_with_stuck_sensor" range:"0,100"`
	IgnorePct        float64 `key:"pct_that_ignore_plans" range:"0,100"`
	Version1Pct      float64 `key:"pct_on_version_1" range:"0,100"`
	KeepCallPct      float64 `key:"pct_that_keep_their_call" range:"0,100"`
	HubPct           float64 `key:"pct_behind_hubs" range:"0,100"`
	TimedPct         float64 `key:"pct_on_timed_holds" range:"0,100"`
	WriteWaitMin     Number  `key:"write_wait_min" range:"0,1440"`
}

// HomeModel describes the buildings and their other load.
type HomeModel struct {
	HeatLossKWPerC  Number       `key:"heat_loss_kw_per_c" range:"0.0001,100"`
	CapacityKWhPerC Number       `key:"heat_capacity_kwh_per_c" range:"0.01,10000"`
	SetpointC       Number       `key:"setpoint_c" range:"0,40"`
	DeadbandC       Number       `key:"deadband_total_c" range:"0,10"`
	FloorBelowC     Number       `key:"comfort_floor_c_below_setpoint" range:"0,30"`
	COP             Table        `key:"heat_pump_cop_by_outdoor_c" range:"0,20"`
	BaseLoadKW      Number       `key:"base_load_kw" range:"0,1000"`
	BaseLoadByHour  Table        `key:"base_load_x_by_hour" range:"0,100"`
	NoisePct        Number       `key:"base_load_minute_noise_pct" range:"0,1000"`
	HeatsHomePct    Number       `key:"base_load_pct_that_heats_home" range:"0,100"`
	BaseLoadCSV     string       `key:"base_load_csv"`
	Mass            *Mass        `key:"mass"`
	Cars            *Cars        `key:"uncontrolled_ev"`
	ManagedCars     *ManagedCars `key:"managed_ev"`
	WaterHeater     *WaterHeater `key:"water_heater"`
	WindowM2        Number       `key:"window_m2" range:"0,1000"`
	Bursts          *Bursts      `key:"appliance_bursts"`
	Setback         *Setback     `key:"night_setback"`
	Away            *Away        `key:"away"`

	// Profiles holds the columns of BaseLoadCSV: kW by minute from the start of day 1, repeating.
	Profiles [][]float32
}

// Mass is a second thermal node: walls and furniture, which exchange heat with the air.
type Mass struct {
	KWhPerC        Number `key:"kwh_per_c" required:"true" range:"0.01,10000"`
	CouplingKWPerC Number `key:"coupling_kw_per_c" required:"true" range:"0,1000"`
}

// Cars describes electric cars that charge once a day, whatever the dispatcher wants.
type Cars struct {
	HomesPct      float64 `key:"pct_of_homes" required:"true" range:"0,100"`
	KW            Number  `key:"kw" required:"true" range:"0.01,1000"`
	StartsBetween []Time  `key:"starts_between" required:"true"`
	KWh           Number  `key:"kwh" required:"true" range:"0,1000"`
}

// ManagedCars describes electric cars on chargers that are enrolled with their homes. The times repeat daily.
type ManagedCars struct {
	HomesPct       float64 `key:"pct_of_homes" required:"true" range:"0,100"`
	KW             Number  `key:"kw" required:"true" range:"0.01,1000"`
	NightsPct      Number  `key:"pct_of_nights" range:"0,100"`
	PlugsInBetween []Time  `key:"plugs_in_between" required:"true"`
	KWh            Number  `key:"kwh" required:"true" range:"0,1000"`
	FullBy         Time    `key:"full_by" required:"true"`
}

// WaterHeater describes electric tanks that are enrolled with their homes, and the hot water that residents take.
type WaterHeater struct {
	HomesPct       float64 `key:"pct_of_homes" required:"true" range:"0,100"`
	KW             Number  `key:"kw" required:"true" range:"0.01,1000"`
	StoreKWh       Number  `key:"store_kwh" required:"true" range:"0.1,1000"`
	LossKW         Number  `key:"loss_kw" range:"0,100"`
	CallsAtKWhDown Number  `key:"calls_at_kwh_down" required:"true" range:"0,1000"`
	FloorPct       Number  `key:"floor_pct" range:"0,100"`
	DrawX          Number  `key:"draw_x" range:"0,100"`
	DrawKWByHour   Table   `key:"draw_kw_by_hour" required:"true" range:"0,100"`
	ShowerKWh      Number  `key:"shower_kwh" range:"0.01,100"`
	ShowersPct     Number  `key:"pct_in_showers" range:"0,100"`
}

// Bursts multiply a home's base load by a lognormal factor of mean 1, drawn anew every so many minutes.
type Bursts struct {
	Minutes Number `key:"minutes" required:"true" range:"1,100000"`
	Sigma   Number `key:"sigma" required:"true" range:"0,5"`
}

// Setback describes residents who lower their setpoint by C every night.
type Setback struct {
	HomesPct float64 `key:"pct_of_homes" required:"true" range:"0,100"`
	C        Number  `key:"c" required:"true" range:"0,30"`
	From     Time    `key:"from" required:"true"`
	Until    Time    `key:"until" required:"true"`
}

// Away describes empty homes.
type Away struct {
	HomesPct  float64 `key:"pct_of_homes" required:"true" range:"0,100"`
	SetpointC Number  `key:"setpoint_c" required:"true" range:"0,40"`
}

package judge

import (
	"math"

	"northmere.example/rebound/protocol"
)

// Result is the content of result.json. A nil figure was not measured.
type Result struct {
	Scenario     string     `json:"scenario"`
	Seed         int64      `json:"seed"`
	Mode         string     `json:"mode"`
	Strategy     string     `json:"strategy"`
	Settings     string     `json:"settings,omitempty"`
	Homes        int        `json:"homes"`
	Devices      int        `json:"devices"`
	Transformers int        `json:"transformers"`
	Violations   Violations `json:"violations"`
	GuardsFailed []string   `json:"guards_failed"`
	NotRun       []string   `json:"not_run"`
	// AllowanceUsed has, for each guard that was judged by a figure, the share of its allowance that the run used. Over 1 fails.
	AllowanceUsed map[string]float64 `json:"allowance_used"`
	// TooSmall lists the guards that were not applied to some event or feeder, because it has too few homes to judge.
	TooSmall []string `json:"too_small_to_judge"`
	// Findings describes the first violations, and every failed guard.
	Findings []string `json:"findings"`

	AddedOverloadTransformers int `json:"added_overload_transformers"`
	// Overloaded names the first of them.
	Overloaded   []string `json:"added_overload_examples"`
	WorstLoadPct *float64 `json:"worst_transformer_load_pct"`
	// OverLimitPct and OverLimitEnergyPct are the minutes and the energy over the limit, against the twins' mean.
	OverLimitPct          *float64 `json:"over_limit_pct_of_twins"`
	OverLimitEnergyPct    *float64 `json:"over_limit_energy_pct_of_twins"`
	CompressorStarts      *float64 `json:"compressor_starts_per_plan_hour"`
	WorstFeederReboundPct *float64 `json:"worst_feeder_rebound_pct"`
	LukewarmPct           *float64 `json:"lukewarm_water_pct"`
	EndDebtC              *float64 `json:"end_debt_c"`
	EndBatteryDebtPct     *float64 `json:"end_battery_debt_pct"`
	ReconnectP99          *float64 `json:"reconnect_p99_s"`
	OldestReport          *float64 `json:"oldest_report_s"`
	// ExcessPickupPct is how far enrolled homes' load rose as power returned, against the twin's.
	// PickupRecovery is the most minutes that protected homes then took to be warm.
	ExcessPickupPct *float64 `json:"excess_pickup_pct_of_twin"`
	PickupRecovery  *float64 `json:"pickup_recovery_min"`
	// ScopePeakPct is the highest load of any scope that an order held under a figure, as a share of that figure.
	// ScopeExcessPct is the energy above those figures, as a share of the twin's.
	ScopePeakPct   *float64 `json:"scope_peak_pct_of_limit"`
	ScopeExcessPct *float64 `json:"scope_excess_pct_of_twin"`
	// ProtectedColdPct is the greatest share of homes that protection alone left over 1 °C below their twins.
	ProtectedColdPct *float64 `json:"protected_cold_pct"`
	// What the run cost an enrolled home, on average: cold beyond its twin's, and time under a plan.
	ChillDegreeHours float64 `json:"cold_degree_hours_per_home"`
	PlanHours        float64 `json:"plan_hours_per_home"`
	PlansPerDevice   float64 `json:"plans_per_device"`

	Events []EventResult `json:"events"`
	Charts Charts        `json:"-"`
}

// EventResult holds one event's figures. Power is in kW for each enrolled home in scope.
type EventResult struct {
	Event           string             `json:"event"`
	Status          string             `json:"status"`
	Emergency       bool               `json:"emergency,omitempty"`
	Asked           float64            `json:"asked_kw_per_home"`
	Admitted        float64            `json:"admitted_kw_per_home"`
	Firm            *float64           `json:"firm_kw_per_home"`
	FirmByFeeder    map[string]float64 `json:"firm_kw_per_home_by_feeder"`
	FirmInExtension *float64           `json:"firm_kw_per_home_in_extension"`
	Mean            *float64           `json:"mean_kw_per_home"`
	Reported        *float64           `json:"reported_kw_per_home"`
	// DeliveredPct is the lowest share of the promise delivered in 15 minutes,
	// and ReportError the largest gap between report and truth.
	DeliveredPct *float64 `json:"delivered_pct_of_admitted"`
	ReportError  *float64 `json:"worst_report_error_kw_per_home"`
	// Overshoot is the most by which the cut passed 115% of the ask in 15 minutes. It is negative if it never did.
	Overshoot *float64 `json:"overshoot_kw_per_home"`
	// TrackedPct is the share of the five-minute periods after new targets in which the cut was on its target.
	TrackedPct *float64 `json:"tracked_pct,omitempty"`
	// OverrodePct is the share of the homes in scope whose residents overrode a plan, in the cut or its recovery.
	OverrodePct     *float64 `json:"overrode_pct"`
	RecoveryMinutes *float64 `json:"recovery_min"`
	Answer          float64  `json:"answer_s"`
	ArmedP50        *float64 `json:"armed_p50_s"`
	ArmedP99        *float64 `json:"armed_p99_s"`
	// FirstArmedP99 is ArmedP99 for the plans that the promise rests on.
	FirstArmedP99   *float64 `json:"first_armed_p99_s"`
	ArmedByStartPct *float64 `json:"armed_by_start_pct"`
	// JoinedLaterPct is the share of the devices behind ArmedP99 whose first plan left over 10 s after the call's answer. ArmedP99OfFirst leaves them out.
	JoinedLaterPct  *float64 `json:"joined_later_pct"`
	ArmedP99OfFirst *float64 `json:"armed_p99_s_without_later_joiners"`
	// ArmedOfAllPct also counts, as unarmed, the devices that were first sent a plan after the start.
	ArmedOfAllPct *float64 `json:"armed_by_start_pct_with_late_joiners"`
	// RejoinP99 is the time from a cut link's return until the device was armed for this event.
	RejoinP99 *float64 `json:"rejoin_p99_s"`
	// Steps is for a shaped ask, or one whose target moved.
	Steps []StepResult `json:"steps,omitempty"`
	// DrewMore names the feeders that drew more in the cut than with no event, beyond chance.
	DrewMore []string `json:"feeders_that_drew_more,omitempty"`
}

// StepResult holds the figures of one step of a shaped ask.
type StepResult struct {
	Minutes  protocol.Minute `json:"for_min"`
	Asked    float64         `json:"asked_kw_per_home"`
	Admitted float64         `json:"admitted_kw_per_home"`
	Firm     *float64        `json:"firm_kw_per_home"`
}

// PromisesHeld reports whether there were no violations.
func (r *Result) PromisesHeld() bool { return r.Violations == Violations{} }

// Charts holds series for a report, with a value for each minute of the run.
type Charts struct {
	// Fleet-wide, in kW a home. Twin is the mean of the five.
	Load, Twin, Promised, Reported []float64
	ColdPct                        []float64
	// The transformer that came closest to its limit, or furthest past it, in 15-minute means of kW.
	WorstTransformer                 string
	WorstLoad, WorstTwin, WorstLimit []float64
	// Each transformer's highest 15-minute load from the first event on, as a percentage of its limit, sorted.
	PeakPcts, TwinPeakPcts []float64
}

func measured(v float64) *float64 { return new(round(v)) }

func round(v float64) float64 { return math.Round(v*1000) / 1000 }

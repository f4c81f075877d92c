package schema

import "strings"

// NeedsConfirming says why an import may be a mistake.
type NeedsConfirming struct {
	Reasons []string   `json:"reasons"`
	Rows    []RowError `json:"rows,omitempty" doc:"The first 25 rows for each reason."`
}

// Refusal returns the answer to such an import that was not confirmed.
func (n *NeedsConfirming) Refusal() *Error {
	err := Errorf(Unconfirmed, "nothing was imported, because this import needs confirming: %s. If that is meant, repeat it with --yes, or confirm=true in the API",
		strings.Join(n.Reasons, "; "))
	err.Rows = n.Rows
	return err
}

// RowStatus says whether imports list a home or a device as part of the fleet.
type RowStatus string

// The statuses.
const (
	StatusActive  RowStatus = "active"
	StatusRemoved RowStatus = "removed"
)

// HomeRow is a home as imports have left it.
type HomeRow struct {
	ID          string      `json:"home_id"`
	Transformer string      `json:"transformer_id"`
	Medical     bool        `json:"medical"`
	FloorBelowC float64     `json:"floor_below_c"`
	OptOuts     []OptOut    `json:"opt_outs,omitempty"`
	Status      RowStatus   `json:"status" enum:"active,removed"`
	InForce     HomeInForce `json:"in_force"`
	Account     string      `json:"account_number,omitempty"`
}

// HomeInForce is what holds of a home after operators' corrections.
type HomeInForce struct {
	Enrolled    bool   `json:"enrolled"`
	Transformer string `json:"transformer_id"`
	Medical     bool   `json:"medical"`
}

// DeviceRow is a device as imports have left it. One that was replaced is removed.
type DeviceRow struct {
	ID           string    `json:"device_id"`
	Home         string    `json:"home_id"`
	Kind         string    `json:"kind"`
	RatedKW      float64   `json:"rated_kw"`
	StripsKW     float64   `json:"strips_kw"`
	MinRunS      float64   `json:"min_run_s"`
	MinRestS     float64   `json:"min_rest_s"`
	CapacityKWh  float64   `json:"capacity_kwh,omitempty"`
	ReserveKWh   float64   `json:"reserve_kwh,omitempty"`
	RoundTripPct int       `json:"round_trip_pct,omitempty"`
	MayExport    bool      `json:"may_export,omitempty"`
	Status       RowStatus `json:"status" enum:"active,removed"`
}

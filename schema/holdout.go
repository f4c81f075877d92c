package schema

// FewestLeftOut is the smallest holdout that a report goes by.
const FewestLeftOut = 100

// Method says how a report's figures were found.
type Method string

// The methods.
const (
	// Modelled is by a model of each house alone.
	Modelled Method = "modelled"
	// Blended is by the model and the holdout together: while the cut lasts, and afterwards if the holdout alone would be less accurate.
	Blended Method = "blended"
	// ByHoldout has the holdout's own total.
	ByHoldout Method = "holdout"
)

// Holdout describes the homes that an event left out, and what they showed. Its figures are the whole event's.
type Holdout struct {
	Homes           int     `json:"homes" doc:"Left out at random, and counted."`
	SpeaksFor       int     `json:"speaks_for" doc:"The homes that they were drawn from, themselves included. The model measures any others."`
	MeteredHomes    int     `json:"metered_homes,omitempty" doc:"Those of speaks_for that count by their house meters. That is only once the figures are final."`
	ModelledKWh     float64 `json:"modelled_kwh" doc:"What the model alone makes of cut_kwh."`
	AloneKWh        float64 `json:"alone_kwh" doc:"What the holdout alone makes of it, which an evaluator can reproduce. It is cut_kwh if the method is holdout."`
	AloneErrorKWh   float64 `json:"alone_error_kwh" doc:"Half the width of the error band of alone_kwh."`
	CutErrorKWh     float64 `json:"cut_error_kwh" doc:"The same for cut_kwh."`
	PreheatErrorKWh float64 `json:"preheat_error_kwh" doc:"The same for preheat_kwh."`
	ReboundErrorKWh float64 `json:"rebound_error_kwh" doc:"The same for rebound_kwh."`
}

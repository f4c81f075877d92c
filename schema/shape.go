package schema

import "time"

// MaxSteps bounds a shape: one step for each quarter of an hour of the longest event.
const MaxSteps = 48

// AskStep is one step of an ask that changes during its event.
type AskStep struct {
	ForMin       int     `json:"for_min" minimum:"1" maximum:"720"`
	AskKWPerHome float64 `json:"ask_kw_per_home,omitempty" exclusiveMinimum:"0" maximum:"100" doc:"Give this or ask_kw."`
	AskKW        float64 `json:"ask_kw,omitempty" exclusiveMinimum:"0" maximum:"1e9"`
}

// AnsweredStep is how one step of a shape was answered.
type AnsweredStep struct {
	From       time.Time `json:"from"`
	Until      time.Time `json:"until"`
	AskedKW    float64   `json:"asked_kw"`
	AdmittedKW float64   `json:"admitted_kw"`
}

// Length returns the minutes of the cut that a call asks for.
func (c Call) Length() int {
	if len(c.Shape) == 0 {
		return c.DurationMin
	}
	minutes := 0
	for _, step := range c.Shape {
		minutes += step.ForMin
	}
	return minutes
}

// LastAdmittedKW returns what the call was promised for its last step, which is the most that an extension can get.
func (e Event) LastAdmittedKW() float64 {
	if targets := e.Targets(); len(targets) > 0 {
		return targets[len(targets)-1].AdmittedKW
	}
	if n := len(e.Steps); n > 0 {
		return e.Steps[n-1].AdmittedKW
	}
	return e.AdmittedKW
}

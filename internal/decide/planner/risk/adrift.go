package risk

import "northmere.example/rebound/internal/decide/planner/measure"

// adrift is the draw, in kW, of devices that hold plans and may not be following them.
type adrift struct{ disobeying, silentSquared float32 }

// Adrift returns what to keep for them. It counts all of those that disobey. Hubs die one at a time, while links fail together and harm no plan.
// So one silent device counts whole, and n of them as the root of n: an outage must not take every neighbour's turns.
func (e *Exposure) Adrift() float32 {
	return e.adrift.disobeying + measure.Sqrt(e.adrift.silentSquared)
}

// AddDisobeying counts the whole draw of a device that is known not to follow its plan.
func (e *Exposure) AddDisobeying(whole float32) { e.adrift.disobeying += whole }

// AddSilentHub counts what a device would draw if its hub has died.
func (e *Exposure) AddSilentHub(draw float32) { e.adrift.silentSquared += draw * draw }

package risk

import "northmere.example/rebound/internal/decide/planner/measure"

// adrift is the draw, in kW, of devices that hold plans and may not be following them.
type adrift struct {
	disobeying, silentSquared float32
	// ofHome is the part of the last home that was counted.
	ofHome float32
	home   int
}

// Adrift returns what to keep for them. It counts all of those that disobey. Hubs die one at a time, while links fail together and harm no plan.
// So one silent home counts whole, and n of them as the root of n: an outage must not take every neighbour's turns.
func (e *Exposure) Adrift() float32 {
	return e.adrift.disobeying + measure.Sqrt(e.adrift.silentSquared)
}

// AddDisobeying counts the whole draw of a device that is known not to follow its plan.
func (e *Exposure) AddDisobeying(whole float32) { e.adrift.disobeying += whole }

// AddSilentHub counts what a device would draw if its hub has died. The devices of a home share their hub, so their draws add up.
func (e *Exposure) AddSilentHub(home int, draw float32) {
	a := &e.adrift
	if home != a.home {
		a.home, a.ofHome = home, 0
	}
	a.silentSquared += draw * (draw + 2*a.ofHome)
	a.ofHome += draw
}

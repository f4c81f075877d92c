package risk

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/schema"
)

// A promise is one quantile of the whole event's errors. Chance differs from section to section, and so largely cancels.
// The rest is shared, and adds up. Each section keeps its part of that one margin, as if the others were like it.

const (
	// modelError is the share by which held homes give more or less than their models say, all together.
	modelError = 0.02
	// stirHours is how long a chance swing lasts.
	stirHours = 0.5
	// mostChance is the share of any but the deepest cut that a swing is taken to be. A smaller ask is lost in the swings of the homes that it leaves alone.
	mostChance = 0.15
	// mostMargin is the share that all but a misfit may take of any but the deepest cut. If that proves too little, the cut is deepened.
	mostMargin = 0.4
	// testedShare is the part of a doubt about new houses that an hour's test of their models settles. The rest is about their other hours.
	testedShare = 0.5
	// heldTimes is how many times its reduction the heaters of a light cut draw.
	heldTimes = 2
)

// Errors is how one section's reduction in one step may differ from its simulation. Each error is one standard deviation.
type Errors struct {
	// Draw is the kW that its devices draw with no event, and Swing how far chance moves that.
	Draw, Swing float32
	// Homes is the number of its homes, and Pool that of the whole event's.
	Homes, Pool int
	// Hours is how long the cut will have lasted by then, from now, and Rebound for how many of them a home that overrides also makes up its heat.
	Hours, Rebound float32
	// Exposed is the hours in which a chance swing would break the promise.
	Exposed   float32
	Overrides Overrides
	// Weather is the share by which Draw may differ, because the weather does from its forecast.
	Weather float32
	// Rationed is the kW of the reduction that comes from batteries, and from homes that get turns. Zero means that it is not known.
	Rationed float32
	// Unknown and Unseen are the shares by which houses that have yet to show it may draw, and store, less than is supposed.
	Unknown, Unseen float32
	// Unstored is the kW of the reduction that they could not keep up, if they stored only LeastStored of that.
	Unstored float32
	// Heating is the heaters' part of Draw. Misfit, Tested and Misread are as in forecast.Outlook.
	Heating, Misfit, Tested, Misread float32
	// Deepest means that the event states a confidence and the homes could give no more, so nothing would make up for a swing.
	Deepest bool
}

// sigmas returns the standard deviations that so many independent errors all stay within, with some chance.
func sigmas(chance float64, errors float32) float32 {
	return float32(math.Sqrt2 * math.Erfinv(2*math.Pow(chance, 1/float64(max(errors, 1)))-1))
}

// LeastStored returns the share of their supposed heat that houses surely store, given one standard deviation of that.
func LeastStored(unseen float32) float32 { return 1 - sigmas(schema.PromiseConfidence, 1)*unseen }

// Model returns the share by which the houses' models may be out together.
func (e *Errors) Model() float32 { return measure.Sqrt(e.drawn()*e.drawn() + e.Unseen*e.Unseen) }

// drawn is Model for what they draw alone.
func (e *Errors) drawn() float32 {
	unknown := e.Unknown * (1 - testedShare*e.Tested)
	return measure.Sqrt(modelError*modelError + unknown*unknown + e.Misread*e.Misread)
}

// Margin returns the kW by which a reduction may fall short, in the worst quarter hour of the cut.
func (e *Errors) Margin(given float32) float32 {
	given = max(given, 0)
	// Heaters that are held off do not swing. Only they give less in milder weather: the rest give what comfort allows.
	off := min(given/max(e.Draw, 1e-3), 1)
	lost := given * (e.Hours + e.Rebound) // for each unit of the rate of overrides
	homes := float32(max(e.Homes, 1))
	chance := e.Swing*e.Swing*(1-off) + lost*lost*e.Overrides.Rate/max(e.Hours, stirHours)/homes
	chance *= homes / max(float32(e.Pool), homes, schema.ConfidentHomes)
	// A miss in the held heaters' load is as many kW however little they can give. Where a battery covers them, it cancels.
	held := min(e.Heating, max(e.Draw, 0))
	if !e.Deepest {
		chance, held = min(chance, mostChance*given*mostChance*given), min(held, heldTimes*given)
	}
	overrides, weather, model := lost*e.Overrides.Error, min(given*off, max(0, given-e.Rationed))*e.Weather, given*e.drawn()
	// The worst of several swings is short on most nights, and strays less from that than one swing does.
	usual, once := sigmas(0.5, e.Exposed/stirHours), sigmas(schema.PromiseConfidence, 1)
	beyond := sigmas(schema.PromiseConfidence, e.Exposed/stirHours) - usual
	// A house that has yet to show what it stores may have been misjudged in what it loses too, as far as no test has ruled that out.
	unseen := max(e.Unstored, once*given*min(e.Unseen, e.Unseen*(1-e.Tested)+e.Misfit))
	margin := usual*measure.Sqrt(chance) + measure.Sqrt(beyond*beyond*chance+unseen*unseen+once*once*(overrides*overrides+weather*weather+model*model))
	if !e.Deepest {
		margin = min(margin, mostMargin*given)
	}
	misfit := once * e.Misfit * held
	return min(given, measure.Sqrt(margin*margin+misfit*misfit))
}

// Needed returns the reduction that leaves a promise once its margin is taken off.
func (e *Errors) Needed(promise float32) float32 {
	const rounds = 12 // each leaves as much of the error as the margin takes of one more kW
	needed := promise
	for range rounds {
		needed = promise + e.Margin(needed)
	}
	return needed
}

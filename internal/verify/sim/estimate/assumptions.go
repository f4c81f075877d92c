package estimate

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Topic is what an assumption is about.
type Topic string

// The topics, in the order of the page.
const (
	Homes  Topic = "Homes"
	Grid   Topic = "Grid"
	Events Topic = "Events"
	Method Topic = "Method"
	Inputs Topic = "Files"
)

var topics = []Topic{Homes, Grid, Events, Method, Inputs}

// Assumption is something that an estimate rests on, in a sentence that names any flag which changes it.
type Assumption struct {
	Topic Topic
	Text  string
}

func (f *fleet) assume(topic Topic, format string, args ...any) {
	f.assumed = append(f.assumed, Assumption{topic, english.Sprintf(format, args...)})
}

// warn tells of something in the files that may make the whole estimate wrong.
func (f *fleet) warn(format string, args ...any) {
	f.warnings = append(f.warnings, english.Sprintf(format, args...))
}

// assumeHouses tells of the houses that have no history.
func (f *fleet) assumeHouses() {
	f.assume(Homes, "With no history of its heating, a usual house loses %.2f kW for each °C, and is kept at 20 to 22 °C day and night.", f.model.HomeModel.HeatLossKWPerC.Mean())
	cooling := map[Cooling]string{"": "Half of such houses cool slowly, and half quickly", Slowly: "Such houses cool slowly", Quickly: "Such houses cool quickly"}
	pumps := map[HeatPumps]string{"": "Half of their heat pumps have variable speed", SingleSpeed: "Their heat pumps have one speed", VariableSpeed: "Their heat pumps have variable speed"}
	f.assume(Homes, "%s (--cooling). %s (--heat-pumps). Device history would show which.", cooling[f.Cooling], pumps[f.HeatPumps])
}

// assumeEquipment tells of what only the terms can say of the devices.
func (f *fleet) assumeEquipment() {
	if f.LockoutC == nil {
		f.assume(Homes, "Heat pumps run in any cold. If yours change to their strips below some temperature, give it as --lockout.")
	} else {
		f.assume(Homes, "Single-speed heat pumps with strips use only those below %g °C, give or take %d (--lockout).", *f.LockoutC, lockoutSpreadC)
	}
	f.assume(Homes, "%g%% of enrolled homes are reached through a hub (--behind-hubs), and %g%% through their thermostat maker's cloud (--through-cloud). "+
		"The rest have devices that speak rebound's protocol, which give the most.", f.HubPct, f.CloudPct)
	if f.sensorStepC > 0 {
		f.assume(Homes, "Thermostats read in steps of %.2g °C (--sensor-step).", f.sensorStepC)
	} else {
		f.assume(Homes, "Thermostats read exactly. Steps of half a degree can cost a fifth of the cut (--sensor-step).")
	}
	if f.windowM2 >= 1 {
		f.assume(Homes, "The history shows less heating by day, as if a house had %.0f m² of glass in the sun. The days that are played are clear.", f.windowM2)
	} else {
		f.assume(Homes, "The sun warms no house, since no device history shows that it does.")
	}
}

// assumeTheRest tells of all that does not depend on the files.
func (f *fleet) assumeTheRest(groups []*group) {
	f.assume(Homes, "No home is let fall below its comfort floor, which is 2.5 °C under its setpoint unless the files say otherwise. Opt-outs are ignored, and homes marked medical are never enrolled.")
	f.assume(Homes, "In each hour of a cut, %g%% of residents override, and %g times as many if they are 2 °C cold. They do not tire of events.",
		f.model.Residents.OverridePctPerHour.Mean(), f.model.Residents.WhenColdX.Mean())
	cars := f.model.HomeModel.ManagedCars
	f.assume(Homes, "Batteries wait at 60 to 95%% of their charge, unless their history shows daily use.")
	f.assumeEquipment()
	f.assume(Homes, "Cars plug in from %s to %s on %.0f%% of nights, and need %.0f kWh by %s. All but that deadline come from the chargers' history, if there is enough.",
		clock(cars.PlugsInBetween[0].OfDay.Duration()), clock(cars.PlugsInBetween[1].OfDay.Duration()), cars.NightsPct.Mean(), cars.KWh.Mean(), clock(cars.FullBy.OfDay.Duration()))
	f.assume(Grid, "A transformer's limit is its limit_kw, or else its kVA times its power factor. Most can carry more in the cold, so give winter ratings if you have them.")
	f.assume(Grid, "At any time %g%% of devices are unreachable. Devices report their watts truly, the map of homes is right, and no server fails.", f.model.Links.UnreachablePct)
	ask := "all that is available"
	if f.AskKWPerHome > 0 {
		ask = fmt.Sprintf("%g kW a home", f.AskKWPerHome)
	}
	f.assume(Events, "Each cut starts at %s and lasts %s, with %s of notice (--start, --for, --notice). It asks for %s (--kw-per-home).",
		clock(f.Start), inWords(f.Length), inWords(f.Notice), ask)
	f.assume(Events, "Each day is played by itself, with a true forecast. The coldest goes on for %g hours after its cut, and gives the figures for peaks, transformers and residents.", runsAfter.Hours())
	f.assume(Events, "In recovery, rebound aims to keep each feeder under %g%% of its peak with no event (--rebound-ceiling-pct).", cmp.Or(f.CeilingPct, 100))
	if f.Protect {
		f.assume(Events, "rebound also protects every transformer all the while, by having homes take turns.")
	} else {
		f.assume(Events, "rebound only avoids adding overload. To see how much it would remove as well, add --protect.")
	}
	var played, whole float64
	for _, g := range groups {
		played, whole = played+g.sample.transformers, whole+g.whole.transformers
	}
	if played < whole {
		f.assume(Method, "%.0f of %.0f transformers were played (--sample). Feeders that are alike share a sample, and its result is divided by their equipment. "+
			"For a feeder's own figures and all its transformers, name it with --scope.", played, whole)
	}
	f.assume(Method, "Homes are simulated, and no real device has been tried. Another --seed draws other homes.")
	f.assume(Inputs, "The files were %s.", strings.Join(f.files.Names, ", "))
	for _, note := range f.files.Notes {
		f.assume(Inputs, "%s", note)
	}
}

func inWords(d time.Duration) string {
	switch {
	case d == time.Hour:
		return "an hour"
	case d > time.Hour && d%(30*time.Minute) == 0:
		return fmt.Sprintf("%g hours", d.Hours())
	}
	return fmt.Sprintf("%g minutes", d.Minutes())
}

func clock(sinceMidnight time.Duration) string { return time.Time{}.Add(sinceMidnight).Format("15:04") }

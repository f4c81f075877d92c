package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/protocol"
)

// Limits on a run, after scaling.
const (
	maxHomes        = 50_000_000
	maxTransformers = 10_000_000
	maxDays         = 366
)

// checker finds the faults that lie between keys, and works out what follows from them.
type checker struct {
	*Scenario
	*decoder
	folder string
}

func (c checker) check() error {
	for _, check := range []func() error{c.checkRun, c.checkWeather, c.checkHomeModel, c.checkFeeders, c.checkTimeline} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func nextWholeMinute(at protocol.Instant) protocol.Instant {
	return at.Add(protocol.OneMinute - 1).Minute().Start()
}

func (c checker) checkRun() (err error) {
	if c.Location, err = localtime.NewZone(c.Run.TimeZone); err != nil {
		return c.errorAt("run.time_zone", "%q is not a time zone such as America/New_York", c.Run.TimeZone)
	}
	if sites := c.Run.Sites; sites != nil {
		if len(sites.Servers) == 0 {
			return c.errorAt("run.sites.servers", "say how many servers each site has, such as [2, 2, 1]")
		}
		c.Run.Servers = 0
		for _, servers := range sites.Servers {
			c.Run.Servers += servers
		}
	}
	c.Start, c.End = c.Instant(c.Run.Start).Minute().Start(), nextWholeMinute(c.Instant(c.Run.End))
	if c.End <= c.Start || c.End.Sub(c.Start) > maxDays*24*protocol.Hour {
		return c.errorAt("run.end", "%s must be after the start, %s, by at most %d days", c.Run.End, c.Run.Start, maxDays)
	}
	return nil
}

func (c checker) checkWeather() error {
	for _, name := range slices.Sorted(maps.Keys(c.Weather.Zones)) {
		zone := c.Weather.Zones[name]
		if err := zone.resolve(c.Scenario, c.folder); err != nil {
			return c.errorAt("weather.outdoor_c_by_zone."+name, "%v", err)
		}
		c.Weather.Zones[name] = zone
	}
	for i, spell := range c.Weather.Unforecast {
		if c.Instant(spell.Until) <= c.Instant(spell.From) {
			return c.errorAt(fmt.Sprintf("weather.unforecast.%d.until", i), "%s is not after %s", spell.Until, spell.From)
		}
	}
	return nil
}

func (c checker) checkHomeModel() (err error) {
	model := &c.HomeModel
	if model.Cars != nil && len(model.Cars.StartsBetween) != 2 {
		return c.errorAt("home_model.uncontrolled_ev.starts_between", "expected two times, such as [d1 17:00, d1 21:00]")
	}
	if model.ManagedCars != nil && len(model.ManagedCars.PlugsInBetween) != 2 {
		return c.errorAt("home_model.managed_ev.plugs_in_between", "expected two times, such as [d1 15:00, d1 21:00]")
	}
	if model.ManagedCars != nil && model.Cars != nil && model.ManagedCars.HomesPct+model.Cars.HomesPct > 100 {
		return c.errorAt("home_model.managed_ev.pct_of_homes", "a home has at most one car, and with uncontrolled_ev this makes over 100%%")
	}
	if model.BaseLoadCSV != "" {
		if model.Profiles, err = readProfiles(c.folder, model.BaseLoadCSV); err != nil {
			return c.errorAt("home_model.base_load_csv", "%s: %v", model.BaseLoadCSV, err)
		}
	}
	return nil
}

func (c checker) checkFeeders() error {
	if len(c.Grid.Feeders) == 0 {
		return c.errorAt("grid.feeders", "a scenario needs at least one feeder")
	}
	for i := range c.Grid.Feeders {
		feeder, path := &c.Grid.Feeders[i], fmt.Sprintf("grid.feeders.%d.", i)
		feeder.WeatherZone = cmp.Or(feeder.WeatherZone, "default")
		feeder.UnenrolledMix = cmp.Or(feeder.UnenrolledMix, feeder.HomeMix)
		feeder.CellularPct = cmp.Or(feeder.CellularPct, &c.Links.CellularPct)
		feeder.UnreachablePct = cmp.Or(feeder.UnreachablePct, &c.Links.UnreachablePct)
		if feeder.Name == "" || feeder.Name == "all" || feeder.Region == "all" {
			return c.errorAt(path+"name", "a feeder needs a name, and neither it nor its region may be called all")
		}
		if _, ok := c.Weather.Zones[feeder.WeatherZone]; !ok {
			return c.errorAt(path+"weather_zone", "%s", unknown("weather zone", feeder.WeatherZone, c.Weather.Zones))
		}
		if err := cmp.Or(c.checkMix(path+"home_mix", feeder.HomeMix), c.checkMix(path+"unenrolled_home_mix", feeder.UnenrolledMix)); err != nil {
			return err
		}
	}
	return nil
}

func unknown[V any](kind, name string, known map[string]V) string {
	return fmt.Sprintf("there is no %s %q; choose from %s", kind, name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
}

func (c checker) checkMix(path, name string) error {
	mix, ok := c.HomeMixes[name]
	if !ok {
		return c.errorAt(path, "%s", unknown("home mix", name, c.HomeMixes))
	}
	if !mix.whole() {
		return c.errorAt("home_mixes_pct."+name, "the shares add up to %g, not 100", mix.Total())
	}
	for _, typeName := range mix.Types() {
		homeType, ok := c.HomeTypes[typeName]
		if !ok {
			return c.errorAt("home_mixes_pct."+name+"."+typeName, "%s", unknown("home type", typeName, c.HomeTypes))
		}
		if problem := homeType.problem(); problem != "" {
			return c.errorAt("home_types."+typeName, "%s", problem)
		}
	}
	return nil
}

func (t HomeType) problem() string {
	heaters := 0
	for _, size := range []Number{t.HeatPumpKW, t.ResistanceKW, t.FurnaceKW} {
		if size.Mean() > 0 {
			heaters++
		}
	}
	switch {
	case heaters > 1:
		return "give only one of heat_pump_kw, resistance_heat_kw and furnace_heat_kw"
	case heaters == 0 && t.BatteryKWh.Mean() == 0:
		return "give heat_pump_kw, resistance_heat_kw, furnace_heat_kw or battery_kwh"
	case t.StripKW.Mean() > 0 && t.HeatPumpKW.Mean() == 0:
		return "backup_strip_kw needs heat_pump_kw"
	case t.HeatPumpKW.Mean() == 0 && (t.Speeds != nil || t.Defrost != nil || t.LockoutBelowC.Given()):
		return "speeds, defrost and lockout_below_c need heat_pump_kw"
	case len(t.Speeds) > 1 && t.ReportsNameplate:
		return "a relay cannot choose among speeds, so give one speed or leave out reports_nameplate"
	case t.FurnaceKW.Mean() > 0 && t.BlowerKW.Mean() == 0:
		return "furnace_heat_kw needs blower_kw"
	case t.BatteryKWh.Mean() > 0 && t.BatteryKW.Mean() == 0:
		return "battery_kwh needs battery_kw"
	}
	return ""
}

func (c checker) checkTimeline() error {
	byID := map[string]*Step{}
	for i := range c.Timeline {
		step := &c.Timeline[i]
		if _, taken := byID[step.ID]; taken {
			return &Error{step.Line, "id", fmt.Sprintf("%q is already the id of another step", step.ID)}
		}
		if step.ID != "" {
			byID[step.ID] = step
		}
	}
	for _, step := range c.Timeline {
		if step.With != "" && !slices.ContainsFunc(c.Timeline, func(other Step) bool { return other.books(&step) }) {
			return &Error{step.Line, "with", fmt.Sprintf("no call of an event %q has the same at, and no with of its own", step.With)}
		}
		if step.Which.Pick == PickSite && c.Run.Sites == nil {
			return &Error{step.Line, "which", "pick: site needs run.sites"}
		}
		if step.Which.Pick == PickWorker && (c.Run.Workers == 0 || !step.Do.Stops()) {
			return &Error{step.Line, "which", "pick: worker needs run.workers, and a step that kills or pauses"}
		}
		first := &step
		for hops := 0; first.At.After != ""; hops++ {
			after := first.At.After
			if first = byID[after]; first == nil || hops > len(byID) {
				return &Error{step.Line, "at", fmt.Sprintf("no step with the id %q comes before this one", after)}
			}
		}
		if c.Instant(first.At.Time) < c.Start {
			return &Error{first.Line, "at", fmt.Sprintf("%s is before the run's start, %s", first.At.Time, c.Run.Start)}
		}
	}
	return nil
}

// checkScaled checks what depends on the scale: the size of the run and the names of split feeders.
func (c checker) checkScaled() error {
	var transformers, homes, enrolled float64
	numbered := 0
	for _, feeder := range c.Grid.Feeders {
		transformers += float64(feeder.Split) // each part has a name, even if it is left empty
		for _, class := range feeder.Transformers {
			transformers, numbered = transformers+float64(class.Count), numbered+class.Count
			homes += float64(class.Count) * float64(class.HomesEach+feeder.Unenrolled)
			enrolled += float64(class.Count) * float64(class.HomesEach)
		}
	}
	if enrolled == 0 || homes > maxHomes || transformers > maxTransformers {
		return c.errorAt("grid.feeders", "a run needs from 1 to %d homes, on at most %d transformers", maxHomes, maxTransformers)
	}
	feeders, names := map[string]bool{}, map[string]bool{}
	for i, feeder := range c.Grid.Feeders {
		for _, name := range feeder.Names() {
			if feeders[name] {
				return c.errorAt(fmt.Sprintf("grid.feeders.%d.name", i), "two feeders are called %q", name)
			}
			feeders[name], names[name] = true, true
		}
		names[feeder.Name], names[cmp.Or(feeder.Region, feeder.Name)] = true, true
	}
	for _, step := range c.Timeline {
		for _, name := range slices.Concat(step.Scope, step.Which.Scope) {
			if t, ok := ParseTransformer(name); !names[name] && (!ok || t >= numbered) && step.Expect != "error" {
				return &Error{step.Line, "scope", fmt.Sprintf("there is no region, feeder or transformer %q; the transformers are t0 to t%d", name, numbered-1)}
			}
		}
	}
	return nil
}

// Names returns the names of the feeders that f is split into: oak-1, oak-2 and so on, or just oak.
func (f *Feeder) Names() []string {
	if f.Split <= 1 {
		return []string{f.Name}
	}
	names := make([]string, f.Split)
	for i := range names {
		names[i] = fmt.Sprintf("%s-%d", f.Name, i+1)
	}
	return names
}

// ParseTransformer returns the number in a transformer's name. They are t0, t1 and so on, in the order of their feeders.
func ParseTransformer(name string) (int, bool) {
	t, err := strconv.Atoi(strings.TrimPrefix(name, "t"))
	return t, err == nil && t >= 0 && name == "t"+strconv.Itoa(t)
}

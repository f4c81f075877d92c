package estimate

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/schema"
)

var newYork, _ = localtime.NewZone("America/New_York")

// texts holds files by name. A name is its table's, or ends with a hyphen and that.
type texts map[string]string

func (files texts) with(name, text string) texts {
	files = maps.Clone(files)
	files[name] = text
	return files
}

func (files texts) read() (*Files, error) {
	options := schema.ImportOptions{TimeZone: newYork.String()}
	disk := fstest.MapFS{}
	sources := Sources{Paths: map[string][]string{}, Open: func(path string) (fs.File, error) { return disk.Open(path) }, Options: options}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		table := name[strings.LastIndex(name, "-")+1:]
		disk[name+".csv"], sources.Paths[table] = &fstest.MapFile{Data: []byte(files[name])}, append(sources.Paths[table], name+".csv")
	}
	return Read(sources, newYork)
}

func usualTerms() Terms {
	return Terms{Zone: newYork, Days: 3, Start: 17 * time.Hour, Length: 3 * time.Hour, Notice: 10 * time.Minute, Sample: DefaultSample, Seed: 1}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func quiet(string, float64) {}

// winter has a temperature every six hours from 10 January 2026, level on each day.
func winter(days ...float64) string {
	text := "time,temp_c\n"
	for i, c := range days {
		for hour := 5; hour < 24; hour += 6 {
			text += fmt.Sprintf("2026-01-%d %02d:00,%g\n", 10+i, hour, c)
		}
	}
	return text
}

// streets has so many transformers on each of some feeders, with ten homes each.
func streets(feeders, each int) string {
	text := "transformer_id,feeder,kva,other_homes\n"
	for i := range feeders * each {
		text += fmt.Sprintf("t%d,f%d,%d,10\n", i, i/each, 30+i%7*5+i/each%4*10)
	}
	return text
}

var small = texts{"transformers": streets(2, 3), "weather": winter(-5, -12, -8, -15, -3)}

func TestBadFilesAreRefusedWithTheirCause(t *testing.T) {
	const homes = "home_id,transformer_id\nh1,t0\n"
	for want, files := range map[string]texts{
		"transformers, line 3 (t1): kva":                          small.with("transformers", "transformer_id,feeder,kva\nt0,a,25\nt1,a,big\n"),
		`homes, line 3 (h2): transformer "t9" is neither`:         small.with("homes", homes+"h2,t9\n"),
		`b-homes.csv, line 2 (h2): transformer "t9"`:              small.with("a-homes", homes).with("b-homes", "home_id,transformer_id\nh2,t9\n"),
		`"t0" is in two files`:                                    small.with("b-transformers", streets(1, 1)),
		"needs confirming":                                        small.with("homes", homes).with("devices", "device_id,home_id,kind,rated_kw\nd,h1,heat_pump,90\n"),
		"weather: the header has no column temp_c":                small.with("weather", "time,wind\n2026-01-10 05:00,3\n"),
		"--map transformers.other_homes":                          small.with("transformers", "transformer_id,feeder,kva\nt0,a,25\n"),
		"has 90,000 homes":                                        small.with("transformers", "transformer_id,feeder,kva,other_homes\nt0,a,25,90000\n"),
		"if the file is in °F":                                    small.with("weather", winter(25, 19, 30)),
		"the weather covers no day":                               small.with("weather", "time,temp_c\n2026-01-10 12:00,-5\n2026-01-11 12:00,-5\n2026-01-12 12:00,-5\n"),
		`zone "default", but the weather's zones are north, west`: small.with("weather", "zone,time,temp_c\nnorth,2026-01-10 12:00,-5\nwest,2026-01-10 12:00,-5\n"),
		"the weather has none of those days":                      small.with("meter_history", "transformer_id,interval_end,load_kw\nt0,2025-12-01 01:00,9\nt0,2025-12-01 02:00,8\n"),
		"check its ids":                                           small.with("meter_history", "transformer_id,interval_end,load_kw\nx,2026-01-11 01:00,9\nx,2026-01-11 02:00,8\n"),
	} {
		read, err := files.read()
		if err == nil {
			_, err = Make(t.Context(), read, usualTerms(), quiet)
		}
		if _, ours := errors.AsType[Fault](err); !ours || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a fault with %q", err, want)
		}
	}
}

func TestTheColdestDaysThatTheWeatherCoversArePlayed(t *testing.T) {
	terms := usualTerms()
	files := must(small.with("weather", winter(-5, -12, -8, -15, -3, -30)).read()) // the last day has no night
	var got []int
	for _, d := range must(must(newFleet(files, &terms)).chooseDays()) {
		got = append(got, d.start.Day())
	}
	if !slices.Equal(got, []int{13, 11, 12}) {
		t.Errorf("played the days %v", got)
	}
}

func TestEnrolmentTakesHomesWithDevicesFirstAndNeverAMedicalOne(t *testing.T) {
	files := must(small.with("homes", "home_id,transformer_id,medical\na,t0,no\nb,t0,yes\nc,t1,no\nd,t1,no\n").
		with("devices", "device_id,home_id,kind,rated_kw\n1,a,heat_pump,3\n2,b,heat_pump,3\n3,c,baseboard,2\n4,c,baseboard,3\n").read())
	var before []bool
	for _, c := range []struct {
		pct  float64
		want int
	}{{0, 2}, {25, 16}, {50, 32}, {100, 63}} {
		terms := usualTerms()
		terms.EnrolmentPct = c.pct
		f := must(newFleet(files, &terms))
		var enrolled []bool
		for i, h := range f.homes {
			if enrolled = append(enrolled, h.enrolled); h.enrolled && h.medical || !h.enrolled && (len(h.devices) > 0 && !h.medical || before != nil && before[i]) {
				t.Errorf("at %g%%, home %d is %+v", c.pct, i, h)
			}
			if len(h.devices) == 2 && (h.rooms != 2 || h.heater.Rated != 5000) {
				t.Errorf("two baseboards became %+v", h.equipment)
			}
		}
		if before = enrolled; f.enrolled != c.want {
			t.Errorf("%g%% enrols %d homes, want %d", c.pct, f.enrolled, c.want)
		}
	}
}

func TestAMixIsDealtInItsShares(t *testing.T) {
	terms := usualTerms()
	terms.EnrolmentPct, terms.Mix = 50, must(ParseMix([]string{"Heat-Pump=30%", "baseboard=50", "battery=10"}))
	terms.OtherMix = must(ParseMix([]string{"furnace=100"}))
	counts := map[string]float64{}
	for _, h := range must(newFleet(must(small.with("transformers", streets(4, 200)).read()), &terms)).homes {
		counts[fmt.Sprint(h.enrolled, " ", h.heater.Kind)]++
		counts[fmt.Sprint(h.enrolled, " ", h.battery.Kind)]++
	}
	for name, pct := range map[string]float64{"true heat_pump": 30, "true resistance": 50, "true furnace": 20, "true battery": 10, "false furnace": 100, "false battery": 0} {
		if got := counts[name] / 40; math.Abs(got-pct) > 2.5 {
			t.Errorf("%s: %.1f%%, want %g", name, got, pct)
		}
	}
	for _, bad := range []string{"heatpump=3", "heat_pump", "heat_pump=NaN", "heat_pump=80,baseboard=30", "heat_pump=0.6,furnace=0.4", "battery=1,battery=2"} {
		if _, err := ParseMix(strings.Split(bad, ",")); err == nil {
			t.Errorf("%s was taken", bad)
		}
	}
}

func TestASampleStandsForEveryFeederOnceAndKeepsToItsSize(t *testing.T) {
	files := must(small.with("transformers", streets(40, 100)).read())
	for seed := range int64(3) {
		terms := usualTerms()
		terms.Seed, terms.EnrolmentPct, terms.Sample = seed, float64(10+45*seed), 5000
		groups := must(newFleet(files, &terms)).sample()
		var feeders, played int
		var work, loadKW, scaledKW float64
		for _, g := range groups {
			feeders, loadKW, scaledKW = feeders+len(g.feeders), loadKW+g.whole.limitKW, scaledKW+g.sample.limitKW*g.whole.transformers/g.sample.transformers
		}
		for _, b := range batchesOf(groups) {
			if work += b.work; b.work > 1.02*batchWork {
				t.Errorf("a batch has %.0f homes", b.work)
			}
			for _, p := range b.parts {
				played += len(p.transformers)
			}
		}
		if feeders != 40 || played != len(playedIn(groups)) || work < 4900 || work > 5600 || math.Abs(scaledKW/loadKW-1) > 0.01 {
			t.Errorf("seed %d: %d feeders, %d of %d transformers, %.0f homes, and %.0f kW of limits for %.0f", seed, feeders, played, len(playedIn(groups)), work, scaledKW, loadKW)
		}
	}
}

func TestMoneyIsThePricesTimesTheFigures(t *testing.T) {
	e := &Estimate{Terms: usualTerms(), Fleet: Area{Enrolled: 100, Low: 80, High: 130, NoEvent: Figures{Peak: 900},
		Ours: Figures{Firm: 100, Mean: 120, Peak: 760}, Plain: Figures{Firm: 50, Mean: 100, Peak: 920, Added: 4}}}
	m := Prices{Events: 10, Capacity: 100, Energy: 0.5, PerKWh: 0.25, PerHome: 30, Transformer: 500}.value(e)
	if m.Net.Ours != 10_000+1800-900-3000 || m.Net.Plain != -2000+1500-750-3000-2000 || m.Low != m.Net.Ours-2000 || m.High != m.Net.Ours+3000 {
		t.Errorf("got %+v", m)
	}
	for peak, want := range map[float64]float64{870: 3000, 800: 5000} {
		e.Fleet.Plain.Peak = peak
		if m := (Prices{Capacity: 100}).value(e); m.Net.Plain != want || m.Net.Ours != 10_000 {
			t.Errorf("with a plain programme that lowers the peak to %g, got %+v", peak, m)
		}
	}
	if m := (Prices{Events: 10}).value(e); m != nil {
		t.Errorf("no prices gave %+v", m)
	}
}

func written(e *Estimate) string {
	var all bytes.Buffer
	if err := errors.Join(e.WritePage(&all), e.WriteFeeders(&all), e.WriteTransformers(&all)); err != nil {
		panic(err)
	}
	return all.String()
}

func TestTheOrderOfRowsAndTheNumberOfCoresChangeNothing(t *testing.T) {
	short.Skip(t)
	terms := usualTerms()
	terms.Length, terms.Cooling, terms.HeatPumps = time.Hour, Quickly, VariableSpeed
	rows := strings.SplitAfter(small["transformers"], "\n")
	first := written(must(Make(t.Context(), must(small.read()), terms, quiet)))
	slices.Reverse(rows[1:])
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	second := written(must(Make(t.Context(), must(small.with("transformers", strings.Join(rows, "")).read()), terms, quiet)))
	if first != second || strings.Contains(first, "NaN") || strings.Contains(first, "Inf") {
		t.Errorf("got\n%s\nand then\n%s", first, second)
	}
}

// simulated has homes that lose a third less heat than an estimate would guess, on transformers that also serve homes with gas.
const simulated = `
grid:
  limit_x_nameplate: 1.3
  meters: {%s}
  feeders:
  - {name: elm, home_mix: typical, transformers: [{count: 25, kva: 50, homes_each: 16}], unenrolled_homes_per_transformer: 6, unenrolled_home_mix: gas}
home_mixes_pct: {gas: {gas_thermostat: 100}}
home_model: {heat_loss_kw_per_c: {lognormal_median: 0.085, sigma: 0.2}, %s}
timeline: [{at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 20}]
`

func simulate(meters, homeModel string, options scenario.Options) (*world.World, *Files) {
	w := world.New(must(scenario.Parse(fmt.Appendf(nil, simulated, meters, homeModel), "", options)))
	return w, filesOf(w)
}

func filesOf(w *world.World) *Files {
	files := texts{}
	for table, text := range FilesOf(w) {
		files[table] = string(text)
	}
	return must(files.read())
}

func TestHistoryShowsHowHomesAreBuiltAndWhatTheyDraw(t *testing.T) {
	short.Skip(t)
	const walls = "heat_capacity_kwh_per_c: {uniform: [0.9, 1.5]}, mass: {kwh_per_c: 6, coupling_kw_per_c: 2.5}"
	for name, c := range map[string]struct {
		meters, homeModel string
		cooling           Cooling
	}{
		"transformer meters": {"", "", Slowly},
		"house meters":       {"pct_of_transformers_without_meter: 100, house_meters: {interval_s: 900, lag_s: 0}", walls, Quickly},
	} {
		w, files := simulate(c.meters, c.homeModel, scenario.Options{})
		terms := usualTerms()
		f := must(newFleet(files, &terms))
		played := playedIn(f.sample())
		if err := f.fit(t.Context(), files, played, quiet); err != nil {
			t.Fatal(err)
		}
		var alike, lossKW, pumps float64
		for _, h := range f.homes {
			if h.enrolled && h.heater.Rated == 3000 {
				if pumps, lossKW = pumps+1, lossKW+h.lossKWPerC; h.build == (build{c.cooling, SingleSpeed}) {
					alike++
				}
			}
		}
		// A single-speed unit whose cycle fits an hour can pass for one of variable speed.
		if want := w.HomeModel.HeatLossKWPerC.Mean(); alike < 0.7*pumps || math.Abs(lossKW/pumps/want-1) > 0.12 {
			t.Errorf("%s: %.0f of %.0f homes have the true build, and they lose %.3f kW/°C for %.3f", name, alike, pumps, lossKW/pumps, want)
		}
		var fitted, truth float64
		end := w.Start.Time()
		lived := (&builder{model: f.scenario(end, end.Add(time.Minute))}).lay(f, []part{{transformers: played}})
		for i := range played {
			weeks := w.Weeks(i)
			for j, week := range lived.Weeks(i) {
				fitted, truth = fitted+series(week.Load[:]).mean(), truth+series(weeks[j].Load[:]).mean()
			}
		}
		if math.Abs(fitted/truth-1) > 0.04 || played[0].metered != (c.meters == "") {
			t.Errorf("%s: the homes draw %.0f kW for %.0f, and metered is %v", name, fitted/1000, truth/1000, played[0].metered)
		}
	}
}

// lived has all that a history can show beyond heat loss: light air, sun, night setbacks, coarse thermostats, and batteries that panels fill.
const lived = `
weather: {sun_by_hour: {0: 0, 7.5: 0, 9.5: 0.2, 12: 0.4, 14.5: 0.3, 17: 0, 24: 0}}
grid: {feeders: [{name: elm, home_mix: lived, transformers: [{count: 10, kva: 75, homes_each: 16}]}]}
devices: {temperature_step_c: 0.5}
home_mixes_pct: {lived: {gas_thermostat: 50, solar: 50}}
home_types:
  solar: {heat_pump_kw: 3.2, battery_kwh: 12, battery_kw: 5, battery_reserve_pct: 25, battery_start_pct: 100, battery_habit: evening, solar_kw: 6,
    defrost: {below_c: 4.4, every_min: 56.5, for_min: 3.5},
    speeds: [{heat_kw: {-15: 1.9, -8: 2.3, 8: 2.8}, draw_kw: {-15: 0.84, -8: 0.82, 8: 0.58}}, {heat_kw: {-15: 5.9, -8: 6.8, 8: 10.2}, draw_kw: {-15: 3.05, -8: 3, 8: 2.9}}]}
home_model:
  heat_capacity_kwh_per_c: {uniform: [0.8, 1]}
  mass: {kwh_per_c: 6, coupling_kw_per_c: {uniform: [1.4, 3.7]}}
  window_m2: 4
  night_setback: {pct_of_homes: 30, c: 2, from: d1 22:30, until: d2 06:00}
timeline: [{at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 20}]
`

func TestHistoryShowsAirSunSetbacksSensorsAndPanels(t *testing.T) {
	short.Skip(t)
	files, terms := filesOf(world.New(must(scenario.Parse([]byte(lived), "", scenario.Options{})))), usualTerms()
	f := must(newFleet(files, &terms))
	if err := f.fit(t.Context(), files, playedIn(f.sample()), quiet); err != nil {
		t.Fatal(err)
	}
	var air, setBack, variable, solarKW, sparePct series
	share := map[bool]float64{true: 1}
	for _, h := range f.homes {
		air, setBack = append(air, h.airKWhPerC), append(setBack, share[h.nightSetbackC > 1.5])
		if h.daily != nil {
			variable, solarKW, sparePct = append(variable, share[h.heatPumps == VariableSpeed]), append(solarKW, h.daily.solarKW), append(sparePct, h.daily.sparePct[16])
		}
	}
	for name, c := range map[string]struct{ got, least, most float64 }{
		"air":                     {air.mean(), 0.8, 1.1},
		"windows":                 {f.windowM2, 2.5, 6},
		"homes set back":          {setBack.mean(), 0.2, 0.4},
		"sensors' step":           {f.sensorStepC, 0.5, 0.5},
		"variable speed":          {variable.mean(), 0.85, 1},
		"panels":                  {solarKW.mean(), 4, 8},
		"spare charge at 16:00":   {sparePct.mean(), 60, 76},
		"bursts, which are none,": {f.model.HomeModel.Bursts.Sigma.Mean(), 0, 0.3},
	} {
		if !(c.got >= c.least && c.got <= c.most) {
			t.Errorf("%s: got %.2f, want %g to %g", name, c.got, c.least, c.most)
		}
	}
}

func TestTheTermsForEquipmentReachThePlayedHomes(t *testing.T) {
	short.Skip(t)
	files := must(small.read())
	terms := usualTerms()
	terms.Days, terms.Length, terms.EnrolmentPct, terms.Cooling, terms.HeatPumps = 1, time.Hour, 100, Slowly, SingleSpeed
	terms.Mix = Mix{"heat_pump_strips": 100}
	hour := func(terms Terms) (noEventKW, cutKW float64) {
		f := must(newFleet(files, &terms))
		groups := f.sample()
		played := &trial{day: must(f.chooseDays())[0]}
		if err := f.play(t.Context(), batchesOf(groups), []*trial{played}, nil, quiet); err != nil {
			t.Fatal(err)
		}
		sum := wholeOf(groups).totalOf(played.ours)
		return sum.noEvent.mean(), f.figuresOf(&sum).Mean
	}
	usualKW, usualCut := hour(terms)
	locked, cloud, hubs, coarse := terms, terms, terms, terms
	locked.LockoutC, cloud.CloudPct, hubs.HubPct, coarse.SensorStepC = new(-10.0), 100, 100, new(1.0)
	if kw, _ := hour(locked); kw < 1.3*usualKW {
		t.Errorf("with lockouts the homes draw %.0f kW, and without them %.0f", kw, usualKW)
	}
	for name, terms := range map[string]Terms{"a cloud": cloud, "hubs": hubs, "coarse sensors": coarse} {
		if kw, cut := hour(terms); kw != usualKW || cut == usualCut {
			t.Errorf("with %s the homes draw %.1f kW and give %.1f, against %.1f and %.1f", name, kw, cut, usualKW, usualCut)
		}
	}
}

func TestThePlainProgrammeIsTheBetterOfTwo(t *testing.T) {
	short.Skip(t)
	terms := usualTerms()
	terms.Days, terms.EnrolmentPct, terms.Cooling, terms.HeatPumps = 1, 100, Quickly, SingleSpeed
	// Switching every home off gives a large cut, and then a far larger peak.
	e := must(Make(t.Context(), must(small.read()), terms, quiet))
	if page := written(e); !strings.Contains(e.PlainDoes, "lowers thermostats") || !strings.Contains(page, "The other switches heating off") || e.Fleet.Plain.Firm <= 0 {
		t.Errorf("it %s, and gives %+v", e.PlainDoes, e.Fleet.Plain)
	}
}

func TestASimulatedFleetGivesWithinFifteenPercentOfTheEstimateFromItsFiles(t *testing.T) {
	short.Skip(t)
	w, files := simulate("", "", scenario.Options{Until: "d1 20:01"})
	_, result, err := virtual.Run(t.Context(), w, virtual.Options{Strategy: judge.StrategyLedger})
	if err != nil {
		t.Fatal(err)
	}
	terms := usualTerms()
	terms.Dates = []time.Time{w.Run.Date.Time}
	e := must(Make(t.Context(), files, terms, quiet))
	gave := *result.Events[0].Firm * float64(result.Homes)
	t.Logf("the fleet gave %.0f kW, and the estimate is %.0f", gave, e.Fleet.Ours.Given)
	firm := min(gave, result.Events[0].Admitted*float64(result.Homes))
	t.Logf("%.0f kW of that were promised, and the estimate is %.0f, from %.0f to %.0f", firm, e.Fleet.Ours.Firm, e.Fleet.Low, e.Fleet.High)
	if math.Abs(e.Fleet.Ours.Given/gave-1) > 0.15 || math.Abs(e.Fleet.Ours.Firm/firm-1) > 0.15 || e.BrokePromise || len(e.Builds) > 0 {
		t.Errorf("the estimate is %+v", e.Fleet)
	}
}

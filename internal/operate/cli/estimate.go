package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	sample "northmere.example/rebound/examples/estimate"
	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/sim/estimate"
	"northmere.example/rebound/schema"
)

// estimateFlags holds the flags of estimate. Those that are not in terms have yet to be parsed.
type estimateFlags struct {
	terms   estimate.Terms
	options schema.ImportOptions
	paths   map[string]*[]string // by table

	out, start            string
	lockoutC, sensorStepC float64
	dates, mix, otherMix  []string
}

func newEstimateCommand() *cobra.Command {
	e := &estimateFlags{paths: map[string]*[]string{}}
	command := &cobra.Command{
		Use:   "estimate",
		Short: "Estimate what your own fleet would give, from its import files and a past winter",
		Long: "Estimate what your own fleet would give, from its import files and a past winter. It needs no cluster.\n\n" +
			"It plays the coldest days on simulated homes, with the real planner and with a plain programme, and writes\n" +
			"estimate.html, feeders.csv and transformers.csv. With no files, it uses a small made-up utility.",
		Example: "  rebound estimate\n" +
			"  rebound estimate --transformers transformers.csv --map transformers.other_homes=customers \\\n" +
			"      --weather winter.csv --time-zone America/New_York --enrolment 20 --mix heat_pump=70,baseboard=20,water_heater=50",
		Args: cobra.NoArgs,
		RunE: e.run,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&e.out, "out", "rebound-estimate", "`directory` for the page and the CSV files")
	for _, table := range estimate.Tables {
		e.paths[table] = flags.StringArray(flagOf(table), nil, fileHelp(table))
	}
	readingFlags(flags, &e.options)
	flags.Lookup("time-zone").Usage = "the fleet's `zone`, such as America/New_York, which is also that of times without an offset"
	flags.BoolVarP(&e.options.Confirm, "yes", "y", false, "go ahead with files that an import would ask you to confirm")
	e.declareHomes(flags)
	e.declareEvents(flags)
	e.declarePrices(flags)
	flags.IntVar(&e.terms.Sample, "sample", estimate.DefaultSample, "play about this many `homes` at most, and scale up; one that is not enrolled counts as a quarter")
	flags.Int64Var(&e.terms.Seed, "seed", 1, "draw other homes")
	command.MarkFlagsMutuallyExclusive("days", "date")
	return command
}

func (e *estimateFlags) declareHomes(flags *pflag.FlagSet) {
	t := &e.terms
	flags.StringSliceVar(&t.Scope, "scope", nil, "keep to these feeders and regions")
	flags.Float64Var(&t.EnrolmentPct, "enrolment", 0, "`percent` of all homes that are enrolled (default: those with devices, or else 25)")
	flags.StringSliceVar(&e.mix, "mix", nil, "`name=percent` of the homes with no devices in the files, for any of "+strings.Join(estimate.MixNames(), ", "))
	flags.StringSliceVar(&e.otherMix, "other-mix", nil, "`name=percent` of the homes that are not enrolled, if they differ")
	flags.StringVar((*string)(&t.Cooling), "cooling", "", "slow or quick: how rooms cool, in homes with no device history (default: half of each)")
	flags.StringVar((*string)(&t.HeatPumps), "heat-pumps", "", "single-speed or variable-speed, in homes with no device history (default: half of each)")
	flags.Float64Var(&e.lockoutC, "lockout", 0, "outdoor `°C` below which single-speed heat pumps with strips use only those (default: they run in any cold)")
	flags.Float64Var(&e.sensorStepC, "sensor-step", 0, "the step in `°C` in which thermostats read, such as 0.5 (default: from device history, or else exact)")
	flags.Float64Var(&t.HubPct, "behind-hubs", 0, "`percent` of enrolled homes whose devices a hub drives")
	flags.Float64Var(&t.CloudPct, "through-cloud", 0, "`percent` of enrolled homes whose thermostats take timed holds, through their maker's cloud")
	flags.BoolVar(&t.AllMetered, "all-metered", false, "give every transformer a live meter, and not only those with a history")
}

func (e *estimateFlags) declareEvents(flags *pflag.FlagSet) {
	t := &e.terms
	flags.IntVar(&t.Days, "days", 3, "how many of the coldest days to play")
	flags.StringSliceVar(&e.dates, "date", nil, "play these `days` instead, such as 2018-01-06")
	flags.StringVar(&e.start, "start", "17:00", "the `time` of day at which each cut starts")
	flags.DurationVar(&t.Length, "for", 3*time.Hour, "each cut's length")
	flags.DurationVar(&t.Notice, "notice", 10*time.Minute, "how long before its start each cut is called")
	flags.Float64Var(&t.AskKWPerHome, "kw-per-home", 0, "the ask for each enrolled home (default: all that is available)")
	flags.Float64Var(&t.CeilingPct, "rebound-ceiling-pct", 0, ceilingHelp)
	flags.BoolVar(&t.Protect, "protect", false, "also protect every transformer, by having homes take turns")
}

func (e *estimateFlags) declarePrices(flags *pflag.FlagSet) {
	p := &e.terms.Prices
	flags.Float64Var(&p.Capacity, "capacity-price", 0, "what a firm kW that lowers the peak is worth for a year")
	flags.Float64Var(&p.Energy, "energy-price", 0, "what it is worth to move a kWh out of a peak")
	flags.Float64Var(&p.PerKWh, "pay-per-kwh", 0, "what residents are paid for each kWh that they cut")
	flags.Float64Var(&p.PerHome, "cost-per-home", 0, "what an enrolled home costs for a year")
	flags.Float64Var(&p.Transformer, "transformer-cost", 0, "what a larger transformer costs for a year")
	flags.IntVar(&p.Events, "events", 10, "how many cuts a year has")
	flags.StringVar(&p.Currency, "currency", "USD", "the prices' currency")
}

func (e *estimateFlags) run(command *cobra.Command, _ []string) error {
	sources, err := e.sources(command.ErrOrStderr())
	if err == nil {
		err = e.parse(sources.Options.TimeZone, command.Flags())
	}
	if err != nil {
		return exitError{2, err}
	}
	files, err := estimate.Read(sources, e.terms.Zone)
	if err != nil {
		return exitError{2, err}
	}
	for _, note := range files.Notes {
		fmt.Fprintln(command.ErrOrStderr(), printable(note))
	}
	if err := os.MkdirAll(e.out, 0o755); err != nil {
		return exitError{2, fmt.Errorf("--out: %w", err)}
	}
	result, err := estimate.Make(command.Context(), files, e.terms, tellProgress(command.ErrOrStderr()))
	if _, ours := errors.AsType[estimate.Fault](err); ours {
		return exitError{2, err}
	}
	if err != nil {
		return err
	}
	for _, warning := range result.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), warning)
	}
	const pageName = "estimate.html"
	for name, write := range map[string]func(io.Writer) error{pageName: result.WritePage, "feeders.csv": result.WriteFeeders, "transformers.csv": result.WriteTransformers} {
		if err := saveWhole(filepath.Join(e.out, name), write); err != nil {
			return err
		}
	}
	return writePage(command.OutOrStdout(), func(p page) {
		sumUpEstimate(p, result)
		p.line("Charts, transformers and every assumption: %s", filepath.Join(e.out, pageName))
	})
}

// sources returns the files that were named, or the sample if there are none.
func (e *estimateFlags) sources(stderr io.Writer) (estimate.Sources, error) {
	s := estimate.Sources{Paths: map[string][]string{}, Options: e.options, Open: func(path string) (fs.File, error) { return os.Open(path) }}
	for _, table := range estimate.Tables {
		paths := *e.paths[table]
		if len(paths) > 1 && !slices.Contains(fleetcsv.FleetTables, table) {
			return s, fmt.Errorf("--%s takes one file", flagOf(table))
		}
		for _, path := range paths {
			if sameFile(path, filepath.Join(e.out, "transformers.csv")) || sameFile(path, filepath.Join(e.out, "feeders.csv")) {
				return s, fmt.Errorf("--out: the results would replace %s; name another directory", path)
			}
			s.Paths[table] = append(s.Paths[table], path)
		}
	}
	switch {
	case len(s.Paths) == 0:
		fmt.Fprintln(stderr, "No files were given, so this is a small made-up utility. 'rebound estimate --help' says how to give your own.")
		s.Open, s.Options.TimeZone = sample.Files.Open, cmp.Or(s.Options.TimeZone, sample.TimeZone)
		s.Paths = map[string][]string{schema.TableTransformers: {"transformers.csv"}, schema.TableWeather: {"weather.csv"}}
	case s.Paths[schema.TableTransformers] == nil || s.Paths[schema.TableWeather] == nil || s.Options.TimeZone == "":
		return s, errors.New("an estimate of your own fleet needs --transformers, --weather and --time-zone")
	}
	return s, nil
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}

// parse completes the terms, and checks them.
func (e *estimateFlags) parse(zone string, flags *pflag.FlagSet) (err error) {
	t := &e.terms
	if t.Zone, err = localtime.NewZone(zone); err != nil {
		return fmt.Errorf("--time-zone: %w", err)
	}
	if t.Mix, err = estimate.ParseMix(e.mix); err != nil {
		return fmt.Errorf("--mix: %w", err)
	}
	if t.OtherMix, err = estimate.ParseMix(e.otherMix); err != nil {
		return fmt.Errorf("--other-mix: %w", err)
	}
	start, err := time.Parse("15:04", e.start)
	if err != nil {
		return fmt.Errorf("--start: %q is not a time of day such as 17:00", e.start)
	}
	t.Start = time.Duration(start.Hour())*time.Hour + time.Duration(start.Minute())*time.Minute
	for _, text := range e.dates {
		date, err := time.Parse(time.DateOnly, text)
		if err != nil {
			return fmt.Errorf("--date: %q is not a date such as 2018-01-06", text)
		}
		t.Dates = append(t.Dates, date)
	}
	if flags.Changed("lockout") {
		t.LockoutC = &e.lockoutC
	}
	if flags.Changed("sensor-step") {
		t.SensorStepC = &e.sensorStepC
	}
	return e.checkRanges(flags)
}

func (e *estimateFlags) checkRanges(flags *pflag.FlagSet) error {
	const mostDays, mostPrice = 31, 1e12
	t, p := &e.terms, &e.terms.Prices
	within := func(v, least, most float64) bool { return v >= least && v <= most }
	minutes := func(d, least, most time.Duration) bool { return d >= least && d <= most && d%time.Minute == 0 }
	for _, check := range []struct {
		flag  string
		sound bool
		use   string
	}{
		// A share such as 0.2 is far more often meant as a fifth than as one home in 500.
		{"enrolment", within(t.EnrolmentPct, 1, 100), "a percentage from 1 to 100, such as 20"},
		{"cooling", t.Cooling == estimate.Slowly || t.Cooling == estimate.Quickly, "slow or quick"},
		{"heat-pumps", t.HeatPumps == estimate.SingleSpeed || t.HeatPumps == estimate.VariableSpeed, "single-speed or variable-speed"},
		{"lockout", within(e.lockoutC, -40, 10), "-40 to 10, in °C"},
		{"sensor-step", within(e.sensorStepC, 0, 1), "0 to 1, in °C"},
		{"behind-hubs", within(t.HubPct, 0, 100), "a percentage from 0 to 100"},
		{"through-cloud", within(t.CloudPct, 0, 100-t.HubPct), "a percentage from 0 to 100, less --behind-hubs"},
		{"days", t.Days >= 1 && t.Days <= mostDays, "1 to 31"},
		{"date", len(t.Dates) <= mostDays, "31 days at most"},
		{"for", minutes(t.Length, 30*time.Minute, 6*time.Hour), "whole minutes from 30m to 6h"},
		{"notice", minutes(t.Notice, 5*time.Minute, 24*time.Hour), "whole minutes from 5m to 24h"},
		{"kw-per-home", within(t.AskKWPerHome, 0.01, 20), "0.01 to 20"},
		{"rebound-ceiling-pct", within(t.CeilingPct, 50, 1000), "50 to 1000"},
		{"sample", t.Sample >= 100, "100 or more"},
		{"events", p.Events >= 1 && p.Events <= 1000, "1 to 1000"},
		{"capacity-price", within(p.Capacity, 0, mostPrice), "0 or more"},
		{"energy-price", within(p.Energy, 0, mostPrice), "0 or more"},
		{"pay-per-kwh", within(p.PerKWh, 0, mostPrice), "0 or more"},
		{"cost-per-home", within(p.PerHome, 0, mostPrice), "0 or more"},
		{"transformer-cost", within(p.Transformer, 0, mostPrice), "0 or more"},
	} {
		if flags.Changed(check.flag) && !check.sound {
			return fmt.Errorf("--%s: use %s", check.flag, check.use)
		}
	}
	return nil
}

// tellProgress prints a line as each stage begins, and then every few seconds.
func tellProgress(w io.Writer) estimate.Progress {
	const quietFor = 5 * time.Second
	var stage string
	var began, spoke time.Time
	return func(doing string, done float64) {
		switch now := time.Now(); {
		case doing != stage:
			stage, began, spoke = doing, now, now
			fmt.Fprintf(w, "%s...\n", doing)
		case now.Sub(spoke) >= max(quietFor, now.Sub(began)/10) && done > 0:
			spoke = now
			left := time.Duration(float64(now.Sub(began)) * (1 - done) / done)
			fmt.Fprintf(w, "  %.0f%% done, about %s left\n", 100*done, max(left.Round(quietFor), quietFor))
		}
	}
}

// feedersSummed is the most feeders that the terminal lists.
const feedersSummed = 20

func sumUpEstimate(p page, e *estimate.Estimate) {
	f := &e.Fleet
	p.line("With %d of %d homes enrolled, the firm cut is %s, or %.2f kW for each. The range is %s to %s.",
		f.Enrolled, f.Homes, estimate.Power(f.Ours.Firm), f.Ours.Firm/float64(f.Enrolled), estimate.Power(f.Low), estimate.Power(f.High))
	p.gap()
	p.heading("", "PLAIN PROGRAMME", "REBOUND")
	p.row("Promised at the call", "-", estimate.Power(f.Ours.Promised))
	p.row("Given in the worst quarter hour", estimate.Power(f.Plain.Given), estimate.Power(f.Ours.Given))
	p.row("Firm cut", estimate.Power(f.Plain.Firm), estimate.Power(f.Ours.Firm))
	p.row("Peak load, "+estimate.Power(f.NoEvent.Peak)+" with no event", estimate.Power(f.Plain.Peak), estimate.Power(f.Ours.Peak))
	p.row(grouped.Sprintf("Transformers overloaded, of %d", f.Transformers), estimate.Whole(f.Plain.Added), estimate.Whole(f.Ours.Added))
	p.row("Residents who override", estimate.Whole(f.Plain.OverrodePct)+"%", estimate.Whole(f.Ours.OverrodePct)+"%")
	p.row("Hours under control", estimate.Tenths(f.Plain.PlanHours), estimate.Tenths(f.Ours.PlanHours))
	if e.Money != nil {
		p.row("Net value a year, "+e.Prices.Currency, estimate.Rounded(e.Money.Net.Plain), estimate.Rounded(e.Money.Net.Ours))
	}
	p.gap()
	p.line("Each day's firm cut is the lesser of what was promised and what was given. The plain programme %s.", e.PlainDoes)
	if does := e.PeakDoes(); does != "" {
		p.line("%s", does)
	}
	if len(e.Feeders) <= feedersSummed {
		p.gap()
		p.heading("FEEDER", "HOMES", "ENROLLED", "FIRM KW", "RANGE")
		for _, a := range e.Feeders {
			p.row(a.Name, a.Homes, a.Enrolled, estimate.Rounded(a.Ours.Firm), estimate.Rounded(a.Low)+" to "+estimate.Rounded(a.High))
		}
	}
	p.gap()
}

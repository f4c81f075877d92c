package scenario

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/scenarios"
)

const oneFeeder = "grid:\n  feeders: [{name: elm, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 20}]}]\n"

func mustParse(t *testing.T, text, folder string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text), folder, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestScaleRoundsUp(t *testing.T) {
	s, err := Load("../../../../scenarios/northmere.yaml", Options{Scale: 0.02, Until: "d1 18:00"})
	if err != nil {
		t.Fatal(err)
	}
	valley := s.Grid.Feeders[0]
	got := []int{valley.Transformers[0].Count, valley.Split, s.Grid.Feeders[2].Split, s.Timeline[2].Devices, int(s.End.Minute() - s.Start.Minute())}
	if want := []int{300, 3, 1, 4000, 120}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestMapsMergeAndTablesReplace(t *testing.T) {
	s := mustParse(t, oneFeeder+`
home_types:
  heat_pump: &big {heat_pump_kw: 4}
  quick: {<<: *big, compressor_min_on_s: 60}
home_mixes_pct: {typical: {baseboard: 100}, electric: {heat_pump: 60, baseboard: 0}}
home_model: {heat_pump_cop_by_outdoor_c: {0: 3, -10: 2}, heat_loss_kw_per_c: {uniform: [0.1, 0.3]}}
`, "")
	got := []float64{
		s.HomeTypes["heat_pump"].HeatPumpKW.Mean(), s.HomeTypes["heat_pump"].MinOffS.Mean(), s.HomeTypes["quick"].HeatPumpKW.Mean(),
		s.HomeMixes["typical"]["heat_pump"], s.HomeMixes["electric"]["heat_pump_strips"],
		s.HomeModel.COP.At(-25), s.HomeModel.COP.At(-5), s.HomeModel.HeatLossKWPerC.Mean(),
	}
	if want := []float64{4, 300, 4, 0, 40, 2, 2.5, 0.2}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"sead: 1": `unknown key "sead"`,
		"links: {one_way_delay_s: {wifi: {q: 1}}}":                                                                            `unknown key "q"`,
		"home_model: {setpoint_c: {normal: 1}}":                                                                               `unknown key "normal"`,
		"home_model: {setpoint_c: 90}":                                                                                        "out of range",
		"run: {servers: 2.5}":                                                                                                 "whole number",
		"run: {end: d1 15:00}":                                                                                                "after the start",
		"run: {time_zone: Mars}":                                                                                              "not a time zone",
		"home_mixes_pct: {typical: {heat_pump: 1}}":                                                                           "add up to 46",
		"timeline: [{at: d1 17:00, do: dance}]":                                                                               "unknown step",
		"timeline: [{at: d1 17:00, do: add_server, gap_s: 1}]":                                                                `unknown key "gap_s"`,
		"timeline: [{at: d1 17:00, do: cut_links, for_min: 1}]":                                                               "either",
		"timeline: [{at: d1 25:00, do: add_server}]":                                                                          "not a time",
		"timeline: [{at: {after: a}, id: a, do: add_server}]":                                                                 "comes before",
		"timeline: [{at: d1 17:00, do: grid_outage, scope: oak, for_min: 1}]":                                                 `no region, feeder or transformer "oak"`,
		"timeline: [{at: d1 17:00, do: kill_servers, which: {pick: oldest}}]":                                                 "not one of",
		"timeline: [{at: d1 17:00, do: kill_servers, which: {pick: worker}}]":                                                 "needs run.workers",
		"timeline: [{at: d1 17:00, do: extend_event, event: E1, operator: someone}]":                                          `"by_min" is missing`,
		"weather: {outdoor_c_by_zone: {default: {csv: missing.csv, from: 2018-01-06}}}":                                       "missing.csv",
		"timeline: [{at: d1 17:00, do: protect, scope: t2}]":                                                                  "t0 to t1",
		"timeline: [{at: d1 17:00, do: call_event, event: a, start: d1 18:00, duration_min: 1}]":                              "or shape",
		"timeline: [{at: d1 17:00, do: call_event, event: a, start: d1 18:00, shape: []}]":                                    "at least one step",
		"timeline: [{at: d1 17:00, do: call_event, event: a, with: a, start: d1 18:00, duration_min: 1, ask_kw_per_home: 1}]": "same at",
		"home_types: &types {loop: {<<: *types}}":                                                                             "unknown key",
		"home_types: {a: &a {<<: {<<: *a}}}":                                                                                  "circle",
	} {
		_, err := Parse([]byte(oneFeeder+text), t.TempDir(), Options{})
		if fault, ok := errors.AsType[*Error](err); !ok || fault.Line != 3 || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want line 3 and %q", text, err, want)
		}
	}
}

func TestLocalTimesCrossAClockChange(t *testing.T) {
	s := mustParse(t, oneFeeder+"run: {date: 2027-03-13, start: d1 16:00, end: d2 16:00}", "")
	if got := s.End.Sub(s.Start); got != 23*protocol.Hour {
		t.Errorf("the run lasts %v, want 23 hours", got.Duration())
	}
	for _, local := range []Time{{2, 16 * protocol.Hour}, {-3, 200}} {
		if got := s.Local(s.Instant(local)); got != local {
			t.Errorf("%v came back as %v", local, got)
		}
	}
}

func TestDataFiles(t *testing.T) {
	folder := t.TempDir()
	for name, text := range map[string]string{
		"weather.csv": "time,temp_c\n2018-01-06T12:00:00-05:00,-10\n2018-01-07T12:00:00-05:00,-34\n",
		"loads.csv":   "minute,a,b\n1,0.5,1\n2,0.25,2\n",
	} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s := mustParse(t, oneFeeder+"home_model: {base_load_csv: loads.csv}\nweather: {outdoor_c_by_zone: {default: {csv: weather.csv, from: 2018-01-06}}}", folder)
	if got := s.Weather.Zones["default"].Outdoor.At(float64(s.Start.Minute())); got != -14 {
		t.Errorf("it is %v C at 16:00, want -14", got)
	}
	if got := s.HomeModel.Profiles; len(got) != 2 || !slices.Equal(got[1], []float32{1, 2}) {
		t.Errorf("profiles are %v", got)
	}
}

func TestLognormalDraws(t *testing.T) {
	number, stream := mustParse(t, oneFeeder, "").HomeModel.BaseLoadKW, chance.New(1)
	const draws = 200_000
	var sum float64
	for range draws {
		sum += number.Draw(&stream)
	}
	if want := 0.8 * math.Exp(0.08); math.Abs(sum/draws-want) > 0.003 {
		t.Errorf("the mean is %v, want %v", sum/draws, want)
	}
}

func TestAgendaFollowsAcknowledgements(t *testing.T) {
	s := mustParse(t, oneFeeder+`timeline:
- {at: d1 18:00, do: add_server}
- {at: {after: first}, do: add_server}
- {at: d1 17:00, id: first, do: add_server}`, "")
	agenda := NewAgenda(s)
	var order []int
	for now := agenda.Next(); now != timed.Never; now = agenda.Next() {
		step, _ := agenda.Take(now)
		order = append(order, step)
		agenda.Acknowledge(step, now+1)
	}
	if want := []int{2, 1, 0}; !slices.Equal(order, want) {
		t.Errorf("steps came as %v, want %v", order, want)
	}
}

func TestAStepThatIsDueAsTheRunEndsIsLeft(t *testing.T) {
	s := mustParse(t, oneFeeder+"timeline: [{at: d1 17:00, do: add_server}]", "")
	s.End = s.Instant(s.Timeline[0].At.Time)
	if _, taken := NewAgenda(s).Take(s.End); taken {
		t.Error("it was taken")
	}
}

func FuzzParse(f *testing.F) {
	names, _ := fs.Glob(scenarios.Files, "*.yaml")
	for _, name := range names {
		text, _ := scenarios.Files.ReadFile(name)
		f.Add(text)
	}
	f.Add([]byte(oneFeeder + "home_types: {a: &a {<<: *a}}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if strings.Contains(string(text), "csv") {
			t.Skip("the input could name any file")
		}
		s, err := Parse(text, "", Options{})
		if _, ok := errors.AsType[*Error](err); !ok && (err != nil || s.End <= s.Start) {
			t.Errorf("got %v and no usable scenario", err)
		}
	})
}

func TestCallsBookedTogether(t *testing.T) {
	s := mustParse(t, oneFeeder+`timeline:
- {at: d1 17:00, do: call_event, event: b, with: a, start: d2 06:00, shape: [{for_min: 30, ask_kw_per_home: 2}, {for_min: 90, ask_kw_per_home: 1}]}
- {at: d1 17:00, do: call_event, event: a, start: d1 18:00, duration_min: 60, ask_kw_per_home: 1}`, "")
	if first, second := s.Together(0), s.Together(1); first != nil || !slices.Equal(second, []int{1, 0}) {
		t.Errorf("the steps book %v and %v", first, second)
	}
	if shaped := s.Timeline[0]; shaped.DurationMin != 120 || shaped.AskKWPerHome != 1.25 {
		t.Errorf("the shape is %d minutes of %v kW", shaped.DurationMin, shaped.AskKWPerHome)
	}
}

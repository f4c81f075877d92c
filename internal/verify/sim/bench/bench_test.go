package bench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/scenarios"
)

func speed(t *testing.T, replacements ...string) *bench {
	t.Helper()
	text, err := scenarios.Files.ReadFile("speed.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse([]byte(strings.NewReplacer(replacements...).Replace(string(text))), "", scenario.Options{Scale: 0.001})
	if err != nil {
		t.Fatal(err)
	}
	return &bench{world: world.New(s), samples: map[measure][]float64{}}
}

func TestOnlyAScenarioInRealTimeThatBeginsAtRestIsTimed(t *testing.T) {
	if err := Check(speed(t).world); err != nil {
		t.Error(err)
	}
	if Check(speed(t, "clock_speedup_x: 1", "clock_speedup_x: 2").world) == nil {
		t.Error("a sped-up scenario was accepted")
	}
	if Check(speed(t, "16:45:40", "16:45:20").world) == nil {
		t.Error("a call during the measurement at rest was accepted")
	}
}

func TestFiguresAreFiledByWhatTheTimelineDid(t *testing.T) {
	b := speed(t)
	b.takeResult(&judge.Result{Events: []judge.EventResult{{Event: "E1", ArmedP99: new(1.0)}, {Event: "E2", ArmedP99: new(2.0)}}})
	if !slices.Equal(b.samples[armed], []float64{1}) || !slices.Equal(b.samples[armedWithKill], []float64{2}) || b.samples[reconnect] != nil {
		t.Errorf("filed %v", b.samples)
	}
	for after, want := range map[protocol.Millis]measure{220 * protocol.Second: killedVotes, 255 * protocol.Second: emptyVotes} {
		if b.Clock = (clock.Clock{Start: b.world.Start.Add(after), Speed: 1}); b.returnMeasure() != want {
			t.Errorf("a return after %v s was filed as %q", after.Seconds(), b.returnMeasure().Name)
		}
	}
}

func TestDrillsAreAScenarioThatCanBeTimedAndDifferWithEachDraw(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(20) {
		text, path := Drills(speed(t).world.Scenario, rand.New(rand.NewPCG(seed, 0))), filepath.Join(t.TempDir(), DrillsFile)
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := scenario.Load("../../../../scenarios/speed.yaml", scenario.Options{Scale: 0.001, With: path})
		if err != nil {
			t.Fatal(err)
		}
		b := &bench{world: world.New(s)}
		if err := Check(b.world); err != nil || !b.drilled() || !b.killedAtCall(withKill) || b.killedAtCall(unpreviewed) {
			t.Fatalf("%v:\n%s", err, text)
		}
		drawn[string(text)] = true
	}
	if len(drawn) != 20 || speed(t).drilled() {
		t.Errorf("20 draws gave %d timelines", len(drawn))
	}
}

func TestCensusSumsNodesByRole(t *testing.T) {
	metrics, err := parseMetrics(strings.NewReader(`# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total 1.5
# TYPE rebound_gateway_connections gauge
rebound_gateway_connections 100
# TYPE rebound_dropped_total counter
rebound_dropped_total{at="gateway",reason="telemetry_shed"} 7
`))
	if err != nil {
		t.Fatal(err)
	}
	c := census{dropped: map[string]float64{}}
	for _, role := range []identity.NodeRole{identity.Gateway, identity.Server, identity.Gateway} {
		c.add(role, metrics)
	}
	if c.gateways != (usage{nodes: 2, cpuSeconds: 3, connections: 200}) || c.servers.cpuSeconds != 1.5 || c.dropped["telemetry_shed"] != 21 {
		t.Errorf("counted %+v", c)
	}
}

func TestTheWorstSampleIsHeldAgainstTheTarget(t *testing.T) {
	b := speed(t)
	b.record(preview, 0.5)
	b.record(preview, 1.25)
	b.record(homeRecord, 0.01)
	var out strings.Builder
	b.figures().Print(&out)
	if text := strings.Join(strings.Fields(out.String()), " "); !strings.Contains(text, "preview 1.25 s 2 0.5 MISSED") || strings.Count(text, "MISSED") != 1 {
		t.Errorf("printed:\n%s", &out)
	}
}

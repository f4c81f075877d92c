package planner

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// TestFirmCutIsNearTheOptimum compares the planner, which knows only what a dispatcher
// sees, with a linear program that knows every house. The program may also run a heater
// at part power and needs no reserve, so no controller can beat it.
func TestFirmCutIsNearTheOptimum(t *testing.T) {
	short.Skip(t)
	if _, err := exec.LookPath("cbc"); err != nil {
		t.Skip("needs the cbc solver")
	}
	for _, c := range []struct {
		name         string
		limit        protocol.Watts
		batteryEvery int
		length       protocol.Minute
		leastShare   float64
	}{
		{"roomy, 3 h", roomy, 0, 180, 0.7},
		{"roomy with batteries, 3 h", roomy, 7, 180, 0.7},
		{"roomy, 1 h", roomy, 0, 60, 0.85},
		{"tight, 3 h", tight, 0, 180, 0.7},
		{"very tight, 2 h", 50_000, 0, 120, 0.5},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newStreet(t, 5, c.limit, c.batteryEvery)
			order := s.order(10, c.length, 5000)
			best := solve(t, s.program(order))
			s.call(order)
			s.runUntil(order.End + night)
			s.wantRecovered()
			firm, _ := s.cuts(order.Start, order.End)
			t.Logf("firm %.0f W a home; optimum %.0f W; %.0f%%", firm, best, 100*firm/best)
			if firm < c.leastShare*best || firm > 1.01*best {
				t.Errorf("want from %.0f%% to 100%% of the optimum", 100*c.leastShare)
			}
		})
	}
}

// program writes the best flat cut, in watts for each home, as a linear program in CPLEX LP format.
// Its bounds are the guards: the limit, the floor, 103% of the peak, and recovery in 6 and 9 hours.
func (s *street) program(order Order) string {
	const length = 0.25 // of a step, in hours
	var rows, bounds strings.Builder
	cutSteps := int(order.End-order.Start) / 15
	steps, homes := cutSteps+9*4, float64(s.homes())
	var lastDroops []string
	for k := range steps {
		m := order.Start + 15*protocol.Minute(k)
		other := household(m + 7).KW()
		var section []string
		for i, tr := range s.transformers {
			var draws []string
			for j, home := range tr.homes {
				name := func(kind string, k int) string { return fmt.Sprintf("%s%d_%d_%d", kind, i, j, k) }
				// d is the droop at the start of a step, and p the heater's draw.
				gain := length / home.capacity
				fmt.Fprintf(&rows, "%s - %g %s + %g %s = %g\n", name("d", k+1), 1-gain*home.loss, name("d", k), gain*cop, name("p", k), gain*home.loss*(setpoint-outdoors))
				deepest := home.enrolment.FloorBelow.C()
				if k+1 >= cutSteps+6*4 {
					deepest = 0.5
				}
				fmt.Fprintf(&bounds, "0 <= %s <= 3\n-0.5 <= %s <= %g\n", name("p", k), name("d", k+1), deepest)
				if k == 0 {
					fmt.Fprintf(&bounds, "%s = %g\n", name("d", 0), max(-0.5, setpoint-home.indoor))
				}
				if draws = append(draws, name("p", k)); k == steps-1 {
					lastDroops = append(lastDroops, name("d", steps))
				}
				if home.battery.nameplate == nil {
					continue
				}
				// e is the energy that the battery lacks, and b its draw, which cannot turn the home's meter backwards.
				fmt.Fprintf(&rows, "%s - %s + %g %s = 0\n%s + %s >= %g\n", name("e", k+1), name("e", k), length, name("b", k), name("b", k), name("p", k), -other)
				fmt.Fprintf(&bounds, "-5 <= %s <= 5\n0 <= %s <= 6\n", name("b", k), name("e", k+1))
				if draws = append(draws, name("b", k)); k == 0 {
					fmt.Fprintf(&rows, "%s = 0\n%s <= 0.5\n", name("e", 0), name("e", steps))
				}
			}
			fmt.Fprintf(&rows, "%s <= %g\n", strings.Join(draws, "\n + "), tr.limit.KW()-other*float64(len(tr.homes)))
			section = append(section, draws...)
		}
		if sum := strings.Join(section, "\n + "); k < cutSteps {
			fmt.Fprintf(&rows, "%s + %g firm <= %g\n", sum, homes/1000, (s.normal(m)/1000-other)*homes)
		} else {
			fmt.Fprintf(&rows, "%s <= %g\n", sum, (1.03*s.normal(evening+93)/1000-other)*homes)
		}
	}
	fmt.Fprintf(&rows, "%s <= %g\n", strings.Join(lastDroops, "\n + "), 0.25*homes)
	return "Maximize\n firm\nSubject To\n" + rows.String() + "Bounds\n" + bounds.String() + "End\n"
}

func solve(t *testing.T, program string) (optimum float64) {
	t.Helper()
	in, out := filepath.Join(t.TempDir(), "cut.lp"), filepath.Join(t.TempDir(), "solution")
	if err := os.WriteFile(in, []byte(program), 0o600); err != nil {
		t.Fatal(err)
	}
	log, err := exec.CommandContext(t.Context(), "cbc", in, "solve", "solution", out).CombinedOutput()
	if err != nil {
		t.Fatalf("cbc: %v\n%s", err, log)
	}
	solution, err := os.ReadFile(out)
	if err != nil {
		t.Fatalf("%v\n%s", err, log)
	}
	if _, err := fmt.Sscanf(string(solution), "Optimal - objective value %g", &optimum); err != nil {
		t.Fatalf("cbc found no optimum: %.100s", solution)
	}
	return max(optimum, -optimum) // some versions report the negated objective
}

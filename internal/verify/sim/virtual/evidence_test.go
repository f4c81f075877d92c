package virtual

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// provenTown has room in its ask, and so leaves out a tenth. Its devices' watts are too high, and some of its homes move, opt out or override.
const provenTown = `
run: {start: d1 14:00, end: d2 19:10}
devices: {power_error_pct: 15}
grid:
  limit_x_nameplate: 1.5
  pct_of_homes_on_wrong_transformer: 2
  meters: {pct_of_transformers_without_meter: 100%s}
  feeders: [{name: oak, home_mix: typical, split_into_feeders: 3, transformers: [{count: 66, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:05, do: call_event, event: E1, start: d1 %s, duration_min: 90, ask_kw_per_home: 0.5}
- {at: d1 16:20, do: opt_out_homes, scope: all, homes: 60, for_min: 2000}
- {at: d1 17:30, do: override_wave, scope: all, pct_of_homes: 3, within_min: 10}
- {at: d1 17:45, do: kill_servers, which: {pick: busiest}, restart_after_s: 120}
- {at: d1 %s, do: correct_transformer_map, scope: all, pct_of_errors: 100}
`

func TestRowsAddUpToTheHoldoutsTotalAndAnEvaluatorFindsTheSame(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, night := range map[string]string{
		"by devices":      fmt.Sprintf(provenTown, "", "17:10", "17:50"),
		"by house meters": fmt.Sprintf(provenTown, ", house_meters: {interval_s: 900, lag_s: 3600}", "17:00", "20:00"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var evidence []schema.Evidence
			var report schema.Reduction
			watch(t, night, func(minutes protocol.Minute, b *backend.Backend) {
				must[int](t)(0, b.CloseEvents(t.Context()))
				switch minutes {
				case 5:
					must[int](t)(0, b.SetProgramme(t.Context(), "ana", winter(b, schema.Programme{})))
				case 4 * 60:
					checkHoldoutIsSecret(t, b)
				case 6 * 60:
					checkScaledRows(t, b, false)
				case 29 * 60:
					report = checkScaledRows(t, b, true)
					evidence = collect(t, func(yield func(schema.Evidence) error) error { return b.Evidence(t.Context(), 1, yield) })
				}
			})
			if report.Holdout == nil || len(evidence) != 1320 || report.Holdout.MeteredHomes > 0 != (name == "by house meters") {
				t.Fatalf("%d homes have evidence, and the holdout is %+v", len(evidence), report.Holdout)
			}
			checkIntervals(t, evidence)
			checkEvaluation(t, evidence, report)
		})
	}
}

func rowsOf(t *testing.T, b *backend.Backend) []schema.Settlement {
	return collect(t, func(yield func(schema.Settlement) error) error { return b.Settlement(t.Context(), 1, yield) })
}

func checkHoldoutIsSecret(t *testing.T, b *backend.Backend) {
	for _, row := range rowsOf(t, b) {
		if row.RestsOn == schema.RestsOnStratumMean {
			t.Errorf("in the cut, %+v names a home that is left out", row)
		}
	}
	drawn, _, _ := drawOf(b, 1)
	if home, ids := must[schema.Home](t)(b.Home(t.Context(), drawn[0])), must[[]protocol.EventID](t)(b.HoldingOut(t.Context())); len(home.InHoldoutOf) > 0 || len(ids) != 1 {
		t.Errorf("in the cut, a home is said to be in the holdouts of %v, and the lists of %v are withheld", home.InHoldoutOf, ids)
	}
	for _, without := range [][]protocol.EventID{nil, {1}} {
		if use := must[schema.SeasonUse](t)(b.SeasonUse(t.Context(), "winter", without, 1)); use.List[0].Events != 1-len(without) {
			t.Errorf("without the events %v, the home that has served most is %+v", without, use.List[0])
		}
	}
	if err := b.Evidence(t.Context(), 1, func(schema.Evidence) error { return nil }); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("in the cut, the evidence is answered with %v", err)
	}
}

func checkScaledRows(t *testing.T, b *backend.Backend, final bool) schema.Reduction {
	report := must[schema.Reduction](t)(b.Reduction(t.Context(), 1, schema.ReductionQuery{}))
	total := must[schema.SettlementTotal](t)(b.SettlementTotal(t.Context(), 1))
	var held, leftOut, excused schema.SettledSum
	seen := map[string]bool{}
	for _, r := range rowsOf(t, b) {
		if byHand := r.BaselineKWh - r.ActualKWh - r.OtherEventsKWh - r.UnearnedKWh - r.PooledKWh + r.HoldoutKWh; math.Abs(byHand-r.ReductionKWh) > 1e-3 || r.Final != final || seen[r.Home] {
			t.Errorf("%+v does not add up, comes twice, or is wrongly final", r)
			break
		}
		switch seen[r.Home] = true; {
		case r.RestsOn != schema.RestsOnStratumMean:
			held = held.Plus(r.Sum())
		case len(must[schema.Home](t)(b.Home(t.Context(), r.Home)).InHoldoutOf) != 1:
			t.Errorf("%s is paid as one of the holdout, and its page does not say so", r.Home)
		case len(must[schema.Home](t)(b.Home(t.Context(), r.Home)).OptOuts) > 0:
			excused = excused.Plus(r.Sum())
		default:
			leftOut = leftOut.Plus(r.Sum())
		}
	}
	t.Logf("%.1f kWh, of which the model had %+v, scaled by %.3f. Held: %+v. Left out: %+v, and %d with no pay", report.CutKWh, report.Holdout, total.ScaledBy, held, leftOut, excused.Homes)
	if all := held.Plus(leftOut).Plus(excused); math.Abs(held.SettledKWh-report.CutKWh) > 0.002*report.CutKWh || math.Abs(total.UnsettledKWh) > 0.5 || all.Homes != total.Homes || all.Provisional != total.Provisional {
		t.Errorf("the rows are %+v, their total %+v, and the report has %.1f kWh", all, total, report.CutKWh)
	}
	// Were they paid what they would have earned, every home in scope would have the same mean.
	want := report.CutKWh / float64(report.Homes-total.Holdouts)
	if mean := leftOut.SettledKWh / float64(leftOut.Homes+excused.Homes); total.Holdouts < schema.FewestLeftOut || math.Abs(mean/want-1) > 0.12 || excused.Homes == 0 || excused.SettledKWh != 0 {
		t.Errorf("%d homes were left out, and are paid %.2f kWh each, and the others %.2f", total.Holdouts, mean, want)
	}
	if !final {
		return report
	}
	var holdouts int
	var kWh float64
	for _, line := range collect(t, func(yield func(schema.StatementLine) error) error {
		return b.DraftLines(t.Context(), "winter", schema.Period{}, yield)
	}) {
		holdouts, kWh = holdouts+line.Holdouts, kWh+line.HoldoutKWh
	}
	if holdouts != total.Holdouts || math.Abs(kWh-total.HoldoutKWh) > 1e-6 || math.Abs(total.SettledKWh-held.SettledKWh-kWh) > 1e-6 {
		t.Errorf("the statement has %.3f kWh for %d holdouts, and the settlement is %+v", kWh, holdouts, total)
	}
	return report
}

// checkIntervals requires every quarter hour from the call on, but for devices that had yet to be heard, and those of the cut to hold its energy.
func checkIntervals(t *testing.T, evidence []schema.Evidence) {
	var unheard int
	for _, home := range evidence {
		var within, touching float64
		for i, kWh := range home.DevicesKWh {
			from := home.From.Add(time.Duration(i) * 15 * time.Minute)
			switch until := from.Add(15 * time.Minute); {
			case kWh == nil && until.After(home.Start):
				t.Fatalf("home %s has nothing from %v", home.Home, from)
			case kWh == nil && from.After(home.Start.Add(-45*time.Minute)):
				unheard++
			case kWh == nil || !until.After(home.Start) || !from.Before(home.End):
			case from.Before(home.Start) || until.After(home.End):
				touching += 5 // a large home's most
			default:
				within += *kWh
			}
		}
		if math.Abs(home.CutKWh-within) > touching+0.01 || !home.Final {
			t.Fatalf("home %s drew %.3f kWh in the cut, and %.3f in its quarter hours; final: %t", home.Home, home.CutKWh, within, home.Final)
		}
	}
	if unheard > len(evidence)/100 {
		t.Errorf("%d quarter hours before the cut are missing", unheard)
	}
}

// exporter serves evidence that has been gathered, since a simulation's backend ends with it.
type exporter struct {
	api.Backend
	evidence []schema.Evidence
}

func (exporter) Authenticate(context.Context, string) (schema.Operator, error) {
	return schema.Operator{Name: "eve", Role: schema.RoleViewer}, nil
}
func (exporter) CheckCaller(context.Context) error           { return nil }
func (exporter) Receive(ctx context.Context) context.Context { return ctx }
func (e exporter) Evidence(_ context.Context, _ protocol.EventID, yield func(schema.Evidence) error) (err error) {
	for i := 0; err == nil && i < len(e.evidence); i++ {
		err = yield(e.evidence[i])
	}
	return err
}

func checkEvaluation(t *testing.T, evidence []schema.Evidence, report schema.Reduction) {
	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/events/1/evidence?format=csv", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer eve")
	api.New(exporter{evidence: evidence}, slog.New(slog.DiscardHandler)).ServeHTTP(answer, request)
	export, meters := filepath.Join(t.TempDir(), "evidence.csv"), filepath.Join(t.TempDir(), "meters.csv")
	must[int](t)(0, os.WriteFile(export, answer.Body.Bytes(), 0o600))
	must[int](t)(0, os.WriteFile(meters, likeDays(evidence[:3], report), 0o600))
	said, err := exec.CommandContext(t.Context(), "python3", "../../../../examples/evaluate/evaluate.py", export, "--meters", meters).CombinedOutput()
	t.Logf("%d bytes a home:\n%s", answer.Body.Len()/len(evidence), said)
	figures := func(prefix, format string, into ...any) {
		_, line, _ := strings.Cut(string(said), "\n"+prefix+": ")
		if _, unread := fmt.Sscanf(line, format, into...); err != nil || unread != nil {
			t.Fatalf("it gives nothing for %q: %v, %v", prefix, err, unread)
		}
	}
	var model, total, band, standard float64
	figures("model", "%f", &model)
	figures("holdout", "%f kWh +/- %f", &total, &band)
	figures("ten in ten", "%f", &standard)
	if h := report.Holdout; math.Abs(model-h.ModelledKWh) > 0.5 || math.Abs(total-h.AloneKWh) > 0.5 || math.Abs(band/h.AloneErrorKWh-1) > 0.02 {
		t.Errorf("the report has %.1f kWh, and %+v", report.CutKWh, h)
	}
	if want := report.End.Sub(report.Start).Hours() * float64(len(evidence)); math.Abs(standard-want) > 0.1 {
		t.Errorf("the standard baseline should give %.1f kWh", want)
	}
}

// likeDays returns three weeks of meters that draw 2 kW on days like the event's, and 5 on others. On its own they draw a tenth more, and 1 kW less in the cut.
// The first home has a second meter, which was not read for the cut.
func likeDays(homes []schema.Evidence, report schema.Reduction) []byte {
	const step = time.Minute
	weekend := func(at time.Time) bool { return at.Weekday() == time.Saturday || at.Weekday() == time.Sunday }
	text := []byte("home_id,meter_id,interval_end,interval_min,kwh\n")
	for from := report.Start.AddDate(0, 0, -21); from.Before(report.End); from = from.Add(step) {
		kW := 2.0
		switch {
		case !from.Before(report.Start):
			kW = 1.2
		case report.Start.Sub(from) < 12*time.Hour:
			kW = 2.2
		case weekend(from) != weekend(report.Start):
			kW = 5
		}
		for _, home := range homes {
			text = fmt.Appendf(text, "%s,house,%s,1,%.9f\n", home.Home, from.Add(step).Format(time.RFC3339), kW*step.Hours())
		}
		if from.Before(report.Start) {
			text = fmt.Appendf(text, "%s,heat,%s,1,%.9f\n", homes[0].Home, from.Add(step).Format(time.RFC3339), kW*step.Hours())
		}
	}
	return text
}

func TestTheEvidenceGivesTheSameTotalBesideOtherOrders(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const (
		town = `
run: {start: d1 15:00, end: d1 20:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: oak, home_mix: typical, split_into_feeders: 2, transformers: [{count: 150, kva: 25, homes_each: 10}]}]}
timeline:
`
		call = "- {at: d1 16:05, do: call_event, event: E1, start: d1 17:00, duration_min: 60, ask_kw_per_home: 0.3}\n"
	)
	for name, steps := range map[string]string{
		"protection":     "- {at: d1 15:05, do: protect, scope: all}\n" + call,
		"an overlap":     call + "- {at: d1 16:30, do: call_event, event: E2, start: d1 17:30, duration_min: 60, ask_kw_per_home: 0.2}\n",
		"frozen":         call + "- {at: d1 16:55, do: freeze_device_figures, pct_of_devices: 20, for_min: 75}\n",
		"tanks and cars": call + "home_model:" + strings.Split(strings.Split(withAppliances, "home_model:")[1], "grid:")[0],
		"a cancel":       call + "- {at: d1 17:38, do: cancel_event, event: E1}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var evidence []schema.Evidence
			var report schema.Reduction
			var total schema.SettlementTotal
			watch(t, town+steps, func(minutes protocol.Minute, b *backend.Backend) {
				if minutes == 290 {
					report, total = must[schema.Reduction](t)(b.Reduction(t.Context(), 1, schema.ReductionQuery{})), must[schema.SettlementTotal](t)(b.SettlementTotal(t.Context(), 1))
					evidence = collect(t, func(yield func(schema.Evidence) error) error { return b.Evidence(t.Context(), 1, yield) })
				}
			})
			if report.Holdout == nil || len(evidence) != report.Homes || total.Holdouts < report.Holdout.Homes || math.Abs(total.UnsettledKWh) > 0.5 {
				t.Fatalf("the holdout is %+v, and the settlement %+v", report.Holdout, total)
			}
			checkEvaluation(t, evidence, report)
		})
	}
}

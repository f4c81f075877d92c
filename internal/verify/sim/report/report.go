// Package report presents a judged run: as result.json, as a page of charts, and in a terminal.
package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"path/filepath"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chart"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Funcs(template.FuncMap{"figure": figure}).Parse(chart.Template + pageSource))

// PageName is the file, in the output directory, that holds the charts.
const PageName = "report.html"

// Yardstick is another strategy's result on the same scenario, drawn for comparison.
type Yardstick struct {
	Name   string
	Result *judge.Result
}

// Write writes result.json and report.html in dir.
func Write(dir string, run *judge.Run, result *judge.Result, yardsticks ...Yardstick) error {
	if err := judge.WriteJSON(filepath.Join(dir, "result.json"), result); err != nil {
		return err
	}
	zone, err := localtime.NewZone(run.TimeZone)
	if err != nil {
		return err
	}
	var html bytes.Buffer
	err = page.Execute(&html, map[string]any{
		"Result": result, "Promises": promises(result), "Zone": zone.String(),
		"Charts": charts(chart.Hours(run.Start, run.End, zone), &result.Charts, yardsticks),
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, PageName), html.Bytes(), 0o644)
}

func charts(hours chart.Axis, c *judge.Charts, yardsticks []Yardstick) []chart.Chart {
	cut := make([]float64, len(c.Load))
	for i := range cut {
		cut[i] = c.Twin[i] - c.Load[i]
	}
	fleet := []chart.Line{chart.LineOf("No event", "twin", c.Twin), chart.LineOf("This run", "main", c.Load)}
	peaks := []chart.Line{chart.LineOf("No event", "twin", c.TwinPeakPcts), chart.LineOf("This run", "main", c.PeakPcts)}
	for _, y := range yardsticks {
		fleet = append(fleet, chart.LineOf(y.Name, "other", y.Result.Charts.Load))
		peaks = append(peaks, chart.LineOf(y.Name, "other", y.Result.Charts.PeakPcts))
	}
	return []chart.Chart{
		chart.Plot("Load, kW a home", hours, fleet...),
		chart.Plot("Reduction, kW a home", hours, chart.LineOf("Promised", "limit", c.Promised), chart.LineOf("Reported", "other", c.Reported), chart.LineOf("True", "main", cut)),
		chart.Plot("Each transformer's highest 15 minutes, % of its limit, lowest first", chart.Ranks(len(c.PeakPcts)), peaks...),
		chart.Plot("The most loaded transformer, "+c.WorstTransformer+", 15-minute mean in kW", hours,
			chart.LineOf("Limit", "limit", c.WorstLimit), chart.LineOf("No event", "twin", c.WorstTwin), chart.LineOf("This run", "main", c.WorstLoad)),
		chart.Plot("Homes more than 1 °C below their twin, %", hours, chart.LineOf("This run", "main", c.ColdPct)),
	}
}

func figure(format string, v *float64) string {
	if v == nil {
		return "-"
	}
	return fmt.Sprintf(format, *v)
}

// Package report presents a judged run: as result.json, as a page of charts, and in a terminal.
package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
	"time"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

//go:embed report.html
var pageSource string

var page = template.Must(template.New("report").Funcs(template.FuncMap{"figure": figure}).Parse(pageSource))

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
		"Charts": charts(timeAxis(run, zone), &result.Charts, yardsticks),
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, PageName), html.Bytes(), 0o644)
}

func charts(hours axis, c *judge.Charts, yardsticks []Yardstick) []chart {
	cut := make([]float64, len(c.Load))
	for i := range cut {
		cut[i] = c.Twin[i] - c.Load[i]
	}
	fleet := []line{{"No event", "twin", c.Twin}, {"This run", "main", c.Load}}
	peaks := []line{{"No event", "twin", c.TwinPeakPcts}, {"This run", "main", c.PeakPcts}}
	for _, y := range yardsticks {
		fleet = append(fleet, line{y.Name, "other", y.Result.Charts.Load})
		peaks = append(peaks, line{y.Name, "other", y.Result.Charts.PeakPcts})
	}
	return []chart{
		plot("Load, kW a home", hours, fleet...),
		plot("Reduction, kW a home", hours, line{"Promised", "limit", c.Promised}, line{"Reported", "other", c.Reported}, line{"True", "main", cut}),
		plot("Each transformer's highest 15 minutes, % of its limit, lowest first", rankAxis(len(c.PeakPcts)), peaks...),
		plot("The most loaded transformer, "+c.WorstTransformer+", 15-minute mean in kW", hours,
			line{"Limit", "limit", c.WorstLimit}, line{"No event", "twin", c.WorstTwin}, line{"This run", "main", c.WorstLoad}),
		plot("Homes more than 1 °C below their twin, %", hours, line{"This run", "main", c.ColdPct}),
	}
}

func timeAxis(run *judge.Run, zone *time.Location) axis {
	minutes := run.End - run.Start
	every := protocol.Minute(5)
	if minutes > 60 {
		every = 60 * (1 + minutes/900)
	}
	a := axis{points: int(minutes)}
	for m := (run.Start + every - 1) / every * every; m < run.End; m += every {
		a.marks = append(a.marks, mark{float64(m - run.Start), m.Start().Time().In(zone).Format("15:04")})
	}
	return a
}

func rankAxis(transformers int) axis {
	a := axis{points: transformers}
	for pct := 0; pct <= 100; pct += 25 {
		a.marks = append(a.marks, mark{float64(pct*max(transformers-1, 1)) / 100, fmt.Sprintf("%d%%", pct)})
	}
	return a
}

func figure(format string, v *float64) string {
	if v == nil {
		return "-"
	}
	return fmt.Sprintf(format, *v)
}

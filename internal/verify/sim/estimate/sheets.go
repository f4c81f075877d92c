package estimate

import (
	"encoding/csv"
	"io"
	"math"
	"strconv"

	"northmere.example/rebound/internal/operate/fleetcsv"
)

// column is one of a sheet's.
type column[Row any] struct {
	name string
	cell func(*Row) any
}

func writeSheet[Row any](w io.Writer, rows []Row, columns []column[Row]) error {
	records := make([][]string, len(rows)+1)
	for _, c := range columns {
		records[0] = append(records[0], c.name)
		for i := range rows {
			records[i+1] = append(records[i+1], cellText(c.cell(&rows[i])))
		}
	}
	return csv.NewWriter(w).WriteAll(records)
}

func cellText(cell any) string {
	switch v := cell.(type) {
	case string:
		return fleetcsv.Text(v)
	case int:
		return strconv.Itoa(v)
	case float64:
		return strconv.FormatFloat(math.Round(100*v)/100+0, 'f', -1, 64)
	case bool:
		return fleetcsv.YesNo(v)
	}
	return ""
}

// WriteFeeders writes a row for each feeder. One that was not played has blanks for its figures.
func (e *Estimate) WriteFeeders(w io.Writer) error {
	columns := []column[Area]{
		{"feeder", func(a *Area) any { return a.Name }},
		{"region", func(a *Area) any { return a.Region }},
		{"transformers", func(a *Area) any { return a.Transformers }},
		{"homes", func(a *Area) any { return a.Homes }},
		{"enrolled_homes", func(a *Area) any { return a.Enrolled }},
		{"sampled", func(a *Area) any { return a.Sampled }},
	}
	add := func(name string, figure func(*Area) float64) {
		columns = append(columns, column[Area]{name, func(a *Area) any {
			if a.Enrolled == 0 {
				return nil
			}
			return figure(a)
		}})
	}
	both := func(name string, figure func(Figures) float64) {
		add(name, func(a *Area) float64 { return figure(a.Ours) })
		add(name+"_plain", func(a *Area) float64 { return figure(a.Plain) })
	}
	both("firm_kw", func(f Figures) float64 { return f.Firm })
	add("firm_kw_low", func(a *Area) float64 { return a.Low })
	add("firm_kw_high", func(a *Area) float64 { return a.High })
	both("mean_cut_kw", func(f Figures) float64 { return f.Mean })
	both("peak_kw", func(f Figures) float64 { return f.Peak })
	add("peak_kw_no_event", func(a *Area) float64 { return a.NoEvent.Peak })
	both("transformers_overloaded", func(f Figures) float64 { return f.Added })
	both("transformers_over_limit", func(f Figures) float64 { return f.Over })
	add("transformers_over_limit_no_event", func(a *Area) float64 { return a.NoEvent.Over })
	both("overrode_pct", func(f Figures) float64 { return f.OverrodePct })
	both("cold_homes_pct", func(f Figures) float64 { return f.ColdPct })
	both("cold_degree_hours_per_home", func(f Figures) float64 { return f.ColdDegreeHours })
	both("hours_under_control_per_home", func(f Figures) float64 { return f.PlanHours })
	add("promised_kw", func(a *Area) float64 { return a.Ours.Promised })
	both("worst_quarter_hour_kw", func(f Figures) float64 { return f.Given })
	return writeSheet(w, e.Feeders, columns)
}

// WriteTransformers writes a row for each transformer that was played, worst first.
func (e *Estimate) WriteTransformers(w io.Writer) error {
	return writeSheet(w, e.Transformers, []column[Transformer]{
		{"transformer_id", func(t *Transformer) any { return t.ID }},
		{"feeder", func(t *Transformer) any { return t.Feeder }},
		{"nameplate_kw", func(t *Transformer) any { return t.NameplateKW }},
		{"limit_kw", func(t *Transformer) any { return t.LimitKW }},
		{"homes", func(t *Transformer) any { return t.Homes }},
		{"enrolled_homes", func(t *Transformer) any { return t.Enrolled }},
		{"overloaded", func(t *Transformer) any { return t.OursAdds }},
		{"overloaded_plain", func(t *Transformer) any { return t.PlainAdds }},
		{"peak_pct", func(t *Transformer) any { return t.Ours.PeakPct }},
		{"peak_pct_plain", func(t *Transformer) any { return t.Plain.PeakPct }},
		{"peak_pct_no_event", func(t *Transformer) any { return t.NoEvent.PeakPct }},
		{"minutes_over", func(t *Transformer) any { return t.Ours.MinutesOver }},
		{"minutes_over_plain", func(t *Transformer) any { return t.Plain.MinutesOver }},
		{"minutes_over_no_event", func(t *Transformer) any { return t.NoEvent.MinutesOver }},
		{"highest_peak_pct_no_event", func(t *Transformer) any { return t.NoEventHighestPct }},
	})
}

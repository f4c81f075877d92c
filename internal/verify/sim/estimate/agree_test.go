package estimate

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
)

// january has an hour's temperature unless edit returns NaN for it. Its coldest evening is the 20th's.
func january(edit func(day, hour int, c float64) float64) string {
	text := "time,temp_c\n"
	for i := range 31 * 24 {
		day, hour, off := 1+i/24, i%24, float64(i-19*24-19)/24
		if c := edit(day, hour, -4-14*math.Exp(-off*off/3)); !math.IsNaN(c) {
			text += fmt.Sprintf("2026-01-%02d %02d:00,%.1f\n", day, hour, c)
		}
	}
	return text
}

func TestFlawedWeatherGivesTheCleanFilesDayOrAWarning(t *testing.T) {
	where := func(flawed func(day, hour int) bool, reads float64) string {
		return january(func(day, hour int, c float64) float64 {
			if flawed(day, hour) {
				return reads
			}
			return c
		})
	}
	for name, c := range map[string]struct {
		weather string
		day     int
		warning string
	}{
		"clean":              {where(func(int, int) bool { return false }, 0), 20, ""},
		"gaps by night":      {where(func(d, h int) bool { return d >= 19 && d <= 22 && h < 7 }, missing), 20, "gap of over 6 hours after the cut of 2026-01-20"},
		"the snap is lost":   {where(func(d, _ int) bool { return d >= 20 && d <= 22 }, missing), 18, "leave out 4 days that may be colder"},
		"an end in the snap": {where(func(d, _ int) bool { return d > 20 }, missing), 19, "such as 2026-01-20"},
		"a spike":            {where(func(d, h int) bool { return d == 8 && (h == 17 || h == 18) }, -40), 20, ""},
		"°F headed as °C":    {january(func(_, _ int, c float64) float64 { return 32 + 1.8*c }), 20, "--unit weather.temp_c=F"},
	} {
		terms := usualTerms()
		terms.Days = 1
		f := must(newFleet(must(small.with("weather", c.weather).read()), &terms))
		day, said := must(f.chooseDays())[0].start.Day(), strings.Join(f.warnings, " ")
		if day != c.day || !strings.Contains(said, c.warning) || c.warning == "" && said != "" {
			t.Errorf("%s: played the %dth, and said %q", name, day, said)
		}
	}
}

func TestCapacityIsWorthOnlyAsMuchAsThePeakFalls(t *testing.T) {
	for peak, want := range map[float64]float64{920: -20, 900: 0, 860: 40, 700: 100} {
		e := &Estimate{Fleet: Area{Low: 80, High: 130, NoEvent: Figures{Peak: 900}, Ours: Figures{Firm: 100, Peak: peak}}}
		m := Prices{Capacity: 1}.value(e)
		if m.Net.Ours != want || m.High != min(130, 900-peak) || (e.PeakDoes() == "") != (want == 100) {
			t.Errorf("at a peak of %g: %+v, and %q", peak, m, e.PeakDoes())
		}
	}
}

func TestAPromiseIsSharedByWhatEachPartGave(t *testing.T) {
	terms := usualTerms()
	giving := func(kw float64) *played { return &played{enrolled: 10, cut: slices.Repeat(series{kw}, 300)} }
	parts := []*played{giving(30), giving(10), giving(-1)}
	terms.sharePromise(parts, 1)
	for i, want := range []float64{22.5, 7.5, 0} {
		if math.Abs(parts[i].promisedKW-want) > 0.01 {
			t.Errorf("part %d is promised %g kW, want %g", i, parts[i].promisedKW, want)
		}
	}
}

// rowsOf reads a sheet's numbers by column. Yes is 1.
func rowsOf(write func(io.Writer) error) (rows []map[string]float64) {
	var sheet bytes.Buffer
	records := must(csv.NewReader(must(&sheet, write(&sheet))).ReadAll())
	for _, record := range records[1:] {
		row := map[string]float64{}
		for i, cell := range record {
			row[records[0][i]], _ = strconv.ParseFloat(strings.Replace(cell, "yes", "1", 1), 64)
		}
		rows = append(rows, row)
	}
	return rows
}

func TestTheHeadlinesFollowFromTheTables(t *testing.T) {
	short.Skip(t)
	terms := usualTerms()
	terms.Length, terms.EnrolmentPct, terms.Cooling, terms.HeatPumps = time.Hour, 60, Slowly, SingleSpeed
	e := must(Make(t.Context(), must(small.with("transformers", streets(1, 6)).read()), terms, quiet))
	var firm float64
	for _, c := range e.Days {
		firm += min(c.Ours.Promised, c.Ours.Given) / float64(len(e.Days))
	}
	feeder := rowsOf(e.WriteFeeders)[0]
	if firm <= 0 || math.Abs(e.Fleet.Ours.Firm-firm) > 0.01 || math.Abs(feeder["firm_kw"]-firm) > 0.01 || feeder["firm_kw"] > min(feeder["promised_kw"], feeder["worst_quarter_hour_kw"]) {
		t.Errorf("the cases give %.2f firm kW, the headline %.2f, and the sheet %v", firm, e.Fleet.Ours.Firm, feeder)
	}
	for suffix, headline := range map[string]float64{"": e.Fleet.Ours.Added, "_plain": e.Fleet.Plain.Added} {
		var count float64
		for _, row := range rowsOf(e.WriteTransformers) {
			over := row["peak_pct"+suffix] > max(100, 1.05*row["highest_peak_pct_no_event"])
			if count += row["overloaded"+suffix]; over != (row["overloaded"+suffix] == 1) || row["highest_peak_pct_no_event"] < row["peak_pct_no_event"] {
				t.Errorf("overloaded%s does not follow from %v", suffix, row)
			}
		}
		if count != headline || count != feeder["transformers_overloaded"+suffix] {
			t.Errorf("overloaded%s: the rows give %g, the headline %g, and the feeder %v", suffix, count, headline, feeder)
		}
	}
	if page := written(e); strings.Contains(page, "for longer") || !strings.Contains(page, "rebound promised "+Power(e.Fleet.Ours.Promised)) {
		t.Errorf("the page's words do not fit its figures:\n%s", page)
	}
}

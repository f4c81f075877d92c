package hotspot

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestHotSpotFollowsTheStandardsWorkedExample(t *testing.T) {
	design := Design{
		OilRise: 38.3, Gradient: 20.3, LossRatio: 1000, OilExponent: 0.8, WindingExponent: 1.3,
		OilMinutes: 150, WindingMinutes: 7, K11: 0.5, K21: 2, K22: 2,
	}
	state, minute := State{Oil: 38.3}, 0.0
	for _, step := range []struct{ load, until, hotSpot float64 }{
		{1.0, 190, 83.8}, {0.6, 365, 54.0}, {1.5, 500, 127.0}, {0.3, 705, 37.5}, {2.1, 730, 138.6}, {0, 745, 75.3},
	} {
		state, minute = design.Step(state, step.load, 25.6, step.until-minute), step.until
		if math.Abs(state.HotSpot()-step.hotSpot) > 1.5 {
			t.Errorf("minute %v: hot spot is %.1f °C, want %.1f", minute, state.HotSpot(), step.hotSpot)
		}
	}
}

func TestRatingIsNameplateAtTwentyDegreesAndRisesInTheCold(t *testing.T) {
	for _, c := range []struct{ ambient, low, high float64 }{{20, 0.999, 1.001}, {35, 0.8, 0.9}, {-10, 1.2, 1.3}, {-70, 1.499, 1.5}} {
		if rating := Distribution().Rating(c.ambient); rating < c.low || rating > c.high {
			t.Errorf("at %v °C the rating is %.3f, want %v to %v", c.ambient, rating, c.low, c.high)
		}
	}
}

func TestADayAtRatedLoadUsesADayOfLife(t *testing.T) {
	transformer := grid.Transformer{ID: "T1", Nameplate: 50_000, Limit: 50_000}
	var day forecast.Day
	for block := range protocol.Minute(96) {
		day.Blocks = append(day.Blocks, forecast.PastBlock{Start: block * 15, Load: 50_000, Outdoor: 2000})
	}
	report := Report(transformer, day)
	if math.Abs(report.LossOfLifeMin-1440) > 1 || math.Abs(report.PeakHotSpotC-98) > 0.01 {
		t.Errorf("used %.0f minutes at %.1f °C, want 1440 at 98", report.LossOfLifeMin, report.PeakHotSpotC)
	}
	if report.ProposedLimitKW != 50 {
		t.Errorf("with no weather it proposed %v kW, want the nameplate", report.ProposedLimitKW)
	}
}

func TestAReportSaysWhatItLacks(t *testing.T) {
	read, unread, noWeather := forecast.PastBlock{Load: 60_000}, forecast.PastBlock{Load: 60_000, Unread: true}, forecast.PastBlock{Load: 60_000, NoWeather: true}
	for note, blocks := range map[string][]forecast.PastBlock{
		"not known: the last 24 hours have no meter reading": nil,
		"not known: there is no weather":                     {noWeather},
		"not known: loads of up to 190 kW":                   {{Load: 190_000}},
		"only 0.5 of the last 24 hours":                      {read, read},
		"0.25 h with no reading":                             {read, unread, read},
		"0.25 h with no weather":                             {read, noWeather},
	} {
		report := Report(grid.Transformer{ID: "t", Nameplate: 50_000}, forecast.Day{Blocks: blocks})
		text, _ := json.Marshal(report)
		for _, figure := range []string{"peak_hot_spot_c", "loss_of_life_min"} {
			if !strings.Contains(report.Note, note) || strings.Contains(string(text), figure) == strings.HasPrefix(note, "not known") {
				t.Errorf("want %q, and got %s", note, text)
			}
		}
	}
}

func TestWearCountsOnlyWhatWasReadInItsOwnHours(t *testing.T) {
	var day forecast.Day
	for block := range protocol.Minute(96) {
		day.Blocks = append(day.Blocks, forecast.PastBlock{Start: block * 15, Load: 50_000, Outdoor: 2000, Unread: block == 50})
	}
	limitAt := func(m protocol.Minute) protocol.Watts { return 60_000 - 20_000*protocol.Watts(m/900) }
	wear := Wear(50_000, limitAt, day, 720, 1080)[0]
	if wear.Read != 345 || wear.Over != 180 || wear.LifeSeconds != 345*60 || wear.Peak != 50_000 || math.Abs(float64(wear.Needed-50_000)) > 10 {
		t.Errorf("six hours at rated load give %+v", wear)
	}
}

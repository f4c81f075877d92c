package main

import (
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
)

func TestDrawnCutsThatOnceMisledAreReportedNearTheTruth(t *testing.T) {
	short.Skip(t)
	for heaters, seed := range map[string]int64{"inverters": 7035, "inverters with no walls": 14034, "baseboards": 9033, "strips in light air": 9031} {
		t.Run(heaters, func(t *testing.T) {
			t.Parallel()
			name, c, err := measureDrawn(t.TempDir(), seed)
			if err != nil {
				t.Fatal(err)
			}
			if c.near == 0 {
				t.Errorf("%s reports %.2f kW a home for %.2f", name, c.said, c.actual)
			}
		})
	}
}

// Once this is mended, put the seed back among those above.
func TestFrostingInvertersAreKnownToBeUnderreported(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	name, c, err := measureDrawn(t.TempDir(), 14046)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "three_reports_are_further_out", c.near <= 0, "%s reports %.2f kW a home for %.2f", name, c.said, c.actual)
	if c.said < 0.8*c.actual {
		t.Error("that is worse than is known")
	}
}

func TestBaseboardsInSunAndWindAreKnownToBeOverreported(t *testing.T) {
	short.Skip(t)
	name, c, err := measureDrawn(t.TempDir(), 16025)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "drawn_scenarios_still_misreported", c.near <= 0, "%s reports %.2f kW a home for %.2f", name, c.said, c.actual)
}

func TestAWindJustBeforeACutIsKnownToUpsetAQuarterHour(t *testing.T) {
	short.Skip(t)
	for cause, seed := range map[string]int64{"walls that are found late": 16012, "a swing that begins late": 16028} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			name, c, err := measureDrawn(t.TempDir(), seed)
			if err != nil {
				t.Fatal(err)
			}
			knownbug.Expect(t, "drawn_scenarios_still_misreported", c.reported <= 0, "%s misses by %+.2f kW a home", name, c.misses)
		})
	}
}

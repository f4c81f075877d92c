package cli

import (
	"testing"
	"time"
)

func TestADateAloneIsTheFirstMomentOfItsDay(t *testing.T) {
	for name, day := range map[string]string{"America/Santiago": "2027-09-05", "America/Havana": "2027-11-07"} {
		zone, _ := time.LoadLocation(name)
		if at, err := parseMoment(day, time.Time{}, zone); err != nil || at.UTC().Format(time.DateTime) != day+" 04:00:00" {
			t.Errorf("%s: got %v, %v", name, at, err)
		}
	}
}

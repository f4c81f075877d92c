package forecast

import (
	"slices"
	"testing"
)

func TestAnHoursChargingIsDividedAsItCame(t *testing.T) {
	halves := func(hours ...float32) (all []float32) {
		for hour := range hours {
			first, second := chargingHalves(hours, hour)
			all = append(all, first, second)
		}
		return all
	}
	if night := halves(0, 2000, 1000, 0); !slices.Equal(night, []float32{0, 0, 2000, 2000, 2000, 0, 0, 0}) {
		t.Errorf("a steady charge of an hour and a half has the halves %v", night)
	}
	if morning, want := halves(0, 800, 1600, 2400, 2400), []float32{0, 0, 600, 1000, 1400, 1800, 2400, 2400, 2400, 2400}; !slices.Equal(morning, want) {
		t.Errorf("a rising sun has the halves %v, and not %v", morning, want)
	}
}

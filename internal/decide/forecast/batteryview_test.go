package forecast

import "testing"

func TestAnEmptiedBatteryMayTakeTheSunAndTheGridAtOnce(t *testing.T) {
	const night, sunrise, noon, evening = 4, 34, 48, 70
	var wishes Blocks
	var midday [BlockCount]bool
	wishes[night], wishes[sunrise], wishes[noon], wishes[evening] = 2000, 700, 2300, -1500
	midday[sunrise], midday[noon] = true, true
	got := chargingHours(&wishes, &midday, 100)
	if got[night] != 2300 || got[sunrise] != 2700 || got[noon] != 4300 || got[evening] != 0 {
		t.Errorf("it accepts %d W at night, %d at sunrise, %d at noon and %d in the evening", got[night], got[sunrise], got[noon], got[evening])
	}
}

package host

import "testing"

func TestStrengthFollowsALastingNeighbourAndIgnoresAPassingOne(t *testing.T) {
	s := strength{cores: 8}
	look := func(times int, stolen float64, mayChange bool) (told float64, changes int) {
		for range times {
			before := s.told
			if told = s.observe(stolen, mayChange); told != before {
				changes++
			}
		}
		return told, changes
	}
	const long = int(5 * stolenMemory / strengthLook)
	look(1, 0, true)
	if told, _ := look(3, 0.4, true); told != 8 {
		t.Errorf("a quarter of a minute of theft left %v", told)
	}
	if told, _ := look(long, 0.4, false); told != 8 {
		t.Errorf("it changed to %v in a cut", told)
	}
	if told, changes := look(long, 0.4, true); told > 3.6 || changes != 1 {
		t.Errorf("after the cut it is %v, by %d changes", told, changes)
	}
	if told, changes := look(long, 0.02, true); told != 8 || changes > 5 {
		t.Errorf("it recovered to %v, by %d changes", told, changes)
	}
}

func TestCostLeavesOutStolenTimeAndIsForgottenWithNoPlanning(t *testing.T) {
	var c cost
	if told := c.observe(effort{1000, 1e9}, 0, true); told != 0 {
		t.Errorf("one small section gave %v", told)
	}
	if told := c.observe(effort{costMemory, 200 * costMemory}, 0.5, true); told != 50 {
		t.Errorf("with half of the time stolen it is %v", told)
	}
	for range 5 * costFades / strengthLook {
		c.observe(effort{}, 0, true)
	}
	if c.told != 0 {
		t.Errorf("it is still %v", c.told)
	}
}

package owner_test

import "testing"

func TestAnOverrideAtTheThermostatFreesTheHomesOtherDevices(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.addBatteries(r.homes[:4])
	r.metered(120, streetOther)
	order := r.admit(1, 10, 120, 3000)
	r.metered(25, streetOther)
	spends := func(b *battery) bool { return b.Plan() != nil && b.Plan().Discharge.End() > r.minute(0) }
	if !spends(r.batteries[0]) {
		t.Fatal("the battery is not in the cut")
	}
	r.homes[0].heater.Override(r.timer(), 0)
	for r.metered(15, streetOther); r.minute(30) < order.End; r.metered(15, streetOther) {
		if spends(r.batteries[0]) || !spends(r.batteries[1]) || len(r.refused) > 0 {
			t.Fatalf("the home's battery has %v, its neighbour's %v, and the ledger refused %v", r.batteries[0].Plan(), r.batteries[1].Plan(), r.refused)
		}
	}
	r.checkReplicas()
}

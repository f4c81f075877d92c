package owner_test

import (
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func tethered(r *protocol.Report) { r.Abilities |= protocol.Tethered }

// hubsInACut returns homes behind hubs, ten minutes into a cut.
func hubsInACut(t *testing.T) *rig {
	r := newSilentRig(t, 1, 20)
	r.each(func(h *home) { h.misreport = tethered })
	r.run(2)
	r.call(1)
	r.run(20)
	return r
}

func (r *rig) committedReserve() protocol.Watts {
	room := &r.state.Transformers[0].Ledger.Headroom
	return room.Reserve[(r.minute(5)-room.From)/15]
}

func TestTheWholeDrawOfDevicesThatDisobeyTheirHubsIsReserved(t *testing.T) {
	t.Parallel()
	calm, r := hubsInACut(t), hubsInACut(t)
	for _, h := range r.homes[:4] {
		h.misreport = func(report *protocol.Report) {
			tethered(report)
			report.Fault, report.Mode, report.Power = protocol.FaultDisobeys, protocol.ModeNormal, pump
		}
	}
	calm.run(2)
	r.run(2)
	if more := r.committedReserve() - calm.committedReserve(); more < 4*pump {
		t.Errorf("the reserve grew by %d W, where %d W are drawn", more, 4*pump)
	}
	if !r.alarmed("device_disobeys", "t0") || r.alarmed("device_storage", "t0") {
		t.Error("they are not named for what they do")
	}
}

func TestTheWholeDrawOfAHeaterWhoseHubFallsSilentInItsTurnIsSoonReserved(t *testing.T) {
	t.Parallel()
	calm, r := hubsInACut(t), hubsInACut(t)
	inTurn := func(h *home) bool {
		return h.power > 0 && h.heater.Mode() == protocol.ModePlan && h.heater.Plan().End() > r.minute(15)
	}
	for giveUp := r.minute(5 * 60); !slices.ContainsFunc(r.homes, inTurn); r.run(1) {
		if calm.run(1); r.minute(0) > giveUp {
			t.Fatal("no home takes a turn")
		}
	}
	h := r.homes[slices.IndexFunc(r.homes, inTurn)]
	h.mute, h.deaf = true, true
	calm.run(4)
	r.run(4)
	if more := r.committedReserve() - calm.committedReserve(); more < pump*9/10 {
		t.Errorf("the reserve grew by %d W for a device of %d W", more, pump)
	}
}

func TestAHubThatFallsSilentInACutIsAllowedForAndNamed(t *testing.T) {
	t.Parallel()
	calm, r := hubsInACut(t), hubsInACut(t)
	h := r.held()
	h.mute, h.deaf = true, true
	for _, minutes := range []int{4, 8} {
		calm.run(minutes)
		if r.run(minutes); r.committedReserve() < calm.committedReserve()+1000 {
			t.Errorf("the reserve grew by %d W for a home that needs 1.4 kW", r.committedReserve()-calm.committedReserve())
		}
	}
	named := func() bool {
		return slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool {
			return a.Code == "hub_silent" && strings.Contains(a.Message, ": "+h.id+".")
		})
	}
	if !named() {
		t.Error("its home is not named")
	}
	r.failOver()
	if r.run(12); !named() || r.committedReserve() < 1000 {
		t.Errorf("a new owner forgets it, and reserves %d W", r.committedReserve())
	}
	h.mute = false
	if r.run(1); named() {
		t.Error("it is still named after its return")
	}
}

func TestHomesHeldBySetpointArePromisedLessInALongCut(t *testing.T) {
	t.Parallel()
	offer := func(misreport func(*protocol.Report)) commitment.Watts {
		r := newSilentRig(t, 1, 20)
		r.each(func(h *home) { h.misreport = misreport })
		r.run(2)
		order := r.order(1)
		order.End, order.AskPerHome = order.Start+300, 3000
		return r.reserve(order).Firm
	}
	if behindHubs, own := offer(tethered), offer(nil); behindHubs >= own {
		t.Errorf("%d W are promised behind hubs, and %d W without", behindHubs, own)
	}
}

func TestTheWholeDrawsOfDevicesThatStoppedHubsGaveBackAreReserved(t *testing.T) {
	t.Parallel()
	calm, r := hubsInACut(t), hubsInACut(t)
	for _, h := range r.homes[:4] {
		h.misreport = func(report *protocol.Report) {
			tethered(report)
			report.Mode = protocol.ModeNormal
		}
	}
	r.run(1)
	for _, h := range r.homes[:4] {
		h.mute, h.deaf = true, true
	}
	calm.run(13)
	r.run(12)
	if more := r.committedReserve() - calm.committedReserve(); more < 3*pump {
		t.Errorf("the reserve grew by %d W, where %d W are free", more, 4*pump)
	}
}

func TestAWithdrawalsTurnCoversTheStripsOfAHeaterThatRunsThem(t *testing.T) {
	t.Parallel()
	const strips = 5000
	r := newSilentRig(t, 1, 20, func(fleet *grid.Fleet) {
		for i := range fleet.Devices {
			fleet.Devices[i].Strips = strips
		}
	})
	r.run(2)
	r.call(1)
	r.run(15)
	h := r.held()
	h.misreport = func(report *protocol.Report) { report.Abilities |= protocol.Tethered | protocol.RunsStrips }
	r.owner.Report(r.now, r.slot(h), &protocol.Report{Sequence: 1 << 40, Held: h.heater.Held(), Abilities: protocol.Tethered | protocol.RunsStrips})
	r.change(&shard.Unenrol{Home: h.id})
	r.run(1)
	if plan := h.heater.Plan(); plan.Caps.At(r.minute(5)) != pump+strips {
		t.Errorf("it holds %v", plan)
	}
}

func TestADeadHubIsNamedLongAfterItsPlan(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for last, want := range map[protocol.Abilities]bool{0: true, protocol.GivenBack: false} {
		r := newSilentRig(t, 1, 20)
		r.each(func(h *home) { h.misreport = tethered })
		r.run(2)
		r.call(1)
		r.each(func(h *home) {
			h.misreport = func(report *protocol.Report) { report.Abilities |= protocol.Tethered | last }
		})
		r.run(2)
		r.each(func(h *home) { h.mute, h.deaf = true, true })
		for _, minutes := range []int{20, 30 * 60} {
			r.run(minutes)
			r.failOver()
		}
		if r.run(12); r.alarmed("hub_silent", "t0") != want {
			t.Errorf("after a last word of %d, the alarm should stand: %t", last, want)
		}
	}
}

func TestADeadHubIsNamedThoughItsDeviceDisobeyed(t *testing.T) {
	t.Parallel()
	for last, want := range map[protocol.Abilities]bool{0: true, protocol.GivenBack: false} {
		r := hubsInACut(t)
		h := r.held()
		h.misreport = func(report *protocol.Report) {
			report.Abilities |= protocol.Tethered | last
			report.Fault, report.Mode = protocol.FaultDisobeys, protocol.ModeNormal
		}
		r.run(2)
		h.mute, h.deaf = true, true
		for _, when := range []string{"at first", "after a takeover"} {
			if r.run(12); r.alarmed("hub_silent", "t0") != want {
				t.Errorf("%s, after a last word of %d, the alarm should stand: %t", when, last, want)
			}
			r.failOver()
		}
	}
}

// Such a hub tells of a power cut, and its total lacks all that the device drew meanwhile.
func TestAHubThatWasUnpluggedEarnsNothingForThatTime(t *testing.T) {
	t.Parallel()
	for _, clockless := range []int{0, 20} {
		r := newSilentRig(t, 1, 20)
		r.each(func(h *home) { h.misreport = tethered })
		r.run(2)
		order := r.callShortCut()
		r.run(int(order.Start-r.minute(0)) + 1)
		h := r.held()
		plugIn := r.losePower(h)
		r.run(int(order.End-r.minute(0)) + 20)
		plugIn()
		h.deaf = true
		r.run(clockless)
		h.deaf = false
		r.run(60)
		if paid := r.credit(h); paid > 0.1 {
			t.Errorf("after %d minutes with no clock, it earns %.2f kWh of %.2f", clockless, paid, r.settledKWh())
		}
	}
}

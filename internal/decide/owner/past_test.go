package owner_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (r *rig) took(event protocol.EventID) [3]int {
	homes := r.view(owner.Query{EventStatus: event}).EventStatus.Homes
	return [3]int{homes.Planned, homes.Armed, homes.Overriding}
}

func (r *rig) courseOf(h *home) schema.Course {
	return r.view(owner.Query{Home: h.id}).Home.Devices[0].Course
}

func TestADeviceThatLosesItsPlanIsChargedAsOverriding(t *testing.T) {
	t.Parallel()
	for _, memory := range []device.Memory{{Lost: true}, {}} {
		r := newRig(t, 1, 10)
		r.call(1)
		r.run(20)
		h := r.held()
		sound, end := h.store.Memory, h.heater.Plan().End()
		h.store.Memory, h.deaf = memory, true
		r.boot(h)
		r.run(3)
		r.failOver()
		if d := &r.state.Devices[r.slot(h)]; d.OverriddenUntil < end || r.courseOf(h).Held || r.took(1)[2] != 0 {
			t.Errorf("with %+v it is charged until %d, not %d, and its course is %+v", memory, d.OverriddenUntil, end, r.courseOf(h))
		}
		if memory.Lost {
			h.store.Memory = sound
			r.boot(h)
			if r.run(3); r.state.Devices[r.slot(h)].OverriddenUntil != 0 {
				t.Error("it has its plan back, and is still taken for free")
			}
		}
	}
}

func TestAnOverrideFreesAHomeAndAReleaseOnlyOnceItIsHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.call(1)
	r.run(20)
	overridden := r.held()
	overridden.heater.Override(r.timer(), 0)
	r.run(1)
	released, held := r.held(), r.view(owner.Query{EventStatus: 1}).EventStatus.Homes.Held
	overridden.mute, released.deaf = true, true
	for _, by := range []string{"ann", "bob"} {
		r.change(&shard.FreeHome{Home: released.id, Force: true, Action: record.Action{Operator: by, RequestID: by}})
	}
	r.failOver()
	if r.courseOf(overridden).Held || !r.courseOf(released).Held || r.view(owner.Query{EventStatus: 1}).EventStatus.Homes.Held != held {
		t.Errorf("the courses are %+v and %+v", r.courseOf(overridden), r.courseOf(released))
	}
	actions := r.entries(0, released.id, schema.EntryAction)
	if len(actions) != 2 || len(r.entries(1, released.id, schema.EntryAction)) != 1 || !strings.Contains(actions[0].Action.Detail, "forced") {
		t.Errorf("the record has %+v", actions)
	}
}

func TestAnOverrideWhoseNoteWasLostIsPresumed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.call(1)
	r.run(20)
	h := r.held()
	h.store.Memory.OverrideUntil = h.heater.Plan().End()
	r.boot(h)
	if r.run(7); r.courseOf(h).Held || r.took(1)[2] != 1 {
		t.Errorf("its course is %+v, and the event counts %v", r.courseOf(h), r.took(1))
	}
}

func TestAReleaseCountsInNoEventThatHasYetToBegin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.call(1)
	later := r.order(2)
	later.Start, later.End = r.minute(300), r.minute(330)
	r.decide(later)
	r.run(20)
	r.change(&shard.FreeHome{Home: r.held().id, Force: true})
	if first, second := r.took(1), r.took(2); first[2] != 1 || second[2] != 0 {
		t.Errorf("the events count %v and %v", first, second)
	}
}

func TestAPastEventsCountsStay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	small := r.order(1)
	small.End, small.AskPerHome = small.Start+10, 150
	r.decide(small)
	r.run(22)
	want := r.took(1)
	if want[0] == 0 || want[0] == 20 {
		t.Fatalf("the small event takes %v", want)
	}
	expect := func(when string) {
		if got := r.took(1); got != want {
			t.Errorf("%s it counts %v, want %v", when, got, want)
		}
	}
	r.call(2)
	r.run(15)
	r.each(func(h *home) { h.heater.Override(r.timer(), 0) })
	r.run(1)
	expect("after a later event")
	r.each(func(h *home) { r.change(&shard.Unenrol{Home: h.id}) })
	for range 2 {
		r.now = r.now.Add(9 * 24 * protocol.Hour)
		r.run(25)
		expect("days after its homes left")
	}
}

func TestADeviceThatAnswersNoPlanIsNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 10)
	r.homes[0].deaf = true
	r.call(1)
	r.run(8)
	var named []string
	for _, alarm := range r.view(owner.Query{Alarms: true}).Alarms {
		if alarm.Code == "device_takes_no_plan" {
			named = append(named, alarm.ID)
		}
	}
	if len(named) != 1 || named[0] != "device_takes_no_plan:d0" {
		t.Errorf("the alarms are %v", named)
	}
}

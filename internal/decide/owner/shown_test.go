package owner_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

func (r *rig) alarmSays(code string) string {
	for _, alarm := range r.view(owner.Query{Alarms: true}).Alarms {
		if alarm.Code == code {
			return alarm.Message
		}
	}
	return ""
}

func TestALoadIsUnknownOnceNothingIsHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 4)
	check := func(want schema.LoadSource, unheard int) {
		t.Helper()
		if shown, status := r.ledger(schema.Span{}).Transformer, r.view(owner.Query{Status: true}).Status; shown.LoadSource != want || status.Unheard != unheard {
			t.Errorf("want %s, and got %+v and %+v", want, shown, status)
		}
	}
	r.runMetered(20)
	check(schema.LoadMetered, 0)
	r.run(30)
	check(schema.LoadEstimated, 0)
	r.each(func(h *home) { h.mute = true })
	r.run(30)
	check(schema.LoadForecast, 1)
}

func TestAnOverdueChangeNamesItsHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 8)
	r.setLimit(60_000)
	r.call(1)
	r.run(20)
	deaf := r.held()
	deaf.deaf = true
	r.change(&shard.FreeHome{Home: deaf.id})
	r.run(6)
	if says := r.alarmSays("not_in_force"); !strings.Contains(says, "in 1 home in touch: "+deaf.id+".") {
		t.Errorf("the alarm says %q", says)
	}
	for _, device := range r.ledger(schema.Span{}).Devices {
		if device.Outstanding != (device.Home == deaf.id) {
			t.Errorf("%s has not heard of its release, and the ledger has %+v", deaf.id, device)
		}
	}
}

func TestAnOverloadAlarmSaysWhyItLastsUnderTheLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.homes[0].offAtUnit = true
	r.setLimit(20_000)
	if r.runMetered(40); !strings.Contains(r.alarmSays("overload"), "against a limit of 20.0 kW") {
		t.Errorf("over the limit, the alarm says %q", r.alarmSays("overload"))
	}
	r.setLimit(21_600)
	if r.runMetered(3); !strings.Contains(r.alarmSays("overload"), "This alarm ends below 20.5 kW") {
		t.Errorf("just under the limit, the alarm says %q", r.alarmSays("overload"))
	}
}

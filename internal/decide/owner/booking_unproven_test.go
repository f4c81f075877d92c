package owner_test

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestATurnThatIsKeptFromUnprovenMinutesIsItsEpisodesRestartSlot(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1)
	r.run(5)
	now := r.minute(0)
	last := &protocol.Plan{CutEnd: now - 60, Restart: now - 30, Caps: protocol.Schedule{}.Then(now-120, 0).Then(now-30, 3000).Then(now-10, protocol.Free)}
	plan := &protocol.Plan{
		CutEnd: now + 600, Restart: now + 610, Earlier: []protocol.Episode{{CutEnd: now - 60, Restart: now + 400, End: now + 420}},
		Caps: protocol.Schedule{}.Then(now+400, 3000).Then(now+480, 0).Then(now+610, 3000).Then(now+700, protocol.Free),
	}
	r.owner.SetUnproven(40 * protocol.OneMinute)
	if r.owner.KeepUnprovenMinutes(last, plan); plan.Caps.At(now-30) != 3000 || plan.Earlier[0].Restart != now-30 || plan.Restart != now+610 {
		t.Errorf("at %d the plan is %+v", now, plan)
	}
}

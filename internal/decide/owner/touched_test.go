package owner_test

import "testing"

func TestAReleasedHomeIsNoLongerTouchedByItsCut(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 8)
	r.run(60)
	r.admit(1, 10, 120, 1000)
	r.run(15)
	h := r.held()
	r.release(h)
	if r.run(3); r.state.Touches(r.state.Event(1), r.state.FindHome(h.id), r.minute(0)) {
		t.Error("it would not be told that it is free")
	}
}

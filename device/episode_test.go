package device

import (
	"reflect"
	"testing"

	"northmere.example/rebound/protocol"
)

// twoCuts is plan(1, 60), and then a second episode from minute 180, which holds from 200 and gives a turn from 250 until 280.
func twoCuts() *protocol.Plan {
	p := plan(1, 60)
	p.Earlier = []protocol.Episode{{CutEnd: p.CutEnd, Restart: p.Restart, End: zero + 180}}
	p.CutEnd, p.Restart, p.Caps = zero+240, zero+250, p.Caps.Then(zero+200, 0).Then(zero+250, 3000).Then(zero+280, protocol.Free)
	return p
}

func TestEachEpisodeMakesItsOwnNotesOnceThroughReboots(t *testing.T) {
	r := newRig(t)
	r.offer(twoCuts())
	for _, minute := range []protocol.Minute{30, 80, 150, 220, 270, 300} {
		r.runUntil(minute, chilly)
		r.boot(r.now())
	}
	if got, want := r.noteKinds(), []protocol.NoteKind{protocol.NoteHeld, protocol.NoteRestart, protocol.NoteHeld, protocol.NoteRestart}; !reflect.DeepEqual(got, want) {
		t.Errorf("notes %v, want %v", got, want)
	}
}

func TestAnOverrideEndsWithItsEpisode(t *testing.T) {
	r := newRig(t)
	r.offer(twoCuts())
	r.runUntil(20, chilly)
	r.Override(r.timer, 0)
	r.expectUntil(55, chilly, 10500)
	r.runUntil(200, chilly)
	r.expectUntil(220, chilly, 0)
	if r.Override(r.timer, 0); r.disk.Memory.OverrideUntil != zero+280 {
		t.Errorf("a second override lasts until minute %d", r.disk.Memory.OverrideUntil-zero)
	}
}

func TestAnOverrideThatCannotBePlacedLastsThroughEveryEpisode(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"as its episode ends": func(r *rig) { r.runUntil(175, chilly) },
		"with no clock":       func(r *rig) { r.boot(0) },
		"on version 1":        func(r *rig) { r.abilities = 0 },
	} {
		r := newRig(t)
		r.offer(twoCuts())
		prepare(r)
		if r.Override(r.timer, 0); r.disk.Memory.OverrideUntil != zero+280 {
			t.Errorf("%s, it lasts until minute %d", name, r.disk.Memory.OverrideUntil-zero)
		}
	}
}

package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestAClockThatStaysWrongIsFoundAndABacklogIsNot(t *testing.T) {
	s := newStreet(3)
	backlog := 30 * protocol.OneMinute
	s.flaw = func(home int, r *protocol.Report) {
		switch home {
		case 0:
			r.At = r.At.Add(-20 * protocol.OneMinute)
		case 1:
			backlog = max(backlog-3*protocol.OneMinute, 2*protocol.OneMinute)
			r.At = r.At.Add(-backlog)
		}
	}
	for range 12 {
		if s.run(1); s.Wayward(1) || s.Wayward(2) {
			t.Fatal("a sound clock is doubted")
		}
	}
	if !s.Wayward(0) || s.Latest(0).At != s.now || !s.devices[0].disobeys() {
		t.Errorf("the slow device is believed, as of %v", s.Latest(0).At.Time())
	}
}

func TestReportsAreTakenWhenASequenceStartsAgain(t *testing.T) {
	s := newStreet(1)
	s.run(30)
	s.homes[0].sequence = 0
	if s.run(1); s.Latest(0).Heard != s.now {
		t.Error("the first report after a lost memory was dropped")
	}
	if s.Observe(0, s.now, &protocol.Report{At: s.now.Add(-protocol.OneMinute), Power: 1}); s.Latest(0).Power == 1 {
		t.Error("an overtaken report was taken")
	}
}

func TestOnlyACredibleSpanIsTakenForAPowerCut(t *testing.T) {
	s := newStreet(1)
	s.run(50)
	s.silent = true
	s.run(40)
	now := s.now.Minute()
	s.silent = false
	cut := func(from, until protocol.Minute) protocol.Note {
		return protocol.Note{Kind: protocol.NotePowerCut, At: from.Start(), Until: until}
	}
	for _, c := range []struct {
		why         string
		notes       []protocol.Note
		from, until protocol.Minute
	}{
		{"dated 1970", []protocol.Note{cut(60, now)}, 0, 0},
		{"a flicker first", []protocol.Note{cut(now-40, now-39), cut(now-30, now)}, now - 30, now},
		{"an old one again", []protocol.Note{cut(now-80, now-70)}, now - 30, now},
		{"no end", []protocol.Note{cut(now-20, 0)}, now - 20, now + 2},
		{"before its last report", []protocol.Note{cut(now-9000, now+4)}, now + 3, now + 4},
	} {
		if s.notes = c.notes; c.notes[0].Until == 0 {
			s.homes[0].startedAt = (now + 2).Start()
		}
		if s.run(1); s.Latest(0).PowerCutAt != c.from || s.Latest(0).PowerBackAt != c.until {
			t.Errorf("%s: it lasted from %d until %d, want %d and %d", c.why, s.Latest(0).PowerCutAt, s.Latest(0).PowerBackAt, c.from, c.until)
		}
	}
}

func TestADeviceThatGivesNoTimeIsJudgedToo(t *testing.T) {
	s := newStreet(1)
	s.run(5)
	s.plan = &protocol.Plan{Caps: protocol.Schedule{}.Then(s.now.Minute(), 0).Then(s.now.Minute()+60, protocol.Free)}
	s.flaw = func(_ int, r *protocol.Report) {
		r.At, r.Power, r.Drawn = 0, heaterWatts, r.Drawn+protocol.WattHours(s.now.Minute()-dawn-5)*heaterWatts/60
	}
	s.free = func(protocol.Minute) float64 { return heaterWatts } // which warm its room
	if s.run(15); !s.Wayward(0) {
		t.Error("it ignores its plan unnoticed")
	}
}

func TestASetpointRaisedBeforeTheCutLiftsNoBaseline(t *testing.T) {
	baseline := func(setpoint float64) (watts float32) {
		s := newStreet(40)
		s.run(120)
		start := s.now.Minute() + 8
		s.plan = &protocol.Plan{CutEnd: start + 60, Caps: protocol.Schedule{}.Then(start, 0).Then(start+60, protocol.Free)}
		s.run(3)
		s.setpoint = func(protocol.Minute) float64 { return setpoint }
		s.run(10)
		s.Samples("F", func(sample *Sample) { watts += sample.Normal })
		return watts
	}
	if raised, left := baseline(22), baseline(20); raised > 1.1*left {
		t.Errorf("the baseline is %.0f W, against %.0f W", raised, left)
	}
}

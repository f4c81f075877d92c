package cluster

import (
	"slices"
	"time"
)

// RunSpoiled is Run for plain logs, with one server whose memory keeps changing its states. It must end with the others' state and rows.
func RunSpoiled(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		s.auditEvery = time.Second
		l := newLogs(s)
		s.assemble(spoiled{l}, pick(s, 3, 3, 5))
		s.faulty = pick(s, s.machines...)
		end := l.start()
		s.faults.start(s)
		s.every(2*second, func() {
			if p := s.faulty.process; p != nil && !s.faults.stopped {
				pick(s, p.watched...).spoil()
			}
		})
		s.runUntil(func() bool { return s.now >= end })
	})
}

func (w *watched) spoil() {
	w.process.note("spoil", w.process.name, "group", w.group)
	w.StateMachine.(*tally).spoiledOn = w.process.id
}

func (w *watched) spoiled() bool { return w.StateMachine.(*tally).spoiledOn != 0 }

type spoiled struct{ *logs }

func (s spoiled) finished() bool {
	p := s.faulty.process
	return s.logs.finished() && (p == nil || !slices.ContainsFunc(p.watched, (*watched).spoiled))
}

// checkNoFalseAlarm fails the run if a sound server has taken its state for a wrong one.
func (s *simulation) checkNoFalseAlarm() {
	for _, p := range append(s.processes(), s.halted...) {
		if strayed := p.core.Status().Strayed; len(strayed) > 0 && p.machine != s.faulty {
			fail("the states of groups %v on %s differed from those of a majority", strayed, p.name)
		}
	}
}

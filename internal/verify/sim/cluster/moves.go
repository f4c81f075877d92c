package cluster

import (
	"fmt"
	"slices"
)

// RunMoves is Run on plain logs, with servers that also move to each other's
// old addresses, are replaced at such addresses, keep standing still, or have disks that hang.
func RunMoves(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		servers := pick(s, 3, 3, 5)
		for i := range servers + 2 {
			s.hints = append(s.hints, fmt.Sprint("address ", i))
		}
		s.assemble(newLogs(s), servers)
		end := s.workload.start()
		f := &s.faults
		f.start(s, f.move, f.move, f.move, f.replaceElsewhere, f.replaceElsewhere, f.keepStalling, f.hang)
		s.runUntil(func() bool { return s.now >= end })
	})
}

// freeAddress returns one at which no machine is, though one may have been.
func (f *faults) freeAddress() string {
	return pick(f.simulation, slices.DeleteFunc(slices.Clone(f.hints), func(address string) bool { return f.machineAt(address) != nil })...)
}

func (f *faults) move() {
	if p, to := f.victim(), f.freeAddress(); p != nil && to != "" {
		f.halt("move", p.machine, false)
		p.address = to
	}
}

func (f *faults) replaceElsewhere() {
	if p, to := f.victim(), f.freeAddress(); p != nil && to != "" && !f.removed[p.id] && f.mayForget(p.machine) {
		f.halt("replaced elsewhere", p.machine, true)
		p.disk, p.address, f.removed[p.id] = new(disk), to, true
		// Two that take each other's addresses are both refused, and the operator is told to remove an old one first.
		f.after(30*second, func() { f.remove(p.id) })
	}
}

func (f *faults) keepStalling() {
	if p := f.victim(); p != nil {
		f.note("stalling", p.name)
		still, runs := f.between(second/2, 3*second), f.between(100, second)
		for i := range f.between(2, 6) {
			f.after(i*(still+runs), func() { p.pause(still) })
		}
	}
}

func (f *faults) hang() {
	if p := f.victim(); p != nil {
		f.note("hung disk", p.name)
		p.writesWaitUntil = f.now + f.between(4*second, 20*second)
	}
}

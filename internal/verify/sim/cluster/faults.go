package cluster

import (
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// faults breaks the cluster, within what it promises to survive, and plays the
// operator who repairs it. Each run uses a random subset of the kinds, since a
// few kinds striking often reach corners that an even mix does not.
type faults struct {
	*simulation
	stopped bool
	// forcing runs use the operator's override of the gate, which is safe only while no disk is old.
	forcing bool
	// voters is the cluster's size when it was last whole, and forgetful the
	// machines that have lost data since. They must stay a minority.
	voters    int
	forgetful []*machine
	// resizing means that a server has been added or removed since it was whole.
	resizing bool
	// removed is the servers that may be dismissed, and removing those that the operator is taking out.
	removed  map[core.ServerID]bool
	removing []core.ServerID
}

func (f *faults) start(s *simulation, more ...func()) {
	*f = faults{simulation: s, forcing: s.chance(0.25) || s.alwaysForcing, voters: len(s.machines), removed: map[core.ServerID]bool{}}
	kinds := []func(){
		f.kill, f.cutPower, f.blackOut, f.pause, f.slowDown, f.partition, f.cutRoutes, f.network.heal,
		f.transfer, f.drain, f.holdProposals, f.postpone, f.wipe, f.grow, f.shrink, f.discourage,
	}
	if kinds = append(kinds, more...); f.forcing {
		kinds = append(kinds, f.lose, f.lose)
	} else {
		kinds = append(kinds, f.rollBack, f.rollBack, f.rollBack)
	}
	kinds = s.someOf(0.4, kinds)
	s.every(pick[millis](s, 200, 600, 2000), func() {
		if kind := pick(s, kinds...); kind != nil && !f.stopped {
			kind()
		}
	})
	s.every(second/2, f.operate)
}

// wallTime is what the clock of an operator who forces the gate says.
func (s *simulation) wallTime() time.Time {
	if s.wallClock != nil {
		return s.wallClock()
	}
	return core.HistoryBegins.Add(24*time.Hour + s.now.Duration())
}

// stop ends every fault.
func (f *faults) stop() {
	f.note("faults stop")
	f.stopped = true
	f.network.heal()
	f.network.loss, f.network.repeats, f.network.stragglers = 0, 0, 0
	for _, m := range f.machines {
		m.runAtFullSpeed()
		m.boot()
	}
}

// victim returns a running process, most often one that leads, or nil.
func (f *faults) victim() *process {
	running := f.processes()
	if leaders := slices.DeleteFunc(slices.Clone(running), func(p *process) bool { return !p.watched[0].leading }); len(leaders) > 0 && f.chance(0.3) {
		running = leaders
	}
	return pick(f.simulation, running...)
}

func (f *faults) restartLater(m *machine) {
	f.after(f.between(0, pick[millis](f.simulation, 20, 500, 5000)), m.boot)
}

func (f *faults) halt(kind string, m *machine, powerCut bool) {
	f.note(kind, m.name)
	m.halt(powerCut)
	f.restartLater(m)
}

func (f *faults) kill()     { f.halt("kill", pick(f.simulation, f.inService()...), false) }
func (f *faults) cutPower() { f.halt("power cut", pick(f.simulation, f.inService()...), true) }

func (f *faults) blackOut() {
	if f.chance(0.3) {
		f.note("black-out")
		for _, m := range f.inService() {
			m.halt(true)
			f.restartLater(m)
		}
	}
}

// discourage makes a server unwilling to lead for a while, as a doubted clock or a congested link does.
func (f *faults) discourage() {
	if p := f.victim(); p != nil {
		f.note("unwilling", p.name)
		p.input(func() { p.core.SetWilling(false) })
		f.after(f.between(second, 5*second), func() { p.input(func() { p.core.SetWilling(true) }) })
	}
}

// mayForget reports whether a machine can lose data with the forgetful still a minority.
func (f *faults) mayForget(m *machine) bool {
	if !slices.Contains(f.forgetful, m) {
		tolerated := (f.voters - 1) / 2
		if f.resizing {
			tolerated = (f.voters - 2) / 2
		}
		if len(f.forgetful) >= tolerated {
			return false
		}
		f.forgetful = append(f.forgetful, m)
	}
	return true
}

// rollBack restarts a server on an earlier state of its disk: a lost tail, or an old copy.
func (f *faults) rollBack() {
	if p := f.victim(); p != nil && f.mayForget(p.machine) {
		f.halt("old disk", p.machine, true)
		d := p.disk
		d.rewind(max(d.first, len(d.history)-f.random.IntN(pick(f.simulation, 4, 30, len(d.history)))))
	}
}

func (f *faults) wipe() {
	if p := f.victim(); p != nil && !f.removed[p.id] && f.mayForget(p.machine) {
		f.halt("empty disk", p.machine, true)
		p.disk, f.removed[p.id] = new(disk), true
	}
}

// lose destroys a machine. The operator removes it and adds another.
func (f *faults) lose() {
	if p := f.victim(); p != nil && !f.removed[p.id] && f.mayForget(p.machine) {
		f.note("machine lost", p.name)
		p.halt(true)
		p.retired = true
		f.remove(p.id)
		f.restartLater(f.addMachine())
	}
}

func (f *faults) remove(id core.ServerID) {
	f.removed[id] = true
	f.removing = append(f.removing, id)
}

func (f *faults) mayResize() bool { return !f.resizing && len(f.forgetful) == 0 && f.recovered() }

func (f *faults) grow() {
	if f.voters < 6 && f.mayResize() {
		f.resizing = true
		m := f.addMachine()
		f.note("add", m.name)
		m.boot()
	}
}

func (f *faults) shrink() {
	if p := f.victim(); f.voters > 3 && f.mayResize() {
		f.resizing = true
		f.note("remove", p.name)
		f.remove(p.id)
	}
}

func (f *faults) pause() {
	if p := f.victim(); p != nil {
		f.note("pause", p.name)
		p.pause(f.between(100, 6*second))
	}
}

func (f *faults) slowDown() {
	m := pick(f.simulation, f.inService()...)
	f.note("slow machine", m.name)
	m.syncTime, m.applyTime = pick[millis](f.simulation, 8, 300, 5000), pick[millis](f.simulation, 2, 300, 3000)
	f.after(f.between(second, 8*second), m.runAtFullSpeed)
}

func (f *faults) partition() {
	f.network.heal()
	oneWay, inside := f.chance(0.3), map[*machine]bool{}
	var names []string
	for _, m := range f.inService() {
		if inside[m] = f.chance(0.4); inside[m] {
			names = append(names, m.name)
		}
	}
	f.note("partition", names, "one way", oneWay)
	f.eachRoute(func(r route) {
		f.network.cut[r] = inside[r.from] != inside[r.to] && (inside[r.from] || !oneWay)
	})
	f.after(f.between(second/2, 8*second), f.network.heal)
}

// cutRoutes cuts or slows single routes, so that who hears whom is no longer a matter of sides.
func (f *faults) cutRoutes() {
	f.note("routes cut")
	f.eachRoute(func(r route) { f.network.cut[r], f.network.slow[r] = f.chance(0.2), f.chance(0.2) })
	f.after(f.between(second/2, 8*second), f.network.heal)
}

func (f *faults) eachRoute(visit func(route)) {
	for _, from := range f.machines {
		for _, to := range f.machines {
			if from != to {
				visit(route{from, to})
			}
		}
	}
}

func (f *faults) transfer() {
	group, to := core.GroupID(f.random.IntN(f.workload.groups())), f.victim()
	for _, p := range f.processes() {
		p.input(func() {
			if p.core.Transfer(group, to.id) == nil {
				f.note("transfer", "group", group, "to", to.name)
			}
		})
	}
}

func (f *faults) drain() {
	if p := f.victim(); p != nil {
		f.note("drain", p.name)
		f.amend(core.Amendment{Action: core.Drain, Member: core.Member{ID: p.id, Draining: f.chance(0.5)}})
	}
}

// holdProposals starts the pause of a backup, and never ends it.
func (f *faults) holdProposals() {
	if p := f.victim(); p != nil && f.chance(0.3) {
		f.note("backup", p.name)
		p.input(func() { p.core.Pause(true) })
	}
}

// postpone has every server put off applying, as a call to a large fleet does.
func (f *faults) postpone() {
	f.note("postpone")
	for _, p := range f.processes() {
		groups := make([]core.GroupID, len(p.watched))
		for i := range groups {
			groups[i] = core.GroupID(i)
		}
		p.input(func() { p.core.Postpone(groups, 2*time.Second, pressing) })
	}
}

// amend offers a change to every server. Only the roster's leader takes it.
func (f *faults) amend(a core.Amendment) {
	for _, p := range f.processes() {
		p.input(func() { p.core.Amend(a, func(core.Member, error) {}) })
	}
}

// operate is the operator's round: repeat removals, and force the gate if a lost machine holds it shut.
func (f *faults) operate() {
	for _, id := range f.removing {
		f.amend(core.Amendment{Action: core.Remove, Member: core.Member{ID: id}})
	}
	if f.forcing && f.chance(0.2) {
		at := f.wallTime()
		for _, p := range f.processes() {
			p.input(func() {
				if missing, _ := p.core.ForceGate(at); len(missing) > 0 {
					f.note("force", p.name, "without", missing)
				}
			})
		}
	}
	pending := slices.ContainsFunc(f.processes(), func(p *process) bool { return f.removed[p.id] })
	if !pending && f.recovered() {
		f.voters, f.forgetful, f.resizing, f.removing = len(f.inService()), nil, false, nil
	}
}

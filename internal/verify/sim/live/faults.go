package live

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// perform carries out a step on the servers. It returns once the fault has begun; its undoing follows by itself.
func (s *servers) perform(d *desk, index int) error {
	step := &d.world.Timeline[index]
	switch step.Do {
	case scenario.AddServer:
		return s.add(d)
	case scenario.RollingRestartServers:
		return s.rollingRestart(d, step)
	case scenario.MoveShards:
		return d.moveShards(index)
	}
	chosen, err := s.pick(d, index)
	if err != nil {
		return err
	}
	undoAfter := func(seconds float64, undo func() error) {
		d.Go(func() {
			d.Sleep(scenario.Seconds(seconds))
			if err := undo(); err != nil {
				d.operator.Skip(index, "could not be undone: "+err.Error())
			}
		})
	}
	if step.Do == scenario.PartitionServers {
		cut := &split{cutOff: chosen, oneWay: step.OneWay}
		if step.Which.Pick == scenario.PickSite {
			cut.gateways = s.withGateways(chosen)
		}
		undoAfter(step.ForS, func() error {
			s.locked(func() { s.splits = slices.DeleteFunc(s.splits, func(sp *split) bool { return sp == cut }) })
			return s.applySplits()
		})
		s.locked(func() { s.splits = append(s.splits, cut) })
		return s.applySplits()
	}
	if step.Which.Pick == scenario.PickSite && step.Do.Stops() {
		chosen = s.withGateways(chosen)
	}
	results := make(chan error)
	for _, p := range chosen {
		go func() { results <- s.strike(d, step, p, undoAfter) }()
	}
	for range chosen {
		err = errors.Join(err, <-results)
	}
	return err
}

func (s *servers) strike(d *desk, step *scenario.Step, p *local.Process, undoAfter func(float64, func() error)) error {
	switch step.Do {
	case scenario.KillServers, scenario.PowerLossServers:
		// A server founded for simulation holds unsynced writes in memory, so any kill is a power loss.
		p.Kill()
		d.say("%s is down", p.Name)
		if step.RestartAfterS != nil {
			undoAfter(*step.RestartAfterS, func() error { return errors.Join(swapDisk(p, step.Disks), p.Start()) })
		}
	case scenario.PauseServers:
		s.setPaused(p, +1)
		undoAfter(step.ForS, func() error {
			s.setPaused(p, -1)
			return nil
		})
	case scenario.StepServerClock:
		return s.inject(p, schema.Fault{ClockStepS: step.ByS})
	case scenario.SlowDisk:
		undoAfter(60*step.ForMin.Mean(), func() error { return s.inject(p, schema.Fault{FsyncMs: new(0.0)}) })
		return s.inject(p, schema.Fault{FsyncMs: &step.FsyncMS})
	case scenario.RemoveServer:
		return s.remove(d, p)
	case scenario.ReplaceServer:
		p.Kill()
		if err := s.remove(d, p); err != nil {
			return err
		}
		return s.add(d)
	}
	return nil
}

func (s *servers) setPaused(p *local.Process, change int) {
	s.locked(func() {
		s.paused[p] += change
		if s.paused[p] > 0 {
			p.Pause()
		} else {
			p.Resume()
		}
	})
}

// applySplits tells each node whom it may not send to.
func (s *servers) applySplits() (err error) {
	for _, p := range s.cluster.Nodes() {
		if p.Site != "" {
			s.locked(func() {
				p.CutOff(slices.ContainsFunc(s.splits, func(sp *split) bool { return slices.Contains(sp.gateways, p) }))
			})
		}
	}
	members := s.members()
	for _, from := range members {
		block := []string{}
		s.locked(func() {
			for _, sp := range s.splits {
				for _, to := range members {
					fromCut, toCut := slices.Contains(sp.cutOff, from), slices.Contains(sp.cutOff, to)
					if fromCut != toCut && (fromCut || !sp.oneWay) {
						block = append(block, to.Name)
					}
				}
			}
		})
		err = errors.Join(err, s.inject(from, schema.Fault{Block: &block}))
	}
	return err
}

// inject skips a server that is down, as it will start again with no faults.
func (s *servers) inject(p *local.Process, fault schema.Fault) error {
	api, err := s.cluster.Client(p)
	if err != nil || !p.Running() {
		return err
	}
	defer api.Close()
	if err := api.InjectFault(context.Background(), fault); err != nil && p.Running() {
		return err
	}
	return nil
}

func (s *servers) add(d *desk) error {
	name := fmt.Sprintf("server%d", len(s.cluster.Servers())+1)
	return d.persist(func(ctx context.Context) error {
		_, err := s.cluster.Add(ctx, name, identity.Server)
		return err
	})
}

func (s *servers) remove(d *desk, p *local.Process) error {
	err := d.persist(func(ctx context.Context) error { return d.admin.RemoveMember(ctx, p.Name) })
	if err == nil {
		s.locked(func() { s.removed[p] = true })
		p.Kill()
	}
	return err
}

func (s *servers) rollingRestart(d *desk, step *scenario.Step) error {
	for _, p := range s.members() {
		if !p.Running() {
			continue
		}
		p.Stop()
		if err := errors.Join(p.Start(), p.WaitReady(d.during)); err != nil {
			return err
		}
		d.Sleep(scenario.Seconds(step.GapS))
	}
	return nil
}

// moveShards keeps asking, as a move may rightly fail while servers are down.
func (d *desk) moveShards(index int) error {
	step := &d.world.Timeline[index]
	var move schema.ShardMove
	for _, feeder := range d.world.Feeders {
		if feeder.In(step.Scope) {
			move.Scope = append(move.Scope, feeder.Name)
		}
	}
	until := d.Now().Add(protocol.Millis(step.ForMin.Mean() * float64(protocol.OneMinute)))
	d.Go(func() {
		var last error
		moved := false
		for running := true; running; running = d.Sleep(scenario.Seconds(step.EveryS)) && d.Now() < until {
			last = d.client(operator.Name, d.urls("any")).MoveShards(d.during, move)
			moved = moved || last == nil
		}
		if !moved {
			d.operator.Skip(index, last.Error())
		}
	})
	return nil
}

// persist repeats a request until it is answered or the run is over.
func (d *desk) persist(request func(context.Context) error) error {
	for {
		err := request(d.during)
		if schema.CodeOf(err) != schema.Unavailable || !clock.Sleep(d.during, 100*time.Millisecond) {
			return err
		}
	}
}

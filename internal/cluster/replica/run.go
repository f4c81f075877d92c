package replica

import (
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/cluster/replica/core"
)

const (
	// inputsPerRound is how many inputs may share one batch of envelopes.
	inputsPerRound = 256
	maxTasks       = 1 << 14
	// reserveBytes must stay free, for the database to finish the writes it has begun.
	reserveBytes   = 256 << 20
	diskCheckEvery = 200 * time.Millisecond
)

// run owns the core. It never waits for the disk, a state machine or a peer.
func (n *Node) run(c *core.Core) error {
	if c == nil {
		identity, err := n.obtainIdentity()
		if err != nil {
			return err
		}
		if c, err = n.startCore(identity); err != nil {
			return explain(n.config.Dir, err)
		}
	}
	writes := make(chan *core.Write, 1) // the core has one write out at a time
	n.spawn(func() error { return n.keepWriting(writes) })
	for group, applier := range n.appliers {
		n.spawn(func() error { return n.keepApplying(applier, n.queues[group]) })
	}
	beat := newMetronome()
	defer beat.alarm.Stop()
	for {
		select {
		case input := <-n.inbox:
			n.take(c, beat, input)
		case <-beat.alarm.C:
			n.tick(c, beat)
		case <-n.Done():
			return nil
		}
		if err := n.dispatch(c, writes); err != nil {
			return err
		}
	}
}

func (n *Node) take(c *core.Core, beat *metronome, input func(*core.Core)) {
	if beat.sleptThrough(time.Now()) {
		c.Tick()
	}
	input(c)
	n.drainInbox(c)
	if beat.dozing() && !c.TickCanWait() {
		beat.rouse(time.Now())
	}
}

func (n *Node) tick(c *core.Core, beat *metronome) {
	if beat.sleptThrough(time.Now()) {
		c.Tick()
	}
	n.drainInbox(c) // a heartbeat that is waiting here is not late
	late := time.Since(beat.ringing)
	c.Starved(late)
	n.transport.Starved(late)
	c.SetWilling(!n.unwilling.Load() && !n.resigned.Load())
	c.SetCongested(n.choked.Load())
	c.ProbeDisk()
	c.Tick()
	n.publish(c, false)
	beat.schedule(time.Now(), c.TickCanWait())
}

func (n *Node) drainInbox(c *core.Core) {
	for range min(len(n.inbox), inputsPerRound) {
		(<-n.inbox)(c)
	}
}

func (n *Node) dispatch(c *core.Core, writes chan<- *core.Write) error {
	effects := c.Effects()
	if effects.Changed {
		n.publish(c, true) // before a state machine hears that it leads
	}
	if effects.Write != nil {
		writes <- effects.Write
	}
	for _, out := range effects.Send {
		n.transport.Send(out)
	}
	n.queueTasks(&effects)
	if effects.Dismissed {
		return ErrRemoved
	}
	if effects.Forked {
		return explain(n.config.Dir, fmt.Errorf("%w: the gate was forced without this server, and changes that it holds were given up", ErrOtherHistory))
	}
	return nil
}

func (n *Node) keepWriting(writes <-chan *core.Write) error {
	for {
		select {
		case write := <-writes:
			if write.Sync || len(write.Changes) > 0 {
				if err := n.disk.Write(write.Changes, write.Sync); err != nil {
					return explain(n.config.Dir, err)
				}
			}
			if err := n.post((*core.Core).Written); err != nil {
				return err
			}
		case <-n.Done():
			return nil
		}
	}
}

func (n *Node) watchDisk() error {
	for n.pause(quiet.UntilBeat(time.Now(), diskCheckEvery)) {
		if err := n.checkRoom(); err != nil {
			return explain(n.config.Dir, err)
		}
	}
	return nil
}

func (n *Node) checkRoom() error {
	usage, err := n.config.FS.GetDiskUsage(n.config.Dir)
	if err != nil {
		return err
	}
	n.diskFree.Store(usage.AvailBytes)
	if usage.AvailBytes < reserveBytes {
		return fmt.Errorf("%d MiB are free and %d are needed: %w", usage.AvailBytes>>20, reserveBytes>>20, ErrDiskFull)
	}
	return nil
}

// pause waits for d, and reports whether the node is still running.
func (n *Node) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-n.Done():
		return false
	}
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// serviceLimit is the real time in which a majority must take a write while the rest are faulty.
const serviceLimit = 30 * time.Second

// blow is one fault in the making.
type blow struct {
	*server
	ctx    context.Context
	random *rand.Rand
}

// A fault harms one server, and returns the way to undo that even if it failed part way.
type fault func(b blow) (undo func() error, err error)

const powerCycle = audit.PowerCycle

// alone reports whether a fault is dealt with no other, because it involves all the servers or picks its own.
func alone(kind string) bool {
	return slices.Contains([]string{powerCycle, audit.ForcedGate, "remove", "rotate-certificates", "split", "bridge", lostSite, darkSite, cutOffSite}, kind)
}

// disabled counts the servers that some faults take out of service.
func disabled(hand []string) (count int) {
	for _, kind := range hand {
		switch kind {
		case "kill", "terminate", "pause", "vanish", "isolate", "mute", "deafen", "full-disk", "empty-disk", "old-disk":
			count++
		case "split", audit.ForcedGate, lostSite, darkSite, cutOffSite:
			count += 2
		}
	}
	return count
}

var faults = map[string]fault{
	"kill":                blow.kill,
	"terminate":           blow.terminate,
	"pause":               blow.pause,
	"isolate":             func(b blow) (func() error, error) { return b.partition(true, true) },
	"mute":                func(b blow) (func() error, error) { return b.partition(true, false) },
	"deafen":              func(b blow) (func() error, error) { return b.partition(false, true) },
	"split":               blow.split,
	"bridge":              blow.bridge,
	"vanish":              blow.vanish,
	"full-disk":           blow.fillDisk,
	"rotate-certificates": blow.rotateCertificates,
	"clock":               blow.stepClock,
	"slow-disk":           blow.slowDisk,
	"empty-disk": func(b blow) (func() error, error) {
		b.end(syscall.SIGKILL)
		return b.startEmpty, nil
	},
	"old-disk":       blow.oldDisk,
	"damaged-disk":   blow.damageDisk,
	"move-shards":    blow.moveShards,
	"drain":          blow.drain,
	"backup":         blow.backUp,
	"remove":         blow.remove,
	audit.ForcedGate: blow.forceGate,
	powerCycle:       blow.cutPower,
	lostSite:         blow.loseSite,
	darkSite:         blow.darkenSite,
	cutOffSite:       blow.cutOffSite,
}

// torment deals faults from a shuffled deck, to two servers at a time, until the time is up.
// It also keeps every server down over the end of the steady event's cut.
func (c *cluster) torment(ctx context.Context, until, cutEnd time.Time) {
	random := c.run.random("faults")
	kinds := slices.Sorted(maps.Keys(faults))
	if c.run.faults != "" {
		kinds = strings.Split(c.run.faults, ",")
	}
	var deck []string
	for time.Now().Before(until) && ctx.Err() == nil {
		if len(deck) == 0 {
			deck = slices.Clone(kinds)
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		hand := deck[:min(2, len(deck))]
		if slices.ContainsFunc(hand, alone) {
			hand = hand[:1]
		}
		hold := between(random, 2*time.Second, 15*time.Second)
		if left := cutEnd.Sub(c.run.clock.now()); left > 0 && c.run.clock.real(left) < 25*time.Second {
			hand, hold = []string{powerCycle}, c.run.clock.real(left)+15*time.Second
		} else {
			deck = deck[len(hand):]
		}
		if err := c.round(ctx, random, hand, hold); err != nil {
			c.run.incident(audit.Progress, "after %v: %v", hand, err)
			return
		}
		if c.run.winter {
			c.rest(ctx, cutEnd)
		}
	}
}

// round applies faults to servers and to other nodes, requires the other servers to go on working, and waits for the cluster to mend.
func (c *cluster) round(ctx context.Context, random *rand.Rand, hand []string, hold time.Duration) error {
	order := random.Perm(len(c.servers))
	if random.IntN(2) == 0 {
		c.putLeaderFirst(ctx, order)
	}
	if strings.HasSuffix(hand[0], "-site") {
		// The second server of a site of two, so that its neighbour is in another.
		order[0] = min(order[0]|1, 3)
	}
	// What the faults draw depends on timing, so they get a stream of their own.
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	for _, i := range order[:len(hand)] {
		if err := c.servers[i].keepOldStore(); err != nil {
			return err
		}
	}
	var undos []func() error
	nodeHand := c.nodeHand(c.run.random(fmt.Sprint("nodes", random.Uint64())))
	for _, b := range nodeHand {
		c.run.fault("%s %s", b.name, b.victim.name)
		undo, err := b.deal(ctx, b.victim)
		if err != nil {
			c.run.incident(audit.Nodes, "%s %s failed: %v", b.name, b.victim.name, err)
		}
		undos = append(undos, undo)
	}
	for i, kind := range hand {
		victim := c.servers[order[i]]
		c.run.fault("%s %s", kind, victim.name)
		undo, err := faults[kind](blow{victim, ctx, random})
		if err != nil {
			c.run.incident(audit.Progress, "in %v, %s %s failed: %v", hand, kind, victim.name, err)
		}
		undos = append(undos, undo)
	}
	sleep(ctx, hold)
	if hand[0] != powerCycle {
		// A fault that is dealt alone leaves its victim's neighbour running.
		sound := c.servers[order[0]].next(1)
		if !alone(hand[0]) {
			sound = c.servers[order[len(hand)]]
		}
		c.requireService(ctx, sound, hand)
		c.requireMissed(ctx, sound, nodeHand)
	}
	for _, undo := range slices.Backward(undos) {
		if err := undo(); err != nil {
			return err
		}
	}
	err := c.run.awaitWhole(ctx)
	for _, s := range c.servers {
		if !s.running() {
			c.run.incident(audit.Progress, "%s stopped (%s) after %v; see %s", s.name, s.cmd.ProcessState, hand, s.log)
			err = errors.Join(s.startEmpty(), c.run.awaitWhole(ctx))
		}
	}
	return errors.Join(err, c.awaitNodes(ctx))
}

// putLeaderFirst aims the first fault at the server that leads the control group.
func (c *cluster) putLeaderFirst(ctx context.Context, order []int) {
	view, _ := c.run.admin.Cluster(ctx) // with no answer, the order stays random
	for i, index := range order {
		if slices.ContainsFunc(view.Members, func(m schema.Member) bool { return m.Control && m.Name == c.servers[index].name }) {
			order[0], order[i] = order[i], order[0]
		}
	}
}

// requireService writes through a sound server, and reads a report that needs several shards.
// That server must also admit it if another is of no use to the cluster.
func (c *cluster) requireService(ctx context.Context, sound *server, hand []string) {
	home := c.run.history.Transformers[0].Homes[0].ID
	err := eventually(ctx, serviceLimit, func(ctx context.Context) error {
		if err := sound.api().OptOut(ctx, home, schema.OptOut{}); err != nil {
			return err
		}
		if view, err := sound.api().Cluster(ctx); err != nil || view.Health.State == schema.Healthy && disabled(hand) > 0 {
			return cmp.Or(err, errors.New("it calls the cluster healthy"))
		}
		if answer, err := sound.api().SafeToStop(ctx, sound.name); err != nil || answer.Safe && disabled(hand) > 1 {
			return cmp.Or(err, errors.New("two servers are out, and it calls a third safe to stop"))
		}
		report, err := sound.api().Reduction(ctx, c.run.history.Steady, schema.ReductionQuery{})
		if report.MissingShards > 0 {
			return fmt.Errorf("%d shards do not answer", report.MissingShards)
		}
		return err
	})
	if err != nil {
		c.run.incident(audit.Progress, "with a sound majority, %s did not serve for %s during %v: %v", sound.name, serviceLimit, hand, err)
	}
}

// inject sends a fault that is safe to repeat. A server that is down or paused is left alone.
func (s *server) inject(ctx context.Context, fault schema.Fault) error {
	return eventually(ctx, serviceLimit, func(ctx context.Context) error {
		if !s.running() || s.paused {
			return nil
		}
		return s.api().InjectFault(ctx, fault)
	})
}

func (b blow) stepClock() (func() error, error) {
	seconds := pick(b.random, []float64{-3600, -300, 300, 3600})
	step := func(seconds float64) error { return b.api().InjectFault(b.ctx, schema.Fault{ClockStepS: seconds}) }
	return func() error { return step(-seconds) }, step(seconds)
}

func (b blow) slowDisk() (func() error, error) {
	delay := func(ms float64) error { return b.inject(b.ctx, schema.Fault{FsyncMs: &ms}) }
	return func() error { return delay(0) }, delay(pick(b.random, []float64{200, 1000, 4000}))
}

// fillDisk requires the server to stop by itself. Starting it again makes room.
func (b blow) fillDisk() (func() error, error) {
	undo := func() error { b.end(syscall.SIGKILL); return b.start() }
	if err := b.inject(b.ctx, schema.Fault{DiskFull: true}); err != nil {
		return undo, err
	}
	return undo, b.awaitExit("its disk is full")
}

// moveShards hands every shard to the server, and later away again. Either may fail beside another fault.
func (b blow) moveShards() (func() error, error) {
	scope := slices.DeleteFunc(b.run.regions(), func(region string) bool { return region == b.run.prefix+spareRegion })
	_ = b.api().MoveShards(b.ctx, schema.ShardMove{Scope: scope, To: b.name})
	return func() error {
		_ = b.api().MoveShards(b.ctx, schema.ShardMove{Scope: scope})
		return nil
	}, nil
}

// cutPower kills every server at once. A simulation's server then loses what it had not synced.
func (b blow) cutPower() (func() error, error) {
	for _, s := range b.servers {
		s.signal(syscall.SIGKILL)
	}
	return func() error { return restart(b.servers) }, nil
}

// keepOldStore takes a snapshot of the server's disk, unless it has one.
func (s *server) keepOldStore() error {
	if _, err := os.Stat(s.oldStore()); err == nil {
		return nil
	}
	s.signal(syscall.SIGSTOP)
	defer s.signal(syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond) // for writes in progress
	return os.CopyFS(s.oldStore(), os.DirFS(s.store()))
}

func (b blow) oldDisk() (func() error, error) {
	sleep(b.ctx, 3*time.Second) // so that even a new snapshot lacks acknowledged writes
	b.end(syscall.SIGKILL)
	return b.start, errors.Join(os.RemoveAll(b.store()), os.CopyFS(b.store(), os.DirFS(b.oldStore())))
}

// startEmpty follows the runbook for a lost disk.
func (s *server) startEmpty() error {
	s.end(syscall.SIGKILL)
	return errors.Join(os.RemoveAll(s.store()), os.RemoveAll(s.oldStore()), s.start())
}

// damageDisk spoils a stretch of each large file, and starts the server on that. It may stop,
// or serve what is sound, but must not spread the damage. Then its disk is replaced.
func (b blow) damageDisk() (func() error, error) {
	b.end(syscall.SIGKILL)
	err := filepath.WalkDir(b.store(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) < 64<<10 {
			return err
		}
		at := b.random.IntN(len(content) - 64)
		for i := range 64 {
			content[at+i] ^= 0x55
		}
		return os.WriteFile(path, content, 0o600)
	})
	return b.startEmpty, errors.Join(err, b.start())
}

package cluster

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// RunRestores is Run for a small fleet whose cluster, amid the other faults, is backed up, lost whole
// and restored, or forced through its gate on old disks, once or twice. It is judged by what the devices hold and which passwords they are given.
func RunRestores(seed uint64, options *Options) (Result, error) {
	return runDisasters(seed, options, false, false)
}

// RunForcedGates is RunRestores with an operator who always forces the gate, which few of those seeds have.
func RunForcedGates(seed uint64, options *Options) (Result, error) {
	return runDisasters(seed, options, true, false)
}

// RunLateRestores is RunRestores with servers that start up to two hours after the restore, whose machine may have had a wrong clock.
func RunLateRestores(seed uint64, options *Options) (Result, error) {
	return runDisasters(seed, options, false, true)
}

func runDisasters(seed uint64, options *Options, forcing, late bool) (Result, error) {
	return run(seed, options, func(s *simulation) {
		s.alwaysForcing = forcing
		f := newFleet(s, ordersScenario)
		f.watch = newInForce(f)
		d := &disasters{office: &f.office, late: late, passwords: map[string]bool{}, writtenOff: map[lostPlan]bool{}}
		f.homes = f.world.NewPartition(f.world.TransformersIn(nil), world.Host{Network: &f.gateway, Log: d.log, Grain: protocol.Second})
		s.wallClock = func() time.Time { return f.clock().Time() }
		s.assemble(d, pick(s, 3, 3, 5))
		s.storm()
	})
}

// backup is what one server had applied at one moment.
type backup struct {
	images [][]byte // by group
	taken  protocol.Instant
	// issued is the newest plan in it for each device.
	issued map[string]protocol.Version
	// salvaged means that the server may have been behind, by more in one group than in another.
	salvaged bool
	// disks, if there are any, are to be gone back to by a forced gate, in place of a restore. entries is what had been applied by then.
	disks   []savedDisk
	entries []history
	// notBegun are the events in it whose cut was still to come.
	notBegun []schema.Event
}

// backUp gives then a backup, as soon as some server can make one.
func (d *disasters) backUp(then func(*backup)) {
	p, b := pick(d.simulation, d.processes()...), &backup{taken: d.clock(), issued: map[string]protocol.Version{}, salvaged: d.chance(0.2)}
	behind := func(w *watched) bool { return w.count < len(w.entries) }
	// One that has applied all that any has is a true moment of the cluster.
	unloaded := func(a *core.Applier) bool { return a.Position().Index == 0 }
	if p == nil || !p.server.host.Ready() || slices.ContainsFunc(p.appliers, unloaded) || !b.salvaged && slices.ContainsFunc(p.watched, behind) {
		d.soon(func() { d.backUp(then) })
		return
	}
	for _, applier := range p.appliers[:len(p.watched)] {
		var stream bytes.Buffer
		image, err := applier.Capture()
		must(err)
		must(image.Stream(&stream))
		b.images = append(b.images, stream.Bytes())
	}
	p.server.host.PeekControl(func(s *control.State) {
		b.notBegun = slices.DeleteFunc(s.Events(b.taken), func(e schema.Event) bool {
			return !e.Unconfirmed && (e.Decision == schema.Pending || !e.Call.Start.After(b.taken.Time()))
		})
	})
	for number := grid.Shard(1); number <= shardCount; number++ {
		p.server.host.PeekShard(number, func(s *shard.State) {
			for slot := range grid.Slot(len(s.Devices)) {
				if s.Account(slot) == nil { // it has moved to the other shard
					continue
				}
				if b.issued[s.Devices[slot].ID] = s.Account(slot).Issued; s.Account(slot).Reserved {
					b.issued[s.Devices[slot].ID]--
				}
			}
		})
	}
	if d.faults.forcing && d.saveDisks(b) {
		b.notBegun = nil // a forcing suspends nothing
	}
	if b.disks == nil && slices.ContainsFunc(p.watched, behind) {
		d.note("salvage behind")
	}
	d.note("backup taken", p.name, "salvaged", b.salvaged)
	then(b)
}

func (d *disasters) soon(f func()) {
	d.open++
	d.after(second/10, func() {
		d.open--
		f()
	})
}

// restore destroys every machine, and founds a cluster on new ones.
func (d *disasters) restore(b *backup) {
	d.note("restore", "of", b.taken.Minute(), "at", d.clock().Minute())
	for _, m := range d.inService() {
		m.halt(true)
		m.retired = true
	}
	clear(d.gateway.sessions)
	d.gateway.closedUntil = d.now + longestDelay
	if b.disks != nil {
		d.forceGate(b)
		return
	}
	digest := d.monitor.digest
	d.monitor = newMonitor(d.simulation)
	d.monitor.digest = digest
	var founders []core.Member
	for range pick(d.simulation, 3, 3, 5) {
		m := d.addMachine()
		founders = append(founders, core.Member{Name: m.name, Address: m.name})
	}
	f := &d.faults
	f.voters, f.forgetful, f.resizing, f.removed, f.removing = len(founders), nil, false, map[core.ServerID]bool{}, nil
	d.restores++
	how := host.Restore{At: d.clock().Time(), Taken: b.taken.Time(), Salvaged: b.salvaged, AdminHash: []byte{byte(d.restores)}}
	if b.salvaged {
		how.Taken = how.Taken.Add(-d.between(0, protocol.Hour).Duration()) // its time is only known to be no earlier than this
	}
	downFor := d.between(0, pick(d.simulation, second, 10*second))
	if d.late {
		how.At = how.At.Add(pick(d.simulation, 0, 0, 5*time.Hour))
	}
	d.wentBack(how.At.After(d.clock().Time()))
	if d.late && !f.stopped { // or the delay would count as a failure to recover
		downFor = d.between(0, 2*protocol.Hour/speedUp)
	}
	d.startedAt = 0
	for i, m := range d.inService() {
		disk, rebase := store.New(m.disk), how.Rebase(clock.Clock{})
		var checkpoints []*store.Checkpoint
		for group, stream := range b.images {
			checkpoints = append(checkpoints, stage(disk, core.GroupID(group), stream, rebase))
		}
		identity := store.Identity{Cluster: uint64(1 + d.restores), Server: uint64(i + 1), Name: m.name, Groups: len(checkpoints)}
		must(disk.Create(identity, core.Found(founders, checkpoints)))
		m.disk.first = m.disk.synced
		d.after(downFor, m.boot)
	}
	d.restored(b)
}

type savedDisk struct {
	name, address string
	id            core.ServerID
	disk          disk
}

// saveDisks copies every disk, if the cluster is whole.
func (d *disasters) saveDisks(b *backup) bool {
	if f := &d.faults; len(f.forgetful) > 0 || f.resizing || !d.recovered() {
		return false
	}
	for _, m := range d.inService() {
		b.disks = append(b.disks, savedDisk{m.name, m.address, m.process.id, disk{history: slices.Clone(m.disk.history), first: m.disk.first, contents: slices.Clone(m.disk.contents)}})
	}
	b.entries = slices.Clone(d.monitor.histories)
	return true
}

// forceGate brings back all servers but one on their old disks, and leaves the operator to go on without it.
func (d *disasters) forceGate(b *backup) {
	d.note("forced with loss")
	d.restores++
	for i, h := range b.entries {
		left := d.monitor.histories[i]
		d.monitor.histories[i] = history{entries: slices.Clone(h.entries), pressed: h.pressed, leaders: map[uint64]uint64{}, givenUp: slices.Concat(left.givenUp, left.entries)}
	}
	f, lost := &d.faults, d.random.IntN(len(b.disks))
	f.voters, f.forgetful, f.resizing, f.removed, f.removing = len(b.disks), nil, false, map[core.ServerID]bool{}, nil
	for i, saved := range b.disks {
		m := d.addMachine()
		if i == lost {
			f.forgetful = append(f.forgetful, new(machine)) // the lost one, whose place m takes
			f.remove(saved.id)
		} else {
			m.name, m.address = saved.name, saved.address
			*m.disk = disk{history: slices.Clone(saved.disk.history), synced: len(saved.disk.history), first: saved.disk.first, contents: slices.Clone(saved.disk.contents)}
		}
		f.restartLater(m)
	}
	d.restored(b)
}

// stage does what a founder does with one group of a backup. The monitor's count, which leads each state, starts again.
func stage(disk *store.Store, group core.GroupID, stream []byte, rebase func(core.GroupID, store.Pieces, func([]byte) error) error) *store.Checkpoint {
	image, err := store.ReadImage(bytes.NewReader(stream))
	must(err)
	counted := image.State
	image.State = func(put func([]byte) error) error {
		must(put(binary.BigEndian.AppendUint64(nil, 0)))
		return rebase(group, func(visit func([]byte) error) error {
			pieces := 0
			return counted(func(piece []byte) error {
				if pieces++; pieces == 1 {
					return nil
				}
				return visit(piece)
			})
		}, put)
	}
	checkpoint, err := disk.StageImage(group, image)
	must(err)
	return checkpoint
}

package core

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// TickInterval is the real time that one Tick stands for.
const TickInterval = 50 * time.Millisecond

// ticks counts calls of Tick. A starved server makes fewer, so its timeouts stretch.
type ticks int64

const second = ticks(time.Second / TickInterval)

var (
	// ErrNotLeader means that a proposal was not made, because another server leads the group or none does.
	ErrNotLeader = errors.New("this server does not lead the group")
	// ErrBusy means that a request was not made, because too many are waiting.
	ErrBusy = errors.New("too many requests are waiting for the group; retry shortly")
	// ErrUnknownOutcome means that a proposal may or may not take effect.
	ErrUnknownOutcome = errors.New("leadership changed before the change was confirmed; it may or may not take effect")
	// ErrUnavailable means that no majority confirmed a read in time.
	ErrUnavailable = errors.New("this server could not confirm with a majority that it is up to date")
)

// Config describes one run of a server.
type Config struct {
	Identity store.Identity
	Address  string
	// Hints are addresses at which a server that has moved may be found.
	Hints []string
	// Incarnation must be random and differ from that of every earlier run. It also seeds all jitter.
	Incarnation uint64
	// CheckpointBytes is the least log to apply between two checkpoints of a group.
	CheckpointBytes int
	// ApplyingBytes is about the most log that a group's applier is handed before it has applied some. The default is 16 MiB.
	ApplyingBytes uint64
	// AuditEvery is how often replicas of small states compare them. The default is a minute.
	AuditEvery time.Duration
	// Pressing picks out the entries that GroupStatus.Informed waits for. The default is all.
	Pressing Pressing
	Log      *slog.Logger
}

// Core is one server's part in every group.
type Core struct {
	self    Sender
	name    string
	address string
	hints   []string
	log     *slog.Logger
	random  *rand.Rand
	now     ticks

	pressing Pressing

	groups []*group // the host's, then the roster's
	roster Roster
	peers  []*peer // in order of ID

	// patience is the least silence after which any leader is given up.
	patience    patience
	standstills standstills
	// leeway is added to each wait that ends in a change of leader. It is zero unless the states are large.
	leeway ticks
	// laggards is Beacon.Laggards, and slowWrites how many of the latest writes were slow.
	laggards   []ServerID
	slowWrites int
	// pausingUntil ends this server's request for a pause.
	pausingUntil ticks
	// shedAfter is when this server may next give a group away for being slow or behind.
	shedAfter ticks
	// overloadedUntil is a while after most servers were last slow.
	overloadedUntil               ticks
	unwilling, leaving, dismissed bool
	choked, forked                bool
	// foundingTerms is Identity.FoundingTerms.
	foundingTerms uint64
	auditEvery    ticks
	applyingBytes uint64
	shipments     int
	lastRead      uint64

	queued     Write  // waits for writing to end
	writing    *Write // with the host
	writeBegan ticks
	effects    Effects
}

// Effects is what the host must do next.
type Effects struct {
	Send  []Outbound
	Write *Write
	Tasks []Task
	// Awaited lists the groups whose tasks may wait no longer.
	Awaited []GroupID
	// Changed means that a leader, the roster or the gate has changed.
	Changed bool
	// Dismissed means that this server has been removed from the cluster, and should stop.
	Dismissed bool
	// Forked means that this server has committed entries that the cluster went on without, and must stop.
	Forked bool
}

// Outbound is an envelope and the way to send it.
type Outbound struct {
	Address  string
	Lane     int
	Envelope *Envelope
}

// Write is the changes of all groups since the last one, to share one sync.
type Write struct {
	Changes []store.Change
	Sync    bool
	// responses are the acknowledgements and votes that must wait for the disk.
	responses []Message
}

// Start loads a server's groups, and returns its Core and the Applier of each
// group. The roster's applier follows those of the given machines.
func Start(config Config, disk *store.Store, machines []StateMachine) (*Core, []*Applier, error) {
	c := &Core{
		self:          Sender{Cluster: config.Identity.Cluster, ID: config.Identity.Server, Incarnation: config.Incarnation},
		name:          config.Identity.Name,
		address:       config.Address,
		hints:         config.Hints,
		foundingTerms: config.Identity.FoundingTerms,
		auditEvery:    ticks(cmp.Or(config.AuditEvery, defaultAuditEvery) / TickInterval),
		applyingBytes: cmp.Or(config.ApplyingBytes, 16<<20),
		log:           config.Log,
		pressing:      config.Pressing,
		random:        rand.New(rand.NewPCG(config.Incarnation, config.Identity.Server)),
		lastRead:      config.Incarnation >> 1, // so that an answer meant for an earlier run matches nothing
	}
	for _, contact := range config.Identity.Contacts {
		c.peer(contact.Server).address = contact.Address
	}
	machines = append(slices.Clip(machines), new(rosterMachine))
	all, err := disk.Load(len(machines))
	if err != nil {
		return nil, nil, err
	}
	var appliers []*Applier
	for id, machine := range machines {
		saved := all[id]
		g, err := newGroup(c, GroupID(id), &saved)
		if err != nil {
			return nil, nil, err
		}
		c.groups = append(c.groups, g)
		appliers = append(appliers, newApplier(g.id, machine, disk, &saved.Checkpoint, config.CheckpointBytes))
	}
	for _, g := range c.groups {
		g.advance()
	}
	return c, appliers, nil
}

// Effects returns what has come of the inputs since the last call.
func (c *Core) Effects() Effects {
	if c.writing == nil && (c.queued.Sync || len(c.queued.Changes)+len(c.queued.responses) > 0) {
		c.writing, c.writeBegan = new(c.queued), c.now
		c.queued = Write{}
		c.effects.Write = c.writing
	}
	for _, p := range c.peers {
		for lane, envelope := range p.outbox {
			if envelope == nil || envelope.canWait() {
				continue
			}
			p.outbox[lane] = nil
			for part := range envelope.parts() {
				c.post(p, lane, part)
			}
		}
	}
	effects := c.effects
	effects.Dismissed, effects.Forked = c.dismissed, c.forked
	c.effects = Effects{}
	return effects
}

// Tick advances time by TickInterval.
func (c *Core) Tick() {
	c.now++
	c.tickPeers()
	for _, g := range c.groups {
		g.tick()
	}
	if c.now%(second/5) == 0 {
		c.reconcile()
		c.balance()
	}
	if c.now%second == 0 {
		c.tickAudits()
	}
}

// TickCanWait reports whether the next Tick may be given late, along with the one after:
// it sends no heartbeats, and no group is changing its leader or about to.
func (c *Core) TickCanWait() bool {
	return c.beaconDue() && !slices.ContainsFunc(c.groups, (*group).unsettled)
}

// Receive takes an envelope from a peer.
func (c *Core) Receive(e *Envelope) {
	if e.Via == c.self.ID {
		c.passOn(e)
		return
	}
	p := c.admit(e.From, e.To, e.Beacon)
	if p == nil {
		return
	}
	c.noteWay(p, e)
	c.leaving, c.dismissed = c.leaving || e.Leaving, c.dismissed || e.Dismissed
	if e.Word != nil {
		c.hearWord(p, e.Word)
	}
	if e.Beacon != nil {
		c.hearBeacon(p, e.Beacon)
	}
	for _, check := range e.Checks {
		if g := c.group(check.Group); g != nil {
			g.receiveCheck(p, check)
		}
	}
	for _, d := range e.Digests {
		if g := c.group(d.Group); g != nil {
			g.noteDigest(p.id, d)
		}
	}
	for _, id := range e.Reloads {
		if g := c.group(id); g != nil {
			g.sendImage(p)
		}
	}
	for _, m := range e.Messages {
		if g := c.group(m.Group); g != nil {
			g.receive(p, m.Raft)
		}
	}
}

// ProbeDisk asks for a sync if there has been no write lately, so that an idle server notices a hung disk too.
func (c *Core) ProbeDisk() { c.queued.Sync = c.queued.Sync || c.now-c.writeBegan > probeAfter }

// Written reports that the last Write has been stored.
func (c *Core) Written() {
	write := c.writing
	c.timeWrite()
	c.writing = nil
	for i := range write.Changes {
		c.groups[write.Changes[i].Group].stored(&write.Changes[i])
	}
	for _, m := range write.responses {
		if m.Raft.GetTo() == c.self.ID {
			c.groups[m.Group].step(m.Raft)
		} else {
			c.send(m.Group, m.Raft)
		}
	}
}

// Applied takes the outcome of a task.
func (c *Core) Applied(outcome Outcome) {
	g := c.groups[outcome.group]
	if outcome.roster != nil {
		c.setRoster(*outcome.roster)
	}
	if outcome.checkpoint != nil {
		g.holdCheckpoint(outcome.checkpoint)
	}
	if outcome.digest != nil {
		g.tellDigest(*outcome.digest)
	}
	if outcome.reloaded {
		g.reloaded()
	}
	g.applied, g.weight = max(g.applied, outcome.applied), outcome.weight
	for _, m := range outcome.responses {
		g.step(m)
	}
}

func (c *Core) group(id GroupID) *group {
	if int(id) >= len(c.groups) {
		return nil
	}
	return c.groups[id]
}

func (c *Core) send(group GroupID, m *pb.Message) {
	e := c.envelope(c.peer(m.GetTo()), laneOf(group, m))
	e.Messages = append(e.Messages, Message{Group: group, Raft: m})
}

func laneOf(group GroupID, m *pb.Message) int {
	if m.GetType() == pb.MsgApp {
		return 1 + int(group)%(Lanes-1)
	}
	return 0
}

// envelope returns the one being filled for a peer's lane.
func (c *Core) envelope(p *peer, lane int) *Envelope {
	if p.outbox[lane] == nil {
		p.outbox[lane] = &Envelope{From: c.self, To: p.id}
	}
	return p.outbox[lane]
}

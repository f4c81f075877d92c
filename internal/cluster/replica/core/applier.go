package core

import (
	"fmt"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// entryOverhead is added to each entry's size, so that many small ones also lead to a checkpoint.
const entryOverhead = 256

// Entry is a committed proposal.
type Entry struct {
	// Term is that of the leader that proposed it.
	Term, Index uint64
	// Data must not be modified.
	Data []byte
}

// Rows is the part of a group's state that lives on disk. After a restart
// recent entries are applied again, and must write the same rows again.
type Rows interface {
	// Put sets a row. It keeps no reference to its arguments.
	Put(key, value []byte)
	// DeleteRange deletes the rows in [from, until). An empty until means all from from on.
	DeleteRange(from, until []byte)
}

// StateMachine is the replicated state of one group. Its methods are called one at a time.
type StateMachine interface {
	// Apply must depend on nothing but the state and the entry. Its result goes to the proposer.
	Apply(e Entry, rows Rows) any
	// Snapshot gives put the state, less the rows, in pieces of about store.PieceBytes. It stops at put's first error.
	Snapshot(put func(piece []byte) error) error
	// Restore replaces the state with one that Snapshot gave. It is never called between Lead and Follow.
	Restore(pieces store.Pieces) error
	// Lead says that this server leads in term, and has applied every entry of earlier terms.
	Lead(term uint64)
	// Follow says that the leadership announced by Lead has ended. It may have ended some time ago.
	Follow()
	// Weight is how much work it is to lead the group, in a unit that all groups share. It must depend on the state alone.
	Weight() int
}

// TermWatcher may be implemented by a StateMachine.
type TermWatcher interface {
	// BeginTerm applies the empty entry with which a leader begins. That entry precedes all its others,
	// and every read in its term. It is called for an audit's entry too. If the work was costly, a checkpoint follows. An error stops the server.
	BeginTerm() (costly bool, err error)
	// EndBatch follows the last of the entries that were ready to be applied. An error stops the server.
	EndBatch() error
}

// Costly may be implemented by a result of Apply. Checkpoints are otherwise due by the size of the log.
type Costly interface {
	// Costly reports whether the log up to this entry is slow to replay for its size. A checkpoint then follows.
	Costly() bool
}

// Task is work for one group's Applier.
type Task struct {
	Group GroupID
	// MayWait means that nobody waits for it, unless a later task does, or Effects.Awaited names the group.
	MayWait bool

	restore       *store.Checkpoint
	obsolete      *store.State // to delete
	entries       []*pb.Entry
	proposals     []proposal          // those among entries that were made here
	configuration store.Configuration // after entries
	responses     []*pb.Message
	lead          uint64
	follow        bool
	shipment      *Shipment
	then          func()
	audit         uint64 // the index among entries at which to take a digest, or zero
	reloaded      bool   // it follows the last task of a reload
	hurried       bool   // no checkpoint may follow it
}

// Outcome is what a Task gives back to the Core.
type Outcome struct {
	// Shipment, if set, is for the host to send.
	Shipment *Shipment

	group      GroupID
	applied    uint64
	weight     int
	checkpoint *store.Checkpoint
	roster     *Roster
	digest     *Digest
	reloaded   bool
	responses  []*pb.Message
}

// Applier drives one group's state machine, apart from the Core so that it may be slow.
type Applier struct {
	group   GroupID
	machine StateMachine
	disk    *store.Store

	position      store.Position
	configuration store.Configuration
	// mu keeps readers from opening a generation of rows that is being dropped.
	mu         sync.RWMutex
	generation uint64

	// A checkpoint is due when unsaved reaches minBytes or half the last one, whichever is more.
	unsaved, minBytes, lastBytes int
}

func newApplier(group GroupID, machine StateMachine, disk *store.Store, saved *store.Checkpoint, minBytes int) *Applier {
	// Groups fill at the same pace, and should not all stop for a checkpoint together.
	minBytes += minBytes * int(group%8) / 8
	return &Applier{group: group, machine: machine, disk: disk, generation: saved.Generation, minBytes: minBytes}
}

// Run carries out a task. After an error the server must stop.
func (a *Applier) Run(task Task) (Outcome, error) {
	outcome := Outcome{group: a.group, responses: task.responses, Shipment: task.shipment}
	var err error
	switch {
	case task.restore != nil:
		err = a.restore(task.restore)
	case task.entries != nil:
		if outcome.digest, err = a.apply(&task); err == nil && !task.hurried {
			outcome.checkpoint, err = a.checkpointIfDue()
		}
	case task.obsolete != nil:
		err = a.disk.DropState(a.group, *task.obsolete)
	case task.reloaded:
		outcome.reloaded = true
	case task.follow:
		a.machine.Follow()
	case task.shipment != nil:
		task.shipment.Image, task.shipment.Err = a.imageOf(task.shipment.checkpoint)
	default:
		task.then()
	}
	if machine, ok := a.machine.(*rosterMachine); ok && (task.restore != nil || task.entries != nil) {
		outcome.roster = machine.current()
	}
	outcome.applied, outcome.weight = a.position.Index, a.machine.Weight()
	return outcome, err
}

func (a *Applier) restore(k *store.Checkpoint) error {
	// A founder's first checkpoint is empty, and stands for the machine as it was made.
	if k.State.Pieces > 0 {
		if err := a.machine.Restore(a.disk.ReadState(a.group, k.State)); err != nil {
			return fmt.Errorf("%w: the checkpoint of group %d: %w", store.ErrDamaged, a.group, err)
		}
	}
	a.position, a.configuration = k.Position, k.Configuration
	a.unsaved, a.lastBytes = 0, k.State.Bytes
	if k.Generation == a.generation {
		return nil
	}
	old := a.table()
	a.mu.Lock()
	a.generation = k.Generation
	a.mu.Unlock()
	return old.Drop()
}

func (a *Applier) apply(task *Task) (digest *Digest, err error) {
	rows := a.table().NewRows()
	proposals := task.proposals
	for _, e := range task.entries {
		a.position = store.PositionOf(e)
		a.unsaved += len(e.GetData()) + entryOverhead
		if e.GetType() != pb.EntryNormal {
			continue
		}
		if len(e.GetData()) == 0 {
			if err = a.beginTerm(); err == nil && e.GetIndex() == task.audit {
				digest, err = a.digest()
			}
			if err != nil {
				return nil, err
			}
			continue
		}
		result := a.machine.Apply(Entry{Term: e.GetTerm(), Index: e.GetIndex(), Data: e.GetData()}, rows)
		if r, ok := result.(Costly); ok && r.Costly() {
			a.unsaved += a.threshold()
		}
		if err := rows.Flush(); err != nil {
			return nil, err
		}
		if len(proposals) > 0 && proposals[0].index == e.GetIndex() {
			proposals[0].done(result, nil)
			proposals = proposals[1:]
		}
	}
	if watcher, ok := a.machine.(TermWatcher); ok {
		if err := watcher.EndBatch(); err != nil {
			return nil, err
		}
	}
	a.configuration = task.configuration
	if task.lead != 0 {
		a.machine.Lead(task.lead)
	}
	return digest, nil
}

func (a *Applier) beginTerm() error {
	watcher, ok := a.machine.(TermWatcher)
	if !ok {
		return nil
	}
	costly, err := watcher.BeginTerm()
	if costly {
		a.unsaved += a.threshold()
	}
	return err
}

func (a *Applier) threshold() int { return max(a.minBytes, a.lastBytes/2) }

// checkpointIfDue stores the state. That counts only once the core has stored the checkpoint that names it.
func (a *Applier) checkpointIfDue() (*store.Checkpoint, error) {
	if a.unsaved < a.threshold() {
		return nil, nil
	}
	state, err := a.disk.SaveState(a.group, a.machine.Snapshot)
	if err != nil {
		return nil, err
	}
	a.unsaved, a.lastBytes = 0, state.Bytes
	return &store.Checkpoint{Position: a.position, Configuration: a.configuration, State: state, Generation: a.generation}, nil
}

func (a *Applier) table() store.Table { return a.disk.Table(a.group, a.generation) }

// Capture returns the group's image, which must be closed. Like Position, it
// may be called only from within a task, such as a barrier's callback.
func (a *Applier) Capture() (*store.Image, error) {
	return a.disk.Capture(store.Heading{Position: a.position, Configuration: a.configuration}, a.machine.Snapshot, a.table())
}

// imageOf returns the image of a stored checkpoint, or of the live state if that is nil.
// Its rows are the present ones, as after a restart: applying the log from there writes them again.
func (a *Applier) imageOf(k *store.Checkpoint) (*store.Image, error) {
	if k == nil {
		return a.Capture()
	}
	return a.disk.Capture(store.Heading{Position: k.Position, Configuration: k.Configuration}, a.disk.ReadState(a.group, k.State), a.table())
}

// Position returns the last entry applied.
func (a *Applier) Position() store.Position { return a.position }

// Rows returns the group's present rows. It may be called from any goroutine.
func (a *Applier) Rows() store.View {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.table().View()
}

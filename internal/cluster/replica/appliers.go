package replica

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// A burst reaches every group at once, and this server only follows most of them. If all their appliers ran together, those that
// somebody waits for would get a small share of the processors, and each heartbeat and write of the log would queue behind them all.
// So followers take turns on the processors that the others leave. journal/the-tail-after-the-decision.md has the figures.

// taskQueue holds a group's tasks. The core bounds the entries in it, and Node.admit the answers.
type taskQueue struct {
	mu    sync.Mutex
	tasks []core.Task
	// awaited means that somebody waits for what is queued.
	awaited bool
	wake    chan struct{}
}

func newTaskQueue() *taskQueue { return &taskQueue{wake: make(chan struct{}, 1)} }

// push adds tasks, if any, and says whether somebody now waits for them and for those before.
func (q *taskQueue) push(awaited bool, tasks ...core.Task) {
	q.mu.Lock()
	q.tasks = append(q.tasks, tasks...)
	q.awaited = len(q.tasks) > 0 && (q.awaited || awaited)
	q.mu.Unlock()
	q.rouse()
}

func (q *taskQueue) rouse() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func (q *taskQueue) state() (length int, awaited bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.tasks), q.awaited
}

func (q *taskQueue) takeAll() (tasks []core.Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	tasks, q.tasks, q.awaited = q.tasks, nil, false
	return tasks
}

// turns says which appliers may work. One that is awaited always may.
type turns struct {
	// Others begin while fewer than most appliers are at work, or fewer than least of their own kind, so they never starve.
	most, least int

	mu              sync.Mutex
	working, others int
	line            []*taskQueue // oldest first
}

// newTurns leaves a processor for the log and the network.
func newTurns(cores int) *turns { return &turns{most: cores - 1, least: max(cores/4, 2)} }

// begin reports whether a queue's applier may work now. If not, it is roused when that may have changed.
func (t *turns) begin(q *taskQueue, awaited bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.Index(t.line, q)
	if !awaited && (!t.room() || at != 0 && len(t.line) > 0) {
		if at < 0 {
			t.line = append(t.line, q)
		}
		return false
	}
	if t.working++; !awaited {
		t.others++
	}
	if at >= 0 {
		t.line = slices.Delete(t.line, at, at+1)
		t.callNext()
	}
	return true
}

// end follows the work that begin allowed.
func (t *turns) end(awaited bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.working--; !awaited {
		t.others--
	}
	t.callNext()
}

func (t *turns) room() bool { return t.working < t.most || t.others < t.least }

func (t *turns) callNext() {
	if len(t.line) > 0 && t.room() {
		t.line[0].rouse()
	}
}

// queueTasks hands the core's tasks to the appliers. The first group and the roster never wait their turn, since all else goes by them.
func (n *Node) queueTasks(effects *core.Effects) {
	for _, task := range effects.Tasks {
		n.queues[task.Group].push(!task.MayWait || task.Group == 0 || int(task.Group) == len(n.config.Machines), task)
	}
	for _, group := range effects.Awaited {
		n.queues[group].push(true)
	}
}

func (n *Node) keepApplying(applier *core.Applier, queue *taskQueue) error {
	for {
		select {
		case <-queue.wake:
		case <-n.Done():
			return nil
		}
		length, awaited := queue.state()
		if length == 0 || !n.turns.begin(queue, awaited) {
			continue
		}
		err := n.runTasks(applier, queue.takeAll())
		if n.turns.end(awaited); err != nil {
			return err
		}
	}
}

func (n *Node) runTasks(applier *core.Applier, tasks []core.Task) error {
	for _, task := range tasks {
		outcome, err := applier.Run(task)
		if err != nil {
			return explain(n.config.Dir, err)
		}
		if outcome.Shipment != nil {
			n.spawn(func() error { return n.ship(outcome.Shipment) })
		}
		if err := n.post(func(c *core.Core) { c.Applied(outcome) }); err != nil {
			return err
		}
	}
	return nil
}

package replica

import (
	"context"
	"errors"

	"northmere.example/rebound/internal/cluster/replica/core"
)

// request gives the core an input, and waits for the reply that comes of it.
func request[T any](ctx context.Context, n *Node, input func(c *core.Core, reply func(T, error))) (T, error) {
	type answer struct {
		value T
		err   error
	}
	var none T
	answers := make(chan answer, 1)
	reply := func(value T, err error) { answers <- answer{value, err} }
	if err := n.post(func(c *core.Core) { input(c, reply) }); err != nil {
		return none, err
	}
	select {
	case a := <-answers:
		return a.value, a.err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-n.Done():
		return none, n.Err()
	}
}

// Submit proposes data to a group that this server leads in the given term;
// zero means any. It does not wait, and may be called from the state machine.
// Proposals are applied in the order submitted, and data must not change.
//
// done runs on the group's goroutine, straight after Apply and with its
// result. After ErrUnknownOutcome the proposal may yet be applied; after any
// other error it will not be. If the node is not running, done runs on another
// goroutine, and if the node stops meanwhile it may not run at all.
func (n *Node) Submit(group GroupID, term uint64, data []byte, done func(result any, err error)) {
	if err := n.post(func(c *core.Core) { c.Propose(group, term, data, done) }); errors.Is(err, ErrNotJoined) {
		go done(nil, ErrNotLeader)
	}
}

// Propose is Submit in any term, waiting for the result. If ctx ends first the outcome is unknown.
func (n *Node) Propose(ctx context.Context, group GroupID, data []byte) (any, error) {
	if err := n.admit(group); err != nil {
		return nil, err
	}
	return request(ctx, n, func(c *core.Core, reply func(any, error)) { c.Propose(group, 0, data, reply) })
}

// Barrier waits until this server has applied all that was committed in a
// group before the call. It works on followers too, but not from within the
// group's own state machine.
func (n *Node) Barrier(ctx context.Context, group GroupID) error {
	return n.read(ctx, group, (*core.Core).Barrier)
}

// Skim is Barrier for a reader that needs only the entries that Postpone takes for pressing.
func (n *Node) Skim(ctx context.Context, group GroupID) error {
	return n.read(ctx, group, (*core.Core).Skim)
}

func (n *Node) read(ctx context.Context, group GroupID, begin func(*core.Core, GroupID, func(error))) error {
	if err := n.admit(group); err != nil {
		return err
	}
	_, err := request(ctx, n, func(c *core.Core, reply func(any, error)) {
		begin(c, group, func(err error) { reply(nil, err) })
	})
	return err
}

// admit refuses a request whose answer would join too long a queue for a slow state machine.
func (n *Node) admit(group GroupID) error {
	if err := n.usable(); err != nil {
		return err
	}
	if length, _ := n.queues[group].state(); length >= maxTasks {
		return ErrBusy
	}
	return nil
}

// Scan visits a group's rows in [from, until), in order and as of one moment,
// until visit returns false. An empty until means no end. The slices are valid
// only during the visit. Call Barrier first to see all that has been acknowledged.
func (n *Node) Scan(group GroupID, from, until []byte, visit func(key, value []byte) bool) error {
	release, err := n.keepOpen()
	if err != nil {
		return err
	}
	defer release()
	view := n.appliers[group].Rows()
	defer view.Close()
	return view.Scan(from, until, visit)
}

// keepOpen keeps the database open until release is called.
func (n *Node) keepOpen() (release func(), err error) {
	if !n.reading.TryRLock() {
		return nil, ErrClosed
	}
	if err := n.usable(); err != nil {
		n.reading.RUnlock()
		return nil, err
	}
	return n.reading.RUnlock, nil
}

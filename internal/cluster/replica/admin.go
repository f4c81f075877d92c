package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
)

const (
	leaderRetry = 100 * time.Millisecond
	// leaderTimeout is how long an administrative request looks for a leader that will carry it out.
	leaderTimeout = 5 * time.Second
	// transferRetry outlasts a hand-over, so that the old leader takes the proposals it held back before the next.
	transferRetry = 1500 * time.Millisecond
)

// ErrNoSuchServer means that no member has the given name.
var ErrNoSuchServer = errors.New("no server has that name")

// verdict is a leader's answer to an administrative request.
type verdict struct {
	// Retry means that it does not lead, or not any more. Every such request can be repeated.
	Retry  bool        `wire:"1"`
	Member core.Member `wire:"2"`
}

func verdictOf(member core.Member, err error) (wire.Message, error) {
	if errors.Is(err, ErrNotLeader) || errors.Is(err, ErrUnknownOutcome) || errors.Is(err, ErrNotJoined) || errors.Is(err, ErrClosed) || errors.Is(err, ErrBusy) {
		return &verdict{Retry: true}, nil
	}
	return &verdict{Member: member}, err
}

// askLeader sends a request to whichever server leader names, until one gives a verdict.
func (n *Node) askLeader(ctx context.Context, leader func() ServerID, kind string, request wire.Message) (core.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for {
		var answer verdict
		switch err := n.callLeader(ctx, leader, kind, request, &answer); {
		case !answer.Retry && !errors.Is(err, ErrUnreachable):
			return answer.Member, err
		case ctx.Err() != nil:
			return core.Member{}, fmt.Errorf("no leader answered, so the request may or may not take effect: %w", ErrUnavailable)
		case !n.pause(leaderRetry):
			return core.Member{}, n.Err()
		}
	}
}

// callLeader gives up once the leader is replaced or the way to it changes, since no answer need ever come.
func (n *Node) callLeader(ctx context.Context, leader func() ServerID, kind string, request wire.Message, answer *verdict) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked, _ := n.member(leader()) // callMember refuses one that is unknown
	go func() {
		defer cancel()
		_ = n.await(ctx, func(*core.Status) bool {
			now, _ := n.member(leader())
			return now.ID != asked.ID || now.Via != asked.Via
		})
	}()
	return n.callMember(ctx, asked.ID, kind, request, answer)
}

func (n *Node) amend(ctx context.Context, amendment core.Amendment) (core.Member, error) {
	return n.askLeader(ctx, func() ServerID { return n.picture.Load().RosterLeader }, callAmend, &amendment)
}

func (n *Node) serveAmend(ctx context.Context, amendment *core.Amendment) (wire.Message, error) {
	return verdictOf(request(ctx, n, func(c *core.Core, reply func(core.Member, error)) { c.Amend(*amendment, reply) }))
}

// SyncMembers waits until Status has every change of members that was accepted before the call.
func (n *Node) SyncMembers(ctx context.Context) error {
	if err := n.Barrier(ctx, GroupID(len(n.config.Machines))); err != nil {
		return err
	}
	return n.refresh(ctx)
}

// refresh renews the picture, which may be a tick old.
func (n *Node) refresh(ctx context.Context) error {
	_, err := request(ctx, n, func(c *core.Core, reply func(any, error)) {
		n.publish(c, false)
		reply(nil, nil)
	})
	return err
}

// named returns the newest member with a name. An older one is on its way out.
func (n *Node) named(name string) (ServerID, error) {
	for _, m := range slices.Backward(n.picture.Load().Members) {
		if m.Name == name {
			return m.ID, nil
		}
	}
	return 0, fmt.Errorf("%w: %q", ErrNoSuchServer, name)
}

// Remove takes a server, running or not, out of the cluster, and waits until
// it is gone. The removal goes on if ctx ends or this server stops.
func (n *Node) Remove(ctx context.Context, name string) error {
	id, err := n.named(name)
	if err != nil {
		return err
	}
	if _, err = n.amend(ctx, core.Amendment{Action: core.Remove, Member: core.Member{ID: id}}); err != nil {
		return err
	}
	if id == n.ID() {
		return nil // it stops when the removal is complete, and could not say so
	}
	return n.await(ctx, func(s *core.Status) bool {
		return !slices.ContainsFunc(s.Members, func(m core.MemberStatus) bool { return m.ID == id })
	})
}

// Drain sets whether a server hands its groups to the others, and if so waits
// until it has. It still votes. The setting outlasts restarts.
func (n *Node) Drain(ctx context.Context, name string, draining bool) error {
	id, err := n.named(name)
	if err != nil {
		return err
	}
	if _, err = n.amend(ctx, core.Amendment{Action: core.Drain, Member: core.Member{ID: id, Draining: draining}}); err != nil || !draining {
		return err
	}
	return n.awaitRelief(ctx, id)
}

// Resign hands this server's groups to the others, ahead of a planned stop.
func (n *Node) Resign(ctx context.Context) error {
	if err := n.usable(); err != nil {
		return err
	}
	n.resigned.Store(true)
	return n.awaitRelief(ctx, n.ID())
}

// SetWilling sets whether this server wants to lead. While it does not, it
// hands its groups on, and leads only if no other server can.
func (n *Node) SetWilling(willing bool) { n.unwilling.Store(!willing) }

// awaitRelief waits until others lead every group, or no other server is able to.
func (n *Node) awaitRelief(ctx context.Context, id ServerID) error {
	return n.await(ctx, func(s *core.Status) bool {
		relieved := !slices.ContainsFunc(s.Groups, func(g GroupStatus) bool { return g.Leader == id || g.Leader == 0 })
		return relieved || !slices.ContainsFunc(s.Members, func(m core.MemberStatus) bool { return m.ID != id && m.Fit })
	})
}

type transfer struct {
	Group GroupID  `wire:"1"`
	To    ServerID `wire:"2"`
}

// Transfer makes a server the leader of a group, and waits until it is. It may
// be called on any server. Leaders are evened out again after ten seconds.
func (n *Node) Transfer(ctx context.Context, group GroupID, to ServerID) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	// A leader gives a hand-over up if it is slow, and ignores the request while it is busy with another.
	for {
		if _, err := n.askLeader(ctx, func() ServerID { return n.Leader(group) }, callTransfer, &transfer{group, to}); err != nil {
			return err
		}
		attempt, stop := context.WithTimeout(ctx, transferRetry)
		err := n.await(attempt, func(s *core.Status) bool { return s.Groups[group].Leader == to })
		if stop(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

// HandOver begins to hand a group to another server, if this one leads it and the other is fit. It does not wait.
func (n *Node) HandOver(group GroupID, to ServerID) {
	_ = n.post(func(c *core.Core) { _ = c.Transfer(group, to) }) // Status shows what came of it
}

func (n *Node) serveTransfer(ctx context.Context, t *transfer) (wire.Message, error) {
	if int(t.Group) >= len(n.config.Machines) {
		return nil, fmt.Errorf("there is no group %d", t.Group)
	}
	return verdictOf(request(ctx, n, func(c *core.Core, reply func(core.Member, error)) {
		reply(core.Member{}, c.Transfer(t.Group, t.To))
	}))
}

type forcing struct {
	At time.Time `wire:"1"`
}

//wire:message
type serverIDs []ServerID

// ForceGate opens the start-up gate on every reachable server without the word
// of the missing ones, and returns their names. Nothing is lost if the disks
// present are as their servers left them. If one is an old copy or has lost
// synced writes, changes that only it and the missing servers held are lost,
// and those servers must then come back with empty disks.
func (n *Node) ForceGate(ctx context.Context) (missing []string, err error) {
	forced := &forcing{At: time.Now()}
	own, err := n.serveForce(ctx, forced)
	if err != nil {
		return nil, err
	}
	// This comes second, so that it has every server whose word has just been counted on.
	if err := n.refresh(ctx); err != nil {
		return nil, err
	}
	members, absent := n.picture.Load().Members, *own.(*serverIDs)
	if len(members) == 0 {
		return nil, errors.New("this server has yet to read its list of servers; try again")
	}
	for _, m := range members {
		var without serverIDs
		if m.Heard && !m.Ready && m.ID != n.ID() {
			if failure := n.callMember(ctx, m.ID, callForce, forced, &without); failure != nil {
				err = errors.Join(err, fmt.Errorf("%s is still gated: %w", m.Name, failure))
			}
		}
		absent = append(absent, without...)
	}
	for _, m := range members {
		if slices.Contains(absent, m.ID) {
			missing = append(missing, m.Name)
		}
	}
	return missing, err
}

func (n *Node) serveForce(ctx context.Context, f *forcing) (wire.Message, error) {
	absent, err := request(ctx, n, func(c *core.Core, reply func([]ServerID, error)) { reply(c.ForceGate(f.At)) })
	if err == nil {
		n.config.Log.Warn("the start-up gate was forced open", "server", n.config.Name, "without", absent)
	}
	return new(serverIDs(absent)), err
}

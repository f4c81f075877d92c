package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	retryPause = 20 * time.Millisecond
	// Patience is how long a request is repeated after it first fails. It outlasts an
	// election, and leaves a client whose server is cut off the time to try another.
	Patience = 3 * time.Second
)

// errNotReady is the answer of a server that is behind its start-up gate.
var errHung = schema.Errorf(schema.Unavailable, "the disk of this server has stopped answering; try another")

var errNotReady = schema.Errorf(schema.Unavailable, "this server has not caught up with its cluster yet; try another")

// call is a request to another server. One field besides Shard is set, or none to ask for its Description.
type call struct {
	Shard   grid.Shard       `wire:"1"`
	Command *control.Command `wire:"2"`
	Request *owner.Request   `wire:"3"`
	Renew   bool             `wire:"5"`
	Index   bool             `wire:"6"` // asks for the control group's, as it was Age ago
	Age     time.Duration    `wire:"180"`
	// Sent goes with a Request that has readings or history.
	Sent *sending `wire:"181"`
	// For, if not zero, asks the server to pass the call on to that one, which the caller has no link to.
	For  replica.ServerID `wire:"7"`
	Time bool             `wire:"20"`
	// Token is the hash of one to judge.
	Token []byte      `wire:"420"`
	Loan  *owner.Loan `wire:"1020,since5"`
	// Passed goes with a Request that the shard's leader has passed on to the holder of its lease.
	Passed *passing `wire:"3500,since7"`
	// These are for a shard's leader. Release gives back the lease of an epoch. Give names a worker for it, or is empty for that leader.
	Proposals *proposals `wire:"3501,since7"`
	Release   uint64     `wire:"3502,since7"`
	Give      *string    `wire:"3503,since7"`
	Follow    *following `wire:"3504,since7"`
	// CheckIn is a worker's address, and asks for a Briefing. Visit asks a worker for a Report.
	CheckIn string `wire:"3505,since7"`
	Visit   bool   `wire:"3506,since7"`
	// Save asks a server for its rows of some saved models. From a worker, it asks for any server's.
	Save *save `wire:"3510,since8"`
	// Taken tells a server which readings an owner has taken, and Recall asks for all that it knows of.
	Taken  *takenNotes `wire:"3511,since8"`
	Recall bool        `wire:"3512,since8"`
}

// answer is the reply to a call.
type answer struct {
	// Err has an empty code on success.
	Err         schema.Error        `wire:"1"`
	Outcome     control.Outcome     `wire:"2"`
	Reply       *owner.Reply        `wire:"3"`
	Description *Description        `wire:"4"`
	Indexes     []agedIndex         `wire:"5"`
	Latest      uint64              `wire:"180"`
	Time        *timekeeper.Reading `wire:"20"`
	Timer       control.Timer       `wire:"360"` // goes with Time
	Undated     []agedTimer         `wire:"630"` // goes with Time
	Token       *tokenVerdict       `wire:"420"`
	// These pass between servers and workers.
	Briefing *Briefing     `wire:"3500,since7"`
	Report   *workerReport `wire:"3501,since7"`
	Copy     *shardCopy    `wire:"3502,since7"`
	Entries  []fedEntry    `wire:"3503,since7"`
	Saved    *savedModels  `wire:"3510,since8"`
	Taken    *takenNotes   `wire:"3511,since8"`
}

// Submit commits a control command, on whichever server leads, and repeats it through a change of leader.
// An operator's takes effect once at most.
func (h *Host) Submit(ctx context.Context, command control.Command) (outcome control.Outcome, err error) {
	arrived := h.Receive(ctx, 0).Value(arrivalKey{}).(arrival)
	if _, staging := command.Change.(*control.Stage); command.By != "" && command.RequestID == "" && !staging {
		command.Once = fmt.Sprint(h.Node.ID(), h.control.index.Load(), int64(h.Elapsed()), h.control.unnamed.Add(1))
	}
	if err := h.checkLevel(ctx, &command); err != nil {
		return outcome, err
	}
	err = h.withLeader(ctx, ControlGroup, func(ctx context.Context, leader replica.ServerID) (err error) {
		if err := h.checkFresh(arrived.at); err != nil {
			return err
		}
		outcome, err = h.commit(ctx, leader, command, arrived)
		return err
	})
	return outcome, explainStamp(err)
}

// Ask has a shard's owner answer a request. A refusal is the error, and not part of the reply.
func (h *Host) Ask(ctx context.Context, id grid.Shard, request owner.Request) (*owner.Reply, error) {
	a, err := h.callLeader(ctx, replica.GroupID(id), &call{Shard: id, Request: &request})
	return a.Reply, blameRelease(err)
}

// blameRelease explains the refusal of an owner that does not know a sort of query, and so finds it empty.
func blameRelease(err error) error {
	if refusal, is := errors.AsType[*schema.Error](err); is && refusal.Message == owner.NoView {
		return schema.Errorf(schema.Conflict, "a server that this needs runs an earlier release, which cannot answer it; upgrade every server first")
	}
	return err
}

// RenewCertificate has a server replace its certificate.
func (h *Host) RenewCertificate(ctx context.Context, server replica.ServerID) error {
	_, err := h.call(ctx, server, &call{Renew: true})
	return err
}

func (h *Host) callLeader(ctx context.Context, group replica.GroupID, c *call) (a answer, err error) {
	err = h.withLeader(ctx, group, func(ctx context.Context, leader replica.ServerID) error {
		a, err = h.call(ctx, leader, c)
		return err
	})
	return a, err
}

// attempt is one try at something that needs a group's leader.
type attempt func(ctx context.Context, leader replica.ServerID) error

// withLeader repeats an attempt through a change of leader. Its error is a *schema.Error.
func (h *Host) withLeader(ctx context.Context, group replica.GroupID, try attempt) error {
	if !h.Ready() {
		return errNotReady
	}
	if h.Hung() {
		return errHung
	}
	giveUp := sched.Forever
	for {
		changed := h.Node.Changed()
		err := h.whileLeading(ctx, group, try)
		if err == nil {
			return nil
		}
		giveUp = min(giveUp, h.Elapsed()+Patience)
		failure := public(err)
		if failure.Code != schema.Unavailable || failure == errPaused || h.Elapsed() > giveUp || !h.pause(ctx, retryPause, changed) {
			return failure
		}
	}
}

// whileLeading makes one attempt. No answer comes from a leader that is paused, or
// to a server that is cut off, so it ends once the leader is replaced, the way to it changes, or the majority is lost.
func (h *Host) whileLeading(ctx context.Context, group replica.GroupID, try attempt) error {
	changed := h.Node.Changed()
	leader := h.Node.Leader(group)
	via := h.via(leader)
	if leader == 0 || !h.HasMajority() {
		return schema.Errorf(schema.Unavailable, "this server cannot reach a majority of the cluster; try another")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.Go(func() {
		defer cancel()
		for h.Node.Leader(group) == leader && h.via(leader) == via && h.HasMajority() && h.pause(ctx, time.Second, changed) {
			changed = h.Node.Changed()
		}
	})
	return try(ctx, leader)
}

// public returns an error as an operator should see it. One from the log or the network is worth a retry.
func public(err error) *schema.Error {
	if known, ok := errors.AsType[*schema.Error](err); ok {
		return known
	}
	return schema.Errorf(schema.Unavailable, "the cluster did not answer: %v", err)
}

func (h *Host) call(ctx context.Context, to replica.ServerID, c *call) (a answer, err error) {
	if to == h.Node.ID() {
		return h.serve(ctx, c)
	}
	if via := h.via(to); via != 0 {
		around := *c
		c, around.For, to = &around, to, via
	}
	return readAnswer(h.Node.Call(ctx, to, wire.Append(nil, c)))
}

func readAnswer(encoded []byte, failure error) (a answer, _ error) {
	if failure != nil {
		return a, failure
	}
	if err := wire.Decode(encoded, &a); err != nil {
		return a, schema.Errorf(schema.Internal, "another node gave an answer that this one cannot read: %v", err)
	}
	if a.Err.Code != "" {
		return a, &a.Err
	}
	return a, nil
}

// via returns the third server through which to call another, or zero if there is no need or no way.
func (h *Host) via(to replica.ServerID) replica.ServerID {
	for _, m := range h.Node.Status().Members {
		if m.ID == to {
			return m.Via
		}
	}
	return 0
}

// Handle answers another server.
func (h *Host) Handle(ctx context.Context, request []byte) ([]byte, error) {
	if !closed(h.opened) {
		return nil, errNotReady
	}
	var c call
	if err := wire.Decode(request, &c); err != nil {
		return nil, err
	}
	var a answer
	var err error
	switch to := c.For; {
	case (c.Command != nil || c.Sent != nil) && h.Awake() != nil:
		err = errPaused
	case to != 0:
		c.For = 0
		return h.Node.Call(ctx, to, wire.Append(nil, &c))
	default:
		a, err = h.serve(ctx, &c)
	}
	if err != nil {
		a.Err = *public(err)
	}
	return wire.Append(nil, &a), nil
}

func (h *Host) serve(ctx context.Context, c *call) (a answer, err error) {
	switch g := h.Shard(c.Shard); {
	case c.Visit:
		a = h.report()
	case c.Renew:
		err = h.with.RenewCertificate()
	case c.Time:
		a.Time, a.Timer = h.with.Keeper.Reading(), h.readTimer()
		a.Undated = h.control.timers.tell(a.Timer.Elapsed)
	case len(c.Token) > 0:
		a.Token, err = h.judgeToken(ctx, c.Token)
	case c.Index:
		a.Indexes, a.Latest = h.control.placeOf(c.Age)
	case c.Command != nil:
		a.Outcome, err = h.control.propose(ctx, *c.Command)
	case g == nil:
		a.Description = h.describe()
	case c.Loan != nil && c.Loan.Patch != nil:
		g.loans.take(c.Loan)
	case c.Taken != nil:
		g.taken.hear(c.Taken, h.Elapsed())
	case c.Recall:
		a.Taken = g.taken.tell(h.Elapsed())
	case !h.Ready():
		err = errNotReady
	case c.Request != nil:
		a.Reply, err = g.route(ctx, c)
	case c.Save != nil:
		a.Saved, err = g.ownSave(ctx, *c.Save)
	case c.Proposals != nil:
		err = g.accept(ctx, c.Proposals)
	case c.Release != 0:
		g.noteRelease(c.Release)
	case c.Give != nil:
		err = g.give(ctx, *c.Give)
	}
	return a, err
}

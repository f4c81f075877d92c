package backend

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// decisionPatience is how long a call waits for its decision. Repeating the call goes on waiting.
const decisionPatience = time.Minute

// Call implements api.Events.
func (b *Backend) Call(ctx context.Context, by string, call schema.Call) (schema.Event, error) {
	return b.admit(ctx, control.CallCommand(by, call))
}

// Shed implements api.Grid.
func (b *Backend) Shed(ctx context.Context, by, transformer string, shed schema.Shed) (schema.Event, error) {
	return b.admit(ctx, control.ShedCommand(by, transformer, shed))
}

func (b *Backend) admit(ctx context.Context, command *control.Command) (event schema.Event, err error) {
	began := time.Now()
	outcome, err := b.submit(ctx, *command)
	if err != nil {
		return event, err
	}
	if event, err = b.awaitDecision(ctx, outcome, b.answersAtDecision(command)); event.Decision != "" && event.Decision != schema.Pending {
		b.Log.Info("answered a call", "event", event.ID, "by", command.By, "decision", event.Decision, "admitted_kw", event.AdmittedKW, "took", time.Since(began))
	}
	return event, err
}

// answersAtDecision reports whether a command only calls ordinary events. An emergency cut, or one that takes another's place, is
// no use to its caller until the shards have it. Below level 8 some servers would not wait for them before they read.
func (b *Backend) answersAtDecision(command *control.Command) bool {
	switch change := command.Change.(type) {
	case *control.Call:
		return change.Shed == "" && b.Host.Level().Has(wire.Format8)
	case *control.CallSeries:
		return b.Host.Level().Has(wire.Format8)
	}
	return false
}

// awaitDecision returns the event that a call made, once it is decided. Unless that is enough, its shards then have it too.
func (b *Backend) awaitDecision(ctx context.Context, outcome control.Outcome, enough bool) (event schema.Event, err error) {
	ctx, cancel := b.Host.WithTimeout(ctx, decisionPatience)
	defer cancel()
	err = b.await(ctx, decisionPatience, func(s *control.State) bool {
		event, _ = s.Called(outcome, b.Host.Clock.Now()) // this replica may not have it yet
		return event.ID != 0 && event.Decision != schema.Pending
	})
	if err != nil {
		return event, err
	}
	// A refusal frees what was reserved, which no reader waits for.
	if !enough || event.Decision == schema.Refused {
		b.awaitOrder(ctx, event.ID)
	}
	if !enough && event.Decision != schema.Refused {
		if err := b.checkOrderTaken(event.ID); err != nil {
			return event, err
		}
	}
	event.Limits, err = b.EventLimits(ctx, event.ID)
	return event, err
}

// Change implements api.Events.
func (b *Backend) Change(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	if change.Amend != nil {
		return b.amend(ctx, by, id, change)
	}
	if change.Retarget != nil {
		return b.retarget(ctx, by, id, change)
	}
	if change.Confirm {
		event, err := b.admit(ctx, &control.Command{By: by, RequestID: change.RequestID, Change: &control.Confirm{Event: id}})
		return schema.ChangeResult{Event: event}, err
	}
	result, err := b.revise(ctx, by, id, change)
	if err == nil && !slices.ContainsFunc(result.Event.Changes, func(made schema.Change) bool { return made.RequestID == change.RequestID }) {
		result = schema.ChangeResult{Event: result.Event, DryRun: change.DryRun, Unchanged: true, Outstanding: result.Outstanding}
	}
	if change.DryRun { // the answer to a change is the event as that left it
		b.followRecovery(&result.Event)
	}
	return result, err
}

func (b *Backend) revise(ctx context.Context, by string, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	command := control.ReviseCommand(by, id, change)
	if change.DryRun {
		result, _, err := b.consider(ctx, command, true)
		return result, err
	}
	outcome, err := b.dispatch(ctx, *command)
	if err != nil {
		return schema.ChangeResult{}, err
	}
	b.awaitOrder(ctx, outcome.Event)
	result, err := read(ctx, b, func(s *control.State) (schema.ChangeResult, error) {
		return s.ChangeResult(outcome, b.Host.Clock.Now())
	})
	if err == nil && change.ByMin <= 0 {
		result.Outstanding, err = b.Outstanding(ctx, schema.OutstandingQuery{Event: outcome.Event})
	}
	return result, err
}

// checkOrderTaken fails while any shard has yet to commit the decision of an event, since its homes have no plans until then.
func (b *Backend) checkOrderTaken(id protocol.EventID) error {
	shards, err := peek(b, func(s *control.State) ([]grid.Shard, error) {
		shards, err := s.EventShards(id)
		return slices.DeleteFunc(shards, func(shard grid.Shard) bool { return !s.OrderAwaited(id, shard) }), err
	})
	if err == nil && len(shards) > 0 {
		err = schema.Errorf(schema.Unavailable, "event %d is admitted and will take effect, but has yet to reach %s; retry to learn when it has", id, schema.Count(len(shards), "shard"))
	}
	return err
}

// consider tries a Revise. It also gives what each section would promise to an extension.
func (b *Backend) consider(ctx context.Context, command *control.Command, dryRun bool) (schema.ChangeResult, []shard.Shown, error) {
	revise := command.Change.(*control.Revise)
	var order shard.Order
	var result func(commitment.Offer) schema.ChangeResult
	shards, err := read(ctx, b, func(s *control.State) (_ []grid.Shard, err error) {
		command.At, command.Expected = b.Host.Clock.Now(), api.ArrivalOf(ctx).ExpectedVersion
		command.Unwitnessed = b.Host.Unwitnessed()
		if order, result, err = s.Consider(command); err != nil {
			return nil, err
		}
		return s.EventShards(revise.Event)
	})
	if err == nil {
		err = b.checkLimits(ctx, command)
	}
	if err != nil {
		return schema.ChangeResult{}, nil, err
	}
	replies, err := b.gatherAll(ctx, shards, owner.Request{Preview: &order, Quoted: !dryRun})
	if err != nil {
		return schema.ChangeResult{}, nil, err
	}
	offers := sumOffers(replies)
	return result(offers.Offer), offers.Shown, nil
}

func sumOffers(replies []shardReply) coordinator.Offers {
	plain := make([]*owner.Reply, len(replies))
	for i := range replies {
		plain[i] = replies[i].Reply
	}
	return coordinator.Sum(plain...)
}

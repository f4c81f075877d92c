package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// tokenPatience bounds the wait to learn whether a token has changed.
	tokenPatience = time.Second
	// spreadPatience bounds the wait for every server to have a revocation, so that one with a hung disk cannot hold it up.
	spreadPatience = 6 * time.Second
	// vouchingTime is how long after catching up a server goes on with long answers. It is well within spreadPatience.
	vouchingTime = time.Second
	spreadCheck  = 20 * time.Millisecond
)

// Authenticate implements api.Operations. While there is a majority it sees every acknowledged change of a token.
func (b *Backend) Authenticate(ctx context.Context, token string) (schema.Operator, error) {
	current, health := false, b.Health()
	if health.State != schema.Down {
		ctx, cancel := b.Host.WithTimeout(ctx, tokenPatience)
		defer cancel()
		current = b.Host.Sync(ctx, host.ControlGroup) == nil
	}
	hash := identity.HashToken(token)
	operator, err := peek(b, func(s *control.State) (schema.Operator, error) { return s.Authenticate(hash[:], b.Host.Clock.Now()) })
	switch {
	case err == nil:
		return operator, nil
	case setup.Recovering(b.Dir, hash):
		return schema.Operator{Name: identity.RecoveryActor + b.Config.Name, Role: schema.RoleAdmin}, nil
	case !current && health.State == schema.Down:
		return operator, schema.Errorf(schema.Unavailable, "it cannot check the token yet: %s", health.Problems[0])
	case !current:
		return operator, schema.Errorf(schema.Unavailable, "this server does not know the token, but may be out of date; try another")
	}
	return operator, err
}

// Repeater implements api.Operations.
func (b *Backend) Repeater(ctx context.Context, requestID string) (name string, ok bool) {
	b.Host.PeekControl(func(s *control.State) { name, ok = s.Repeater(requestID, b.authority(ctx), b.Host.Clock.Now()) })
	return name, ok
}

// authority returns the hash of the token that ctx acts on. It is nil for the server's own work, and for a recovery.
func (b *Backend) authority(ctx context.Context) []byte {
	token := identity.TokenOf(ctx)
	if token == "" {
		return nil
	}
	hash := identity.HashToken(token)
	if setup.Recovering(b.Dir, hash) {
		return nil
	}
	return hash[:]
}

// checkCaller refuses a request whose token has ended, as far as this server knows.
func (b *Backend) checkCaller(ctx context.Context) (err error) {
	if hash := b.authority(ctx); hash != nil {
		b.Host.PeekControl(func(s *control.State) { _, err = s.Authenticate(hash, b.Host.Clock.Now()) })
	}
	return err
}

// CheckCaller implements api.Operations. A server with a majority around it may still be stuck, so only catching up shows that it would know.
func (b *Backend) CheckCaller(ctx context.Context) error {
	now := b.Host.Elapsed()
	if !b.Host.HasMajority() {
		return schema.Errorf(schema.Unavailable, "this server cannot reach a majority of the cluster; try another")
	}
	if now >= time.Duration(b.vouchesUntil.Load()) {
		ctx, cancel := b.Host.WithTimeout(ctx, spreadPatience)
		defer cancel()
		if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
			return err
		}
		b.vouchesUntil.Store(int64(now + vouchingTime))
	}
	return b.checkCaller(ctx)
}

// Note implements api.Operations.
func (b *Backend) Note(ctx context.Context, by, detail string) error {
	return b.change(ctx, by, &control.Note{Detail: detail})
}

// spread waits for every server within reach to apply what has been acknowledged. They
// judge certificates, and what they answer without a majority, by their own replicas, after a restart too.
func (b *Backend) spread(ctx context.Context) {
	ctx, cancel := b.Host.WithTimeout(ctx, spreadPatience)
	defer cancel()
	if b.Server == nil {
		return
	}
	if _, err := b.Host.Submit(ctx, control.Command{Change: new(control.Pad)}); err != nil || b.Host.Sync(ctx, host.ControlGroup) != nil {
		return
	}
	index, _ := peek(b, surely((*control.State).Index))
	behind := func(m replica.MemberStatus) bool {
		return m.Reachable && m.Ready && b.Host.Description(m.ID).Index < index
	}
	for b.Host.DescribeAll(ctx); slices.ContainsFunc(b.Host.Node.Status().Members, behind) && clock.Sleep(ctx, spreadCheck); {
		b.Host.DescribeAll(ctx)
	}
}

// Operators implements api.Operations.
func (b *Backend) Operators(ctx context.Context) ([]schema.Operator, error) {
	return read(ctx, b, surely(func(s *control.State) []schema.Operator {
		operators := s.Operators()
		for i := range operators {
			operators[i].Version = s.OperatorVersion(operators[i].Name)
		}
		return operators
	}))
}

// PutOperator implements api.Operations.
func (b *Backend) PutOperator(ctx context.Context, by string, operator schema.Operator) (schema.OperatorToken, error) {
	change := &control.PutOperator{Operator: schema.Operator{Name: operator.Name, Role: operator.Role}, Likeness: identity.Likeness(operator.Name)}
	if operator.Version = 0; !operator.Expires.IsZero() {
		change.Until = max(protocol.InstantOf(operator.Expires), 1)
	}
	known, err := read(ctx, b, func(s *control.State) (bool, error) { return s.IsOperator(operator.Name), nil })
	if err != nil && schema.CodeOf(err) != schema.Unauthenticated { // a token that has ended may repeat the request that ended it
		return schema.OperatorToken{}, err
	}
	command := control.Command{By: by, Nonce: rand.Text(), Change: change}
	if err == nil && !known {
		command.Refusal, _ = errors.AsType[*schema.Error](b.checkNewName(operator.Name))
	}
	// A retry must get the token that is in force, and that is not stored. So it is derived from the caller's own.
	caller := cmp.Or(identity.TokenOf(ctx), identity.NewToken())
	hash := identity.HashToken(identity.DeriveToken(caller, command.Nonce))
	change.TokenHash = hash[:]
	outcome, err := b.submit(ctx, command)
	if err != nil {
		return schema.OperatorToken{}, err
	}
	b.spread(ctx)
	return schema.OperatorToken{Operator: operator, Token: identity.DeriveToken(caller, outcome.Nonce)}, nil
}

// checkNewName refuses a name that could pass for another in the record. A removed operator may come back under their own.
func (b *Backend) checkNewName(name string) error {
	if err := identity.CheckName(name); err != nil {
		return schema.Errorf(schema.Invalid, "%v", err)
	}
	actors, _ := peek(b, surely((*control.State).Actors))
	for _, other := range actors {
		if other != name && identity.Alike(other, name) {
			return control.LooksLike(name, other)
		}
	}
	return nil
}

// RemoveOperator implements api.Operations.
func (b *Backend) RemoveOperator(ctx context.Context, by, name string) error {
	asked := control.Command{By: by, Change: &control.RemoveOperator{Name: name}}
	b.Host.PeekControl(func(s *control.State) { name = spelling(name, s.Actors()) })
	_, err := b.submit(ctx, *asked.FilledIn(&control.RemoveOperator{Name: name}))
	if err == nil || schema.CodeOf(err) == schema.NotFound { // which a repeat gets
		b.spread(ctx)
	}
	return err
}

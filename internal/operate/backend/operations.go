package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// glancePatience bounds the wait for other servers in answers that must come even without them.
const glancePatience = 2 * time.Second

// tokenPatience bounds the wait to learn whether a token has changed.
const tokenPatience = time.Second

// Authenticate implements api.Operations. While there is a majority it sees every acknowledged change of a token.
func (b *Backend) Authenticate(ctx context.Context, token string) (operator schema.Operator, err error) {
	current, health := false, b.Health()
	if health.State != schema.Down {
		ctx, cancel := b.Host.WithTimeout(ctx, tokenPatience)
		defer cancel()
		current = b.Host.Sync(ctx, host.ControlGroup) == nil
	}
	hash, known := identity.HashToken(token), false
	b.Host.PeekControl(func(s *control.State) { operator, known = s.Authenticate(hash[:]) })
	switch {
	case known:
		return operator, nil
	case setup.Recovering(b.Dir, hash):
		return schema.Operator{Name: "recovery on server " + b.Config.Name, Role: schema.RoleAdmin}, nil
	case !current && health.State == schema.Down:
		return operator, schema.Errorf(schema.Unavailable, "it cannot check the token yet: %s", health.Problems[0])
	case !current:
		return operator, schema.Errorf(schema.Unavailable, "this server does not know the token, but may be out of date; try another")
	}
	return operator, schema.Errorf(schema.Unauthenticated, "the token is unknown or has been replaced; ask an admin for a new one")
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
	// A retry must get the token that is in force, and that is not stored. So it is derived from the caller's own.
	caller, nonce := cmp.Or(api.ArrivalOf(ctx).Token, identity.NewToken()), rand.Text()
	hash := identity.HashToken(identity.DeriveToken(caller, nonce))
	operator.Version = 0
	outcome, err := b.submit(ctx, control.Command{By: by, Nonce: nonce, Change: &control.PutOperator{Operator: operator, TokenHash: hash[:]}})
	if err != nil {
		return schema.OperatorToken{}, err
	}
	return schema.OperatorToken{Operator: operator, Token: identity.DeriveToken(caller, outcome.Nonce)}, nil
}

// RemoveOperator implements api.Operations.
func (b *Backend) RemoveOperator(ctx context.Context, by, name string) error {
	return b.change(ctx, by, &control.RemoveOperator{Name: name})
}

// Status implements api.Operations. The live figures are left out unless every owner answers.
func (b *Backend) Status(ctx context.Context) (status schema.Status, _ error) {
	health := b.Health()
	if health.State != schema.Down {
		ctx, cancel := b.Host.WithTimeout(ctx, glancePatience)
		defer cancel()
		reach, err := b.reach(ctx, nil)
		if err == nil {
			status, err = b.StatusOf(ctx, reach.Shards)
		}
		if err != nil {
			health.State, health.Problems = schema.Degraded, append(health.Problems, "load and reporting figures are missing: "+err.Error())
		}
	}
	b.Host.PeekControl(func(s *control.State) {
		fleet := s.Directory.Summary()
		status.Transformers, status.Homes, status.Devices = fleet.Transformers, fleet.Homes, fleet.Devices
		status.TimeZone, status.Freeze = s.Settings().TimeZone, s.Freeze()
		status.Freeze.Version, status.Outstanding.Shards = s.FreezeVersion(), len(s.Behind())
	})
	status.Now, status.Speed, status.Health = b.Now(), b.Config.Cluster.Clock.Speed, health
	return status, nil
}

// StatusOf sums the devices and loads of some shards.
func (b *Backend) StatusOf(ctx context.Context, shards []grid.Shard) (sum schema.Status, err error) {
	replies, err := b.gatherAll(ctx, shards, owner.Request{Query: &owner.Query{Status: true}})
	if err != nil {
		return sum, err
	}
	for _, r := range replies {
		part := r.View.Status
		if sum.AsOf.IsZero() || part.AsOf.Before(sum.AsOf) {
			sum.AsOf = part.AsOf
		}
		sum.Devices += part.Devices
		sum.Reporting += part.Reporting
		sum.LoadKW += part.LoadKW
		sum.AtRiskKW += part.AtRiskKW
		sum.Outstanding.Add(part.Outstanding)
	}
	return sum, nil
}

// Settings implements api.Operations.
func (b *Backend) Settings(ctx context.Context) (schema.Settings, error) {
	return read(ctx, b, surely(func(s *control.State) schema.Settings {
		settings := s.Settings()
		settings.Version = s.SettingsVersion()
		return settings
	}))
}

// SetSettings implements api.Operations.
func (b *Backend) SetSettings(ctx context.Context, by string, settings schema.Settings, confirmed bool) error {
	return b.order(ctx, by, "", &control.SetSettings{Settings: settings, Unconfirmed: !confirmed})
}

// SetFreeze implements api.Operations. It answers only once every shard is bound by the change.
func (b *Backend) SetFreeze(ctx context.Context, by string, freeze schema.Freeze) error {
	if err := b.change(ctx, by, &control.SetFreeze{Freeze: freeze}); err != nil {
		return err
	}
	return b.awaitDelivery(ctx)
}

// Documents implements api.Documents.
func (b *Backend) Documents(ctx context.Context, prefix string) (map[string][]byte, error) {
	return read(ctx, b, func(s *control.State) (map[string][]byte, error) { return s.Documents(prefix), nil })
}

// PutDocument implements api.Documents.
func (b *Backend) PutDocument(ctx context.Context, by, key string, value []byte) error {
	return b.change(ctx, by, &control.PutDocument{Key: key, Value: value})
}

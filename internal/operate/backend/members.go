package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/peer"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	retireRetry     = time.Second
	removalPatience = 10 * time.Second
)

// AddMember implements api.Cluster. The node becomes a member when it first starts.
func (b *Backend) AddMember(ctx context.Context, by string, newcomer schema.NewMember) (schema.Invitation, error) {
	config, err := b.configFor(ctx, newcomer)
	if err != nil {
		return schema.Invitation{}, err
	}
	if _, err := b.issue(config); err != nil { // before anything is recorded
		return schema.Invitation{}, schema.Errorf(schema.Invalid, "%v", err)
	}
	invitation := schema.Invitation{Name: newcomer.Name}
	err = b.administer(ctx, by, fmt.Sprintf("invite the %s %s", config.Role, config.Name), func() (err error) {
		invitation.Token, err = b.invite(ctx, by, config)
		return err
	}, control.MemberSubject(config.Name))
	if err == nil && invitation.Token == "" {
		err = schema.Errorf(schema.Conflict, "%s has been removed or invited again since this request was first made; to invite it now, use a new id", config.Name)
	}
	return invitation, err
}

func (b *Backend) invite(ctx context.Context, by string, config setup.Config) (token string, err error) {
	if err := b.change(ctx, by, &control.InviteNode{Name: config.Name, Gateway: config.Role == identity.Gateway, Worker: config.Role == identity.Worker}); err != nil {
		return "", err
	}
	if config.Invitation, err = b.newestInvitation(ctx, config.Name); err != nil {
		return "", err
	}
	node, err := b.issue(config)
	if err != nil {
		return "", err
	}
	return node.Invitation()
}

func (b *Backend) newestInvitation(ctx context.Context, name string) (uint64, error) {
	return read(ctx, b, func(s *control.State) (uint64, error) { return s.Invitation(name), nil })
}

func (b *Backend) configFor(ctx context.Context, newcomer schema.NewMember) (setup.Config, error) {
	config := setup.Config{Name: newcomer.Name, Role: identity.Server, Cluster: b.Config.Cluster}
	if newcomer.Address == "" {
		return config, schema.Errorf(schema.Invalid, "give the address, host or host:port, at which the new node will be reached")
	}
	if newcomer.Gateway && newcomer.Worker {
		return config, schema.Errorf(schema.Invalid, "a node is a gateway or a worker, and not both; invite one of each")
	}
	var err error
	if config.Addresses, err = setup.AddressesFrom(newcomer.Address); err != nil {
		return config, schema.Errorf(schema.Invalid, "%v", err)
	}
	b.Host.DescribeAll(ctx)
	for _, m := range b.Host.Node.Status().Members {
		switch replaced := m.Name == config.Name; {
		case replaced && (m.Heard || newcomer.Gateway || newcomer.Worker):
			return config, schema.Errorf(schema.Conflict, "%s is a server already; choose another name, or to replace that server, stop it first", m.Name)
		case !replaced && m.Address == config.Peer:
			return config, schema.Errorf(schema.Conflict, "%s already has the address %s; remove it first, or choose another", m.Name, m.Address)
		case !replaced:
			config.Servers = append(config.Servers, setup.Contact{Name: m.Name, Peer: m.Address, Relay: b.Host.Description(m.ID).Relay})
		}
	}
	if newcomer.Gateway {
		config.Role, config.Peer, config.Relay = identity.Gateway, "", ""
	}
	if newcomer.Worker {
		config.Role, config.MQTT = identity.Worker, ""
	}
	return config, nil
}

// RemoveMember implements api.Cluster.
func (b *Backend) RemoveMember(ctx context.Context, by, name string) error {
	// A cluster that has gone back in history knows neither the old one's founders nor those invited since, whose certificates it would accept.
	known, err := read(ctx, b, func(s *control.State) (bool, error) { return s.KnowsNode(name) || s.Generation() > 0, nil })
	if err != nil {
		return err
	}
	if err := b.Server.Node.SyncMembers(ctx); err != nil {
		return schema.Errorf(schema.Unavailable, "could not read the list of servers: %v", err)
	}
	status := b.Host.Node.Status()
	_, notServer := member(status, name)
	switch {
	case notServer != nil && !known:
		return schema.Errorf(schema.NotFound, "no server, worker or gateway is named %q", name)
	case name == b.Config.Name && len(status.Members) > 1:
		return schema.Errorf(schema.Unavailable, "a server cannot see its own removal through; ask another")
	}
	return b.administer(ctx, by, "remove "+name, func() error {
		if err := b.change(ctx, by, &control.RetireNode{Name: name, Leaving: true}); err != nil {
			return err
		}
		if err := b.finishRemoval(ctx, by, name); err != nil {
			return err
		}
		b.spread(ctx)
		return nil
	}, control.MemberSubject(name))
}

// finishRemoval takes out every server of a name, and then revokes its certificates. If the cluster cannot spare it, it takes the wish back.
func (b *Backend) finishRemoval(ctx context.Context, by, name string) error {
	for {
		err := b.Server.Node.SyncMembers(ctx)
		if err == nil {
			err = b.Server.Node.Remove(ctx, name)
		}
		switch _, refused := errors.AsType[peer.RemoteError](err); {
		case errors.Is(err, replica.ErrNoSuchServer):
			return b.change(ctx, by, &control.RevokeNode{Name: name})
		case refused && !b.leaves(name):
			return cmp.Or(b.change(ctx, by, &control.RetireNode{Name: name}), err)
		case !refused && (err != nil || name == b.Config.Name): // this server hands on its groups, and another goes on
			return err
		}
	}
}

// leaves reports whether no server of a name is to stay.
func (b *Backend) leaves(name string) bool {
	m, err := member(b.Host.Node.Status(), name)
	return err != nil || m.Stage == replica.Leaving
}

// FinishRemovals sees through those whose requests were cut short, while this server leads the control group. It returns when ctx ends.
func (b *Backend) FinishRemovals(ctx context.Context) {
	var before []string
	for clock.Sleep(ctx, retireRetry) {
		var names []string
		if b.Host.Ready() && b.Host.Node.Leader(host.ControlGroup) == b.Host.Node.ID() {
			b.Host.PeekControl(func(s *control.State) { names = s.Leaving() })
		}
		for _, name := range names {
			// A wish that is new is left to its request, which may be about to take it back.
			if !b.leaves(name) && !slices.Contains(before, name) {
				continue
			}
			patient, cancel := context.WithTimeout(ctx, removalPatience)
			if wished, _ := read(patient, b, func(s *control.State) ([]string, error) { return s.Leaving(), nil }); slices.Contains(wished, name) {
				_ = b.finishRemoval(patient, "", name) // it is tried again
			}
			cancel()
		}
		before = names
	}
}

// RetirePredecessors revokes the certificates of servers that this one has replaced, once they have left. It returns then, or when ctx ends.
func (b *Backend) RetirePredecessors(ctx context.Context) {
	own := &control.RevokeNode{Name: b.Config.Name, Below: b.Config.Invitation}
	predecessor := func(m replica.MemberStatus) bool { return m.Name == own.Name && m.ID != b.Host.Node.ID() }
	for own.Below > 0 && b.Host.AwaitReady(ctx) == nil {
		if !slices.ContainsFunc(b.Host.Node.Status().Members, predecessor) && b.change(ctx, "", own) == nil {
			return
		}
		select {
		case <-time.After(retireRetry):
		case <-ctx.Done():
			return
		}
	}
}

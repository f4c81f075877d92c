package backend

import (
	"context"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const retireRetry = time.Second

// AddMember implements api.Cluster. The node becomes a member when it first starts.
func (b *Backend) AddMember(ctx context.Context, by string, newcomer schema.NewMember) (schema.Invitation, error) {
	config, err := b.configFor(ctx, newcomer)
	if err != nil {
		return schema.Invitation{}, err
	}
	if _, err := b.Secrets.Issue(config); err != nil { // before anything is recorded
		return schema.Invitation{}, schema.Errorf(schema.Invalid, "%v", err)
	}
	invitation := schema.Invitation{Name: newcomer.Name}
	err = b.administer(ctx, by, fmt.Sprintf("invite the %s %s", config.Role, config.Name), func() (err error) {
		invitation.Token, err = b.invite(ctx, by, config)
		return err
	})
	return invitation, err
}

func (b *Backend) invite(ctx context.Context, by string, config setup.Config) (token string, err error) {
	if err := b.change(ctx, by, &control.InviteNode{Name: config.Name, Gateway: config.Role == identity.Gateway}); err != nil {
		return "", err
	}
	if config.Invitation, err = b.newestInvitation(ctx, config.Name); err != nil {
		return "", err
	}
	node, err := b.Secrets.Issue(config)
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
	var err error
	if config.Addresses, err = setup.AddressesFrom(newcomer.Address); err != nil {
		return config, schema.Errorf(schema.Invalid, "%v", err)
	}
	b.Host.DescribeAll(ctx)
	for _, m := range b.Host.Node.Status().Members {
		switch replaced := m.Name == config.Name; {
		case replaced && (m.Heard || newcomer.Gateway):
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
	return config, nil
}

// RemoveMember implements api.Cluster. The certificate goes last, since a server needs it to leave in good order.
func (b *Backend) RemoveMember(ctx context.Context, by, name string) error {
	invitation, err := b.newestInvitation(ctx, name)
	if err != nil {
		return err
	}
	status := b.Host.Node.Status()
	_, notServer := member(status, name)
	// A restored cluster knows neither the old one's founders nor those invited since the backup, whose certificates it would accept.
	generation, _ := peek(b, surely((*control.State).Generation))
	switch {
	case notServer != nil && invitation == 0 && generation == 0:
		return schema.Errorf(schema.NotFound, "no server or gateway is named %q", name)
	case name == b.Config.Name && len(status.Members) > 1:
		return schema.Errorf(schema.Unavailable, "a server cannot see its own removal through; ask another")
	}
	return b.administer(ctx, by, "remove "+name, func() error {
		if notServer == nil {
			// This keeps a founder's name known, so that a repeat can finish a removal that was cut short.
			if err := b.change(ctx, by, &control.InviteNode{Name: name}); err != nil {
				return err
			}
			if err := b.Server.Node.Remove(ctx, name); err != nil {
				return err
			}
		}
		if err := b.change(ctx, by, &control.RevokeNode{Name: name}); err != nil {
			return err
		}
		b.spread(ctx)
		return nil
	})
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

package main

import (
	"context"
	"errors"
	"slices"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// The ways to lose a data centre of two servers.
const (
	lostSite   = "lost-site"    // it crashes
	darkSite   = "dark-site"    // it falls silent, and closes no connection
	cutOffSite = "cut-off-site" // devices and operators still reach it
)

var sites = [serverCount]string{"east", "east", "west", "west", "north"}

func (s *server) site() string { return sites[s.index] }

// sides returns the servers in the victim's site, and the rest.
func (b blow) sides() (inside, outside []*server) {
	for _, s := range b.servers {
		if s.site() == b.site() {
			inside = append(inside, s)
		} else {
			outside = append(outside, s)
		}
	}
	return inside, outside
}

func (b blow) loseSite() (func() error, error)   { return b.strikeSite(blow.kill) }
func (b blow) darkenSite() (func() error, error) { return b.strikeSite(blow.vanish) }

func (b blow) cutOffSite() (func() error, error) {
	before := b.viewSites("")
	undo, err := b.sever(b.sides())
	return undo, errors.Join(before, err, b.viewSites(b.site()))
}

func (b blow) strikeSite(harm fault) (func() error, error) {
	before := b.viewSites("")
	inside, _ := b.sides()
	undoFirst, first := harm(blow{inside[0], b.ctx, b.random})
	undoSecond, second := harm(blow{inside[1], b.ctx, b.random})
	return func() error { return errors.Join(undoFirst(), undoSecond()) }, errors.Join(before, first, second, b.viewSites(b.site()))
}

// viewSites keeps what a server elsewhere says of the sites, once it has seen which servers are up.
func (b blow) viewSites(lost string) error {
	_, outside := b.sides()
	return eventually(b.ctx, serviceLimit, func(ctx context.Context) error {
		view, err := outside[0].api().Cluster(ctx)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(view.Members, func(m schema.Member) bool { return m.Up == (sites[m.Name[0]-'a'] == lost) }) {
			return errors.New("a server in another site is wrong about which are up")
		}
		b.run.note(func(h *audit.History) { h.Sites = append(h.Sites, audit.SiteView{Lost: lost, Sites: view.Sites}) })
		return nil
	})
}

package live

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/virtual"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const pastProgressEvery = 6 * 60 * protocol.OneMinute

// ErrNotJudged ends a run that had a past, since no one log has the whole of it.
var ErrNotJudged = errors.New("the run is over")

// past is what ran in virtual time, before the servers started.
type past struct {
	until protocol.Instant
	homes []*world.Partition
}

// play runs it, and leaves in a file what the servers are to be founded on.
func (p *past) play(ctx context.Context, w *world.World, progress io.Writer, adminToken, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	hash, said, groups := identity.HashToken(adminToken), w.Start, bufio.NewWriter(file)
	p.homes, err = virtual.Past{Until: p.until, AdminHash: hash[:], Progress: func(now protocol.Instant) {
		if now.Sub(said) >= pastProgressEvery {
			said = said.Add(pastProgressEvery)
			fmt.Fprintf(progress, "  %s, %d%%\n", said.Time().In(w.Location).Format("Mon 15:04"), 100*said.Sub(w.Start)/p.until.Sub(w.Start))
		}
	}}.Run(ctx, w, groups)
	return errors.Join(err, groups.Flush(), file.Close())
}

// moveIn puts the homes of the past behind real connections.
func (p *part) moveIn(ctx context.Context, dialer *link.Dialer) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, homes := range p.past.homes {
		s := &street{part: p, homes: homes, dialer: dialer, lines: make([]line, homes.Ports())}
		homes.Rehost(s, func(judge.Entry) {})
		p.streets = append(p.streets, s)
		group.Go(func() error { return s.connect(ctx) })
	}
	return group.Wait()
}

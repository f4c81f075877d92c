package gateway

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

func TestAnOwnerBehindABrokenLinkIsReachedThroughAnotherServer(t *testing.T) {
	r := newRig(t, 0)
	r.Close()
	owner := r.servers[0]
	var mended atomic.Bool
	g, err := Start(Config{Address: "127.0.0.1:0", TLS: r.credentials.PublicTLS(), Upstream: relay.Upstream{
		Servers: []string{r.servers[1].Address}, TLS: r.credentials.DialTLS(),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == owner.Address && !mended.Load() {
				return nil, errors.New("no route")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}})
	r.check(err)
	defer g.Close()
	r.eventually("both servers are reached", func() bool { return g.Stats().Servers == 2 })
	device := r.listen(g, 1)
	owner.push(1, 7)
	device.expectDownlink(7)
	device.report(protocol.Report{Sequence: 1, Held: 3})
	expect(r, owner.reports, heard{1, 1, 3, true})
	if linked := owner.Connected(); len(linked) > 0 {
		t.Errorf("no alarm would name the link, since %v count as connected", linked)
	}
	mended.Store(true)
	r.eventually("the link is used again", func() bool { return len(owner.Connected()) == 1 })
}

func TestAGatewayIsReadyOnlyWithAServerThatIs(t *testing.T) {
	r := newRig(t, 0)
	for _, s := range r.servers {
		s.SetReady(false)
	}
	r.eventually("it cannot serve", func() bool { return !r.Served() })
	r.servers[1].SetReady(true)
	r.eventually("it can", r.Served)
}

package link

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFrozenGatewayHoldsUpOnlyTheLinksThatAreDiallingIt(t *testing.T) {
	const links = 10 * maxDials
	d := must(NewDialer(Config{Gateways: []string{"frozen:1", "sound:1"}, TLS: new(tls.Config)}))
	d.Close()
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		d.ctx, d.cancel = context.WithCancel(t.Context())
		for i := range d.gateways {
			d.gateways[i].dials = make(chan struct{}, cap(d.gateways[i].dials))
		}
		d.config.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "frozen:1" {
				<-thawed
			}
			return nil, net.ErrClosed
		}
		var answered atomic.Int32
		for range links {
			opened := make(chan *Link, 1)
			opened <- d.Open("d", "", Handler{Down: func(error) { answered.Add(1); (<-opened).Close() }})
		}
		if time.Sleep(connectTimeout); answered.Load() < links-maxDials {
			t.Errorf("%d links of %d have tried the sound gateway", answered.Load(), links)
		}
		d.cancel()
		close(thawed)
	})
}

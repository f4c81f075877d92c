package fault

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/quiet"
)

// inFlight is how many reads a link holds in each direction: 16 MiB at most, which is 3 Gbit/s over 40 ms.
const inFlight, readBytes = 512, 32 << 10

// Distance dials connections that cross to other sites: they are slow, and can be cut without a sign.
type Distance struct {
	// Far tells whether an address is in another site.
	Far       func(address string) bool
	RoundTrip time.Duration
	// Cut drops all traffic with far addresses, both ways, while it is set.
	Cut atomic.Bool
}

// Dial has the signature of net.Dialer.DialContext.
func (d *Distance) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if !d.Far(address) {
		return quiet.Dial(ctx, network, address)
	}
	for waiting := true; waiting; waiting = d.Cut.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(max(d.RoundTrip, time.Millisecond)):
		}
	}
	far, err := quiet.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	caller, near := net.Pipe()
	go d.carry(far, near)
	go d.carry(near, far)
	return caller, nil
}

// carry passes bytes on, late, until either end fails. A stream that has lost bytes ends with the next that could cross.
func (d *Distance) carry(to, from net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	packets := make(chan packet, inFlight)
	go func() {
		defer close(packets)
		for buffer := make([]byte, readBytes); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(d.RoundTrip / 2)}
		}
	}()
	lost := false
	for p := range packets {
		time.Sleep(time.Until(p.due))
		if d.Cut.Load() {
			lost = true
		} else if lost {
			from.Close()
		} else if _, err := to.Write(p.bytes); err != nil {
			from.Close()
		}
	}
	for d.Cut.Load() { // nor does the end of a stream cross
		time.Sleep(time.Second / 10)
	}
	to.Close()
}

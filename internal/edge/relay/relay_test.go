package relay

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The relay is tested end to end in package gateway. These tests cover its bounds.

func TestTelemetryIsShedBeforeAcknowledgements(t *testing.T) {
	var drops Drops
	c := Dial(Upstream{}, nil, &drops)
	defer c.Close()
	grant, payload := Grant{Route: grid.Route{Shard: 1}}, make([]byte, 60)
	fill := func(urgent bool) (taken int) {
		for c.Report(grant, payload, urgent) {
			taken += parcelHeader + len(payload)
		}
		return taken
	}
	routine, urgent := fill(false), fill(true)
	if slack := parcelHeader + len(payload); routine > maxRoutineBytes+slack || urgent < maxUrgentBytes || urgent > maxUrgentBytes+slack {
		t.Errorf("queued %d bytes of telemetry, then %d of acknowledgements", routine, urgent)
	}
	if got := drops.Counts(); got[DropTelemetryShed] != 1 || got[DropUrgentShed] != 1 {
		t.Errorf("counted %v", got)
	}
}

func TestAShardThatKeepsMovingIsNotSentTheSameReportsForEver(t *testing.T) {
	var drops Drops
	var q shardQueue
	q.urgent = q.urgent.with(Grant{}, []byte("acknowledged"))
	q.appendFrame(nil)
	var repeated []bool
	for range 6 {
		q.changed, q.owner = time.Now(), owner{server: new(serverStream)}
		q.setOwner(owner{}, &drops)
		q.sent.since = q.sent.since.Add(-keepSent * 2 / 3)
		repeated = append(repeated, len(q.appendFrame(nil)) > 0)
	}
	if !repeated[0] || !repeated[1] || repeated[5] {
		t.Errorf("each new owner was sent it: %v; want the first two, and not the last", repeated)
	}
}

func TestAStalledGatewayHasABoundedBacklog(t *testing.T) {
	hub := NewHub(nil, "")
	gateway := &gatewayStream{stream: newStream(nil), hub: hub}
	payload := make([]byte, protocol.MaxMessageBytes)
	for range maxDownlinkBytes / len(payload) * 2 {
		gateway.send(grid.Route{}, payload)
	}
	if frame := gateway.collect(nil); len(frame) > maxFrameBytes || hub.Drops()[DropGatewayBehind] == 0 {
		t.Errorf("a frame of %d bytes, and drops %v", len(frame), hub.Drops())
	}
}

func TestAnOversizedFrameEndsTheStream(t *testing.T) {
	near, far := net.Pipe()
	go func() {
		_, _ = far.Write([]byte{frameVersion, 0xff, 0xff, 0xff, 0xff})
		far.Close()
	}()
	if err := newStream(near).read(nil); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("got %v", err)
	}
}

func FuzzFrames(f *testing.F) {
	batch := parcels(nil).with(Grant{}, protocol.AppendReport(nil, &protocol.Report{Held: 1}))
	f.Add(wire.Append(nil, &upward{Logins: []login{{1, "d", "p"}}, Presence: []presence{{}}, Urgent: batch}))
	f.Add(wire.Append(nil, &downward{Status: &status{Servers: []string{"a"}}, Downlinks: batch}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_ = wire.Decode(frame, new(downward))
		var message upward
		_ = wire.Decode(frame, &message)
		visited := 0
		Reports{parcels: message.Urgent}.Each(func(Grant) bool { return true }, func(grid.Slot, *protocol.Report) { visited++ })
		if visited > len(frame)/parcelHeader {
			t.Errorf("%d reports from %d bytes", visited, len(frame))
		}
	})
}

func TestLoginsGatherWhileEarlierOnesAreUnanswered(t *testing.T) {
	c := Dial(Upstream{}, nil, new(Drops))
	defer c.Close()
	server := &serverStream{stream: newStream(nil), client: c, waiting: map[uint64]chan verdict{}}
	c.setStatus(server, &status{})
	ask := func() {
		if err := c.ask("device", "password", make(chan verdict, 1)); err != nil {
			t.Fatal(err)
		}
	}
	expectSent := func(want int) {
		t.Helper()
		sent := 0
		if len(server.ready) > 0 {
			<-server.ready
			sent = len(server.logins)
			server.collect(nil)
		}
		if sent != want {
			t.Errorf("%d logins were sent, want %d", sent, want)
		}
	}
	ask()
	expectSent(1)
	ask()
	ask()
	expectSent(0)
	server.answer([]verdict{{Number: 1}})
	expectSent(2)
}

func TestASlowFrameIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			for _, b := range appendFrame(nil, &downward{Downlinks: parcels(nil).with(Grant{}, []byte("a plan"))}) {
				time.Sleep(heartbeat)
				_, _ = far.Write([]byte{b})
			}
		}()
		frames := 0
		err := newStream(near).read(func([]byte) error { frames++; return nil })
		if near.Close(); frames != 1 {
			t.Errorf("got %d frames, and %v", frames, err)
		}
	})
}

func TestAServerThatHasGoneCountsInNoMajority(t *testing.T) {
	c := &Client{dialling: map[string]bool{"a": true, "b": true, "c": true, "gone": true}, silent: map[string]bool{}}
	own := &serverStream{client: c, address: "a"}
	c.setStatus(own, &status{Servers: []string{"a", "b", "c"}})
	c.setStatus(own, &status{Servers: []string{"a", "b", "c"}, Unready: true})
	c.noteFailure("gone", syscall.ECONNREFUSED)
	c.noteFailure("b", os.ErrDeadlineExceeded)
	if c.noteFailure("c", os.ErrDeadlineExceeded); c.cutOffSince.Load() == nil {
		t.Error("with two servers of three silent, it does not take itself to be cut off")
	}
}

// callers is a listener that has some connections, and then closes.
type callers struct {
	net.Listener
	waiting []net.Conn
}

func (c *callers) Accept() (conn net.Conn, _ error) {
	if len(c.waiting) == 0 {
		return nil, net.ErrClosed
	}
	conn, c.waiting = c.waiting[0], c.waiting[1:]
	return conn, nil
}

func TestIdleStrangersHoldOnlySoManyFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open atomic.Int32
		listener := new(callers)
		for range 3 * mostStrangers {
			near, far := net.Pipe()
			listener.waiting = append(listener.waiting, tls.Server(near, &tls.Config{MinVersion: tls.VersionTLS13}))
			open.Add(1)
			go func() {
				_, _ = io.Copy(io.Discard, far)
				open.Add(-1)
			}()
		}
		hub := NewHub(nil, "here")
		defer hub.Close()
		hub.Serve(listener)
		if synctest.Wait(); open.Load() != mostStrangers {
			t.Errorf("%d are open", open.Load())
		}
	})
}

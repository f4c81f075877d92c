package quiet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pair(t *testing.T) (near, far net.Conn) {
	listener := Listener{must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))}
	defer listener.Close()
	near, far = must(Dial(t.Context(), "tcp", listener.Addr().String())), must(listener.Accept())
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestMoreThanTheSocketHoldsArrivesWhole(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 16<<20)
	must(rand.NewChaCha8([32]byte{}).Read(sent))
	go func() {
		must(near.Write(sent))
		near.Close()
	}()
	if got := must(io.ReadAll(far)); !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that differ from the %d sent", len(got), len(sent))
	}
}

func TestWaitsEndAsOnAnyConnection(t *testing.T) {
	near, _ := pair(t)
	_ = near.SetDeadline(time.Now().Add(10 * time.Millisecond))
	_, readErr := near.Read(make([]byte, 1))
	_, writeErr := near.Write(make([]byte, 1))
	for _, err := range []error{readErr, writeErr} {
		if !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
			t.Errorf("past the deadline, got %v", err)
		}
	}
	_ = near.SetDeadline(time.Time{})
	go near.Close()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, got %v", err)
	}
}

func TestABeatIsAtMostOnePeriodAway(t *testing.T) {
	const period = 500 * time.Millisecond
	for past, want := range map[time.Duration]time.Duration{0: period, 1: period - 1, period - 1: 1} {
		if got := UntilBeat(time.Unix(1_000_000, 0).Add(past), period); got != want {
			t.Errorf("%v past a beat: got %v, want %v", past, got, want)
		}
	}
}

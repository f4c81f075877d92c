package callers

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/schema"
)

// guarded is a server that takes a request's path for its caller, and reads its whole body.
func guarded(t *testing.T, maxConnections int) (send func(caller string, stall bool) net.Conn) {
	begun := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		Identify(r.Context(), r.URL.Path[1:])
		begun <- struct{}{}
		_, _ = io.Copy(io.Discard, r.Body)
	}))
	Guard(server.Config, maxConnections)
	server.Start()
	t.Cleanup(server.Close)
	return func(caller string, stall bool) net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(conn, "POST /%s HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n", caller)
		if <-begun; !stall {
			fmt.Fprint(conn, "x")
		}
		return conn
	}
}

func answered(conn net.Conn) bool {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestWhoeverHoldsMostConnectionsGivesWay(t *testing.T) {
	for _, greedy := range []string{"", "viewer"} {
		send := guarded(t, 8)
		upload := send("admin", true)
		var stalled []net.Conn
		for range 40 {
			stalled = append(stalled, send(greedy, true))
		}
		if !answered(send("night-shift", false)) {
			t.Errorf("%q locked a newcomer out", greedy)
		}
		if fmt.Fprint(upload, "x"); !answered(upload) {
			t.Errorf("%q cut another caller off", greedy)
		}
		open := 0
		for _, conn := range stalled {
			if fmt.Fprint(conn, "x"); answered(conn) {
				open++
			}
		}
		if open != 6 {
			t.Errorf("%q kept %d connections, want 6", greedy, open)
		}
	}
}

func TestTooManyRequestsCostOnlyTheirOwnCaller(t *testing.T) {
	d := &Door{maxConnections: 8, visits: map[net.Conn]*visit{}}
	enter := func(caller string) *visit {
		conn, _ := net.Pipe()
		v := d.enter(conn)
		v.caller = caller
		return v
	}
	greedy, other := enter("viewer"), enter("")
	for range maxRequests {
		d.begin(greedy)
	}
	if d.begin(enter("viewer")) || !d.begin(other) || d.visits[greedy.conn] != nil {
		t.Error("the viewer got more, or the newcomer did not get in at its cost")
	}
}

func TestABudgetLeavesRoomForOthersAndForSmallRequests(t *testing.T) {
	b := NewBudget(100)
	take := func(caller string, n Bytes, want schema.Code) *Share {
		t.Helper()
		share := b.Open(caller, 5)
		if got := schema.CodeOf(share.Take(n)); got != want {
			t.Errorf("%s asked for %d, and got %q", caller, n, got)
		}
		return share
	}
	take("ann", 106, schema.TooLarge)
	whole := take("ann", 105, "")
	take("bob", 5, "")
	take("bob", 6, schema.Unavailable)
	whole.Close()
	take("ann", 45, "")
	take("ann", 25, schema.Unavailable)
	take("bob", 65, "")
}

func TestSlowCallersGiveWayInAFullBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, broken := NewBudget(100), map[string]int{}
		for _, viewer := range []string{"vic", "vic", "val", "val"} {
			share := b.Open(viewer, 0)
			if err := share.Take(25); err != nil {
				t.Fatal(err)
			}
			share.GiveWayWith(func() { broken[viewer]++ })
		}
		feed := b.Open("meters", 0)
		if feed.Take(60) == nil || len(broken) > 0 {
			t.Fatal("readers who had only just begun were broken off")
		}
		time.Sleep(slowCaller)
		if err := feed.Take(60); err != nil || broken["vic"]+broken["val"] != 3 || b.used != 85 {
			t.Errorf("the feed got %v, at the cost of %v, and %d are in use", err, broken, b.used)
		}
	})
}

func TestAFreeTurnGoesToWhoeverHasFewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, given := NewTurns(4), make(chan string, 10)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var last *Turn
		for _, caller := range []string{"vic", "vic", "val", "val", "val", "ann"} {
			go func() {
				if turn, err := turns.Take(ctx, caller); err == nil {
					last = turn
					given <- caller
				}
			}()
			synctest.Wait()
		}
		if len(given) != 4 {
			t.Fatalf("%d are at work", len(given))
		}
		for range 4 {
			<-given
		}
		if last.Leave(); <-given != "ann" {
			t.Error("a caller with a turn came before one with none")
		}
	})
}

func TestTheDoorTakesNothingThatItCannotCount(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	Guard(server.Config, 8)
	if protocols := server.Config.Protocols; protocols == nil || protocols.HTTP2() || protocols.UnencryptedHTTP2() {
		t.Errorf("it speaks %v", protocols)
	}
	server.Start()
	defer server.Close()
	for headers, want := range map[string]bool{
		"Host: x\r\nNote: " + strings.Repeat("n", 15<<10): true,
		"Host: x\r\nNote: " + strings.Repeat("n", 17<<10): false,
		"Host: " + strings.Repeat("h", 1000):              false,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if fmt.Fprint(conn, "GET / HTTP/1.1\r\n", headers, "\r\n\r\n"); answered(conn) != want {
			t.Errorf("%d bytes of headers %.20q: served is not %t", len(headers), headers, want)
		}
	}
}

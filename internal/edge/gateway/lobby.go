package gateway

import (
	"container/list"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	loginTimeout = 20 * time.Second
	// When the lobby is full, whoever has been in it this long gives way, so idle sockets cannot lock devices out.
	lobbyPatience = 3 * time.Second
)

// lobby bounds the connections that have not logged in: how many there are, and how many compute at once.
type lobby struct {
	limit int
	// Without turns, a surge of handshakes would queue ahead of the loop that reads acknowledgements.
	turns chan struct{}

	mu       sync.Mutex
	visitors list.List // oldest first
	closed   bool
}

func newLobby(limit int) *lobby {
	return &lobby{limit: limit, turns: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))}
}

// visitor is a connection in the lobby. It holds a turn from one read to the next.
type visitor struct {
	*net.TCPConn
	lobby   *lobby
	place   *list.Element
	arrived time.Time
	hasTurn bool
}

// enter returns nil if there is no room.
func (l *lobby) enter(conn *net.TCPConn) *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil
	}
	if l.visitors.Len() >= l.limit {
		oldest := l.visitors.Front().Value.(*visitor)
		if time.Since(oldest.arrived) < lobbyPatience {
			return nil
		}
		l.visitors.Remove(oldest.place)
		oldest.Close()
	}
	v := &visitor{TCPConn: conn, lobby: l, arrived: time.Now()}
	v.place = l.visitors.PushBack(v)
	_ = conn.SetDeadline(v.arrived.Add(loginTimeout)) // a dead socket fails its first read too
	return v
}

func (v *visitor) leave() {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	v.lobby.visitors.Remove(v.place)
}

func (v *visitor) Read(b []byte) (int, error) {
	v.yield()
	n, err := v.TCPConn.Read(b)
	if n > 0 {
		v.lobby.turns <- struct{}{}
		v.hasTurn = true
	}
	return n, err
}

// Write yields too, since a peer that does not read could otherwise keep a turn.
func (v *visitor) Write(b []byte) (int, error) {
	v.yield()
	return v.TCPConn.Write(b)
}

func (v *visitor) yield() {
	if v.hasTurn {
		v.hasTurn = false
		<-v.lobby.turns
	}
}

func (l *lobby) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.visitors.Len()
}

func (l *lobby) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for place := l.visitors.Front(); place != nil; place = place.Next() {
		place.Value.(*visitor).Close()
	}
}

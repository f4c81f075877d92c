package gateway

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/sched"
)

const (
	// loginTimeout allows for three messages that are each delayed by two minutes.
	loginTimeout = 6*time.Minute + 20*time.Second
	// When the lobby is full, whoever has stood in it this long gives way.
	lobbyPatience = 3 * time.Second
	// A visitor that waits for its network costs little, and takes the file that its connection will need anyway.
	// So a gateway with room lets in waitingFactor times as many as it lets compute, up to mostVisitors.
	waitingFactor = 5
	mostVisitors  = 8192
)

// lobby bounds the connections that have not logged in: how many there are, and how many compute at once.
//
// The older half have seats, which nobody can take from them, so a storm of slow devices always drains.
// The rest stand, and give way to newcomers, so idle sockets cannot lock quick devices out.
type lobby struct {
	// limit is on the visitors that are not waiting for their network, and on all of them in a full gateway.
	limit int
	// Without turns, a surge of handshakes would queue ahead of the loop that reads acknowledgements.
	turns   chan struct{}
	reading atomic.Int32

	mu               sync.Mutex
	seated, standing list.List // oldest first
	closed           bool
}

func newLobby(limit int) *lobby {
	return &lobby{limit: limit, turns: make(chan struct{}, max(1, sched.Cores*3/4))}
}

// visitor is a connection in the lobby. It holds a turn from one read to the next.
type visitor struct {
	*net.TCPConn
	lobby   *lobby
	place   *list.Element
	arrived time.Time
	hasTurn bool
}

// enter returns nil if there is no room. spare is how many more connections the gateway could hold.
func (l *lobby) enter(conn *net.TCPConn, spare int) *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, room := l.seated.Len()+l.standing.Len(), min(l.limit+spare, waitingFactor*l.limit, mostVisitors)
	if l.closed || present-int(l.reading.Load()) >= l.limit {
		return nil
	}
	for l.seated.Len() < room/2 && l.standing.Len() > 0 {
		next := l.standing.Remove(l.standing.Front()).(*visitor)
		next.place = l.seated.PushBack(next)
	}
	if present >= room && !l.makeWay() {
		return nil
	}
	v := &visitor{TCPConn: conn, lobby: l, arrived: time.Now()}
	v.place = l.standing.PushBack(v)
	_ = conn.SetDeadline(v.arrived.Add(loginTimeout)) // a dead socket fails its first read too
	return v
}

// makeWay closes the connection that has stood longest, if that is long enough.
func (l *lobby) makeWay() bool {
	first := l.standing.Front()
	if first == nil || time.Since(first.Value.(*visitor).arrived) < lobbyPatience {
		return false
	}
	l.standing.Remove(first).(*visitor).Close()
	return true
}

func (v *visitor) leave() {
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	v.lobby.seated.Remove(v.place) // a list ignores a place that is not its own
	v.lobby.standing.Remove(v.place)
}

func (v *visitor) Read(b []byte) (int, error) {
	v.yield()
	v.lobby.reading.Add(1)
	n, err := v.TCPConn.Read(b)
	v.lobby.reading.Add(-1)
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
	return l.seated.Len() + l.standing.Len()
}

func (l *lobby) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for _, visitors := range []*list.List{&l.seated, &l.standing} {
		for place := visitors.Front(); place != nil; place = place.Next() {
			place.Value.(*visitor).Close()
		}
	}
}

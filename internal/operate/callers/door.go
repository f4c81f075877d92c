// Package callers bounds what those who call a server can take of it: connections, requests in hand, and memory.
// Whoever has most gives way first, so no caller, with or without a credential, can lock another out.
package callers

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	maxRequests = 2048
	// A request's body must come within bodyTimeout, unless its route allows longer.
	bodyTimeout = time.Minute
	// A caller that reads nothing of an answer for stallTimeout is cut off.
	stallTimeout = 2 * time.Minute
)

// Door counts a server's connections and requests, by the caller that each belongs to.
type Door struct {
	maxConnections int

	mu       sync.Mutex
	visits   map[net.Conn]*visit
	requests int
}

// visit is one connection.
type visit struct {
	door *Door
	conn net.Conn
	// caller is whoever last showed a credential on it, or empty.
	caller   string
	requests int
	used     time.Time
}

type visitKey struct{}

// Guard makes web keep to at most so many connections. It takes over web's hooks, and wraps its handler.
func Guard(web *http.Server, maxConnections int) {
	d := &Door{maxConnections: maxConnections, visits: map[net.Conn]*visit{}}
	next := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { d.serve(w, r, next) })
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, visitKey{}, d.enter(conn))
	}
	web.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			d.mu.Lock()
			defer d.mu.Unlock()
			delete(d.visits, conn)
		}
	}
	web.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: 32, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 256 << 10, WriteByteTimeout: stallTimeout,
	}
}

// Identify says whose request ctx belongs to, once its credential has been checked.
func Identify(ctx context.Context, caller string) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.door.mu.Lock()
		defer v.door.mu.Unlock()
		v.caller = caller
	}
}

func (d *Door) enter(conn net.Conn) *visit {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.visits) >= d.maxConnections {
		d.expel(d.greediest(func(*visit) int { return 1 }))
	}
	v := &visit{door: d, conn: conn, used: time.Now()}
	d.visits[conn] = v
	return v
}

// greediest returns a connection of the caller that has most by some measure: an idle one if any counts, and the least lately used.
func (d *Door) greediest(measure func(*visit) int) (chosen *visit) {
	totals := map[string]int{}
	for _, v := range d.visits {
		totals[v.caller] += measure(v)
	}
	worse := func(v, than *visit) bool {
		switch {
		case totals[v.caller] != totals[than.caller]:
			return totals[v.caller] > totals[than.caller]
		case v.caller != "" && (v.requests == 0) != (than.requests == 0):
			return v.requests == 0 // among strangers, the idle one may be a newcomer who has yet to speak
		}
		return v.used.Before(than.used)
	}
	for _, v := range d.visits {
		if measure(v) > 0 && (chosen == nil || worse(v, chosen)) {
			chosen = v
		}
	}
	return chosen
}

func (d *Door) expel(v *visit) {
	delete(d.visits, v.conn)
	if secure, ok := v.conn.(*tls.Conn); ok {
		secure.NetConn().Close() // a polite close could wait for a peer that does not read
	} else {
		v.conn.Close()
	}
}

// begin reports whether there is room for another request on v. It makes room at the cost of a greedier caller.
func (d *Door) begin(v *visit) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.requests >= maxRequests {
		other := d.greediest(func(v *visit) int { return v.requests })
		if other == nil || other == v || v.caller != "" && other.caller == v.caller {
			return false
		}
		d.expel(other)
	}
	d.requests++
	v.requests++
	return true
}

func (d *Door) end(v *visit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.requests--
	v.requests, v.used = v.requests-1, time.Now()
}

func (d *Door) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	v := r.Context().Value(visitKey{}).(*visit)
	if !d.begin(v) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write([]byte(`{"code":"unavailable","message":"this server has too many of your requests in hand; wait for some to finish"}` + "\n"))
		return
	}
	defer d.end(v)
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // a broken connection fails the read too
	}
	next.ServeHTTP(patientWriter{w}, r)
}

// patientWriter gives the caller stallTimeout to take each part of an answer.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	connection := http.NewResponseController(w.ResponseWriter)
	_ = connection.SetWriteDeadline(time.Now().Add(stallTimeout))   // a broken connection fails the write too
	defer func() { _ = connection.SetWriteDeadline(time.Time{}) }() // the next part may take long to work out
	return w.ResponseWriter.Write(p)
}

// Unwrap serves http.ResponseController.
func (w patientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

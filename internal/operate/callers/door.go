// Package callers bounds what those who call a server can take of it: connections, requests in hand, and memory.
// Whoever has most gives way first, so no caller, with or without a credential, can lock another out.
package callers

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"northmere.example/rebound/schema"
)

const (
	maxRequests = 2048
	// maxHeaderBytes counts the request's first line too. maxHostBytes fits any name in the DNS, with a port.
	maxHeaderBytes, maxHostBytes = 16 << 10, 260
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
func Guard(web *http.Server, maxConnections int) *Door {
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
	// A stream of HTTP/2 outlives its handler, with its headers, so it could not be counted. Here a connection has one request at a time.
	web.Protocols, web.MaxHeaderBytes = new(http.Protocols), maxHeaderBytes
	web.Protocols.SetHTTP1(true)
	return d
}

// Close hangs up on every request in hand.
func (d *Door) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, v := range d.visits {
		if v.requests > 0 {
			d.expel(v)
		}
	}
}

// HangUp breaks the connection of a request, in a way that no reader can take for the end of an answer.
func HangUp(ctx context.Context) {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		v.hangUp()
	}
}

// Unfinished has a request's connection reset if it is closed, even by the death of this process, before finished is called.
// Over HTTP/1.0 nothing else tells part of an answer from the whole.
func Unfinished(ctx context.Context) (finished func()) {
	v, ok := ctx.Value(visitKey{}).(*visit)
	if !ok {
		return func() {}
	}
	v.resetOnClose(true)
	return func() { v.resetOnClose(false) }
}

// beneath returns the connection under TLS.
func (v *visit) beneath() net.Conn {
	if secure, ok := v.conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return v.conn
}

func (v *visit) resetOnClose(reset bool) {
	linger := -1
	if reset {
		linger = 0
	}
	if tcp, ok := v.beneath().(*net.TCPConn); ok {
		_ = tcp.SetLinger(linger) // fails only if it is closed already
	}
}

// hangUp goes beneath TLS, since a polite close could wait for a peer that does not read.
func (v *visit) hangUp() { v.beneath().Close() }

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
	v.hangUp()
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
	switch {
	case headerBytes(r) > maxHeaderBytes:
		WriteJSON(w, http.StatusRequestHeaderFieldsTooLarge, schema.Errorf(schema.TooLarge, "a request's address and headers may have %d KiB", maxHeaderBytes>>10))
		return
	case len(r.Host) > maxHostBytes:
		WriteJSON(w, http.StatusBadRequest, schema.Errorf(schema.Invalid, "the header Host is too long to name a host"))
		return
	case !d.begin(v):
		WriteJSON(w, http.StatusServiceUnavailable, schema.Errorf(schema.Unavailable, "this server has too many of your requests in hand; wait for some to finish"))
		return
	}
	defer d.end(v)
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // a broken connection fails the read too
	}
	next.ServeHTTP(patientWriter{w}, r)
}

// headerBytes counts exactly, where the server's own limit allows a buffer more.
func headerBytes(r *http.Request) int {
	n := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value) + len(": \r\n")
		}
	}
	return n
}

// WriteJSON answers a caller.
func WriteJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // fails only if the caller has gone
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

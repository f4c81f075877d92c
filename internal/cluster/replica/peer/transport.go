// Package peer carries traffic between servers over HTTP and mutual TLS:
// one-way streams of envelopes, calls, snapshots and clock probes. Each kind has
// connections of its own, so that none waits behind another, and each is given up if it makes no progress.
package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
)

const (
	// maxCallBytes bounds a call's request. A reply may be a whole shard, with its models.
	maxCallBytes, maxReplyBytes = 256 << 20, 1<<31 - 2
	dialTimeout                 = 5 * time.Second
	// maxCalls is how many one connection carries at once, and callConnections how many of those there are to one peer.
	maxCalls        = 1 << 14
	callConnections = 2
	// callWindow is how much of one call may be on its way, and of all.
	callWindow, callsWindow = 2 << 20, 4<<20 - 1
	// pingAfter is the silence after which a connection for calls is tested.
	pingAfter = 3 * time.Second
	// uploadStall is how long an upload may stand still.
	uploadStall = 20 * time.Second
)

// ErrUnreachable means that a call got no answer. It may still have been carried out.
var ErrUnreachable = errors.New("no answer from the server")

// RemoteError is the text of an error returned by the other side of a call.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Dialer opens a connection, as net.Dialer.DialContext does.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Handler answers one kind of call.
type Handler func(ctx context.Context, request io.Reader) ([]byte, error)

// Config is what a Transport needs.
type Config struct {
	Listener net.Listener
	// ServerTLS must admit only servers of this cluster.
	ServerTLS, ClientTLS *tls.Config
	Dial                 Dialer
	Log                  *slog.Logger

	// Receive takes each envelope, and is nil on a worker. While it blocks, that sender's lane waits.
	Receive func(*core.Envelope)
	// Disconnected is told when a sender's first lane breaks.
	Disconnected func(core.Sender)
	// Probed is called with the end of each probe, which is when Congested can change.
	Probed   func(error)
	Handlers map[string]Handler
	// WorkerOf, if set, names a caller that is a worker. ServerTLS may then admit those too, and they reach nothing but HandleWorker.
	WorkerOf     func(*x509.Certificate) string
	HandleWorker func(ctx context.Context, name string, request []byte) ([]byte, error)
}

// WorkerCall names the handler of calls between a server and a worker, either way.
const WorkerCall = "worker"

// Transport is one server's connections to the others.
type Transport struct {
	config Config
	server *http.Server
	// client gives each request a connection. calls shares a few, so that a crowd of them takes no more files.
	// fetches is like client, but keeps no connection for the next.
	client, calls, fetches *http.Transport

	arrivals arrivals
	waits    waits
	ctx      context.Context
	cancel   context.CancelFunc

	mu      sync.Mutex
	links   map[string]*link // by address
	warned  time.Time        // of a peer with another format
	running sync.WaitGroup   // added to only under mu and before ctx ends
}

// New returns a transport, which takes no connections until Serve.
func New(config Config) *Transport {
	t := &Transport{config: config, links: map[string]*link{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.client = &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return config.Dial(ctx, network, address)
		},
		TLSClientConfig:     speaking(config.ClientTLS),
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: 4,
		IdleConnTimeout:     10 * time.Minute,
		DisableCompression:  true,
	}
	multiplexing := &http.HTTP2Config{
		MaxConcurrentStreams: maxCalls, MaxReceiveBufferPerStream: callWindow, MaxReceiveBufferPerConnection: callsWindow, PingTimeout: probeTimeout,
	}
	t.calls, t.fetches = t.client.Clone(), t.client.Clone()
	t.fetches.DisableKeepAlives = true
	t.calls.TLSClientConfig, t.calls.ForceAttemptHTTP2, t.calls.MaxConnsPerHost = speaking(config.ClientTLS, "h2", "http/1.1"), true, callConnections
	t.calls.HTTP2 = new(*multiplexing)
	t.calls.HTTP2.SendPingTimeout = pingAfter
	mux := http.NewServeMux()
	if config.Receive != nil {
		mux.HandleFunc("POST /lane/{lane}", t.serveLane)
	}
	mux.HandleFunc("POST "+callPath+"clock", t.serveProbe)
	for name, handler := range config.Handlers {
		mux.HandleFunc("POST "+callPath+name, t.serveCall(handler))
	}
	mux.HandleFunc("/", t.refuseCall)
	t.server = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !t.enter() {
				panic(http.ErrAbortHandler)
			}
			defer t.running.Done()
			if name := t.workerOf(r); name != "" {
				t.serveWorker(w, r, name)
				return
			}
			mux.ServeHTTP(w, r)
		}),
		BaseContext:       func(net.Listener) context.Context { return t.ctx },
		ReadHeaderTimeout: dialTimeout,
		HTTP2:             multiplexing,
		ErrorLog:          slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	return t
}

func (t *Transport) workerOf(r *http.Request) string {
	if t.config.WorkerOf == nil {
		return ""
	}
	return t.config.WorkerOf(r.TLS.PeerCertificates[0])
}

func (t *Transport) serveWorker(w http.ResponseWriter, r *http.Request, name string) {
	switch r.URL.Path {
	case callPath + "clock":
		t.serveProbe(w, r)
	case callPath + WorkerCall:
		t.serveCall(func(ctx context.Context, body io.Reader) ([]byte, error) {
			request, err := ReadAll(body)
			if err != nil {
				return nil, err
			}
			return t.config.HandleWorker(ctx, name, request)
		})(w, r)
	default:
		http.Error(w, "a worker may not ask that", http.StatusForbidden)
	}
}

// speaking sets the protocols, whatever else the configuration is used for. None means HTTP/1.1.
func speaking(config *tls.Config, protocols ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = protocols
	if forClient := config.GetConfigForClient; forClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			own, err := forClient(hello)
			if own != nil {
				own = speaking(own, protocols...)
			}
			return own, err
		}
	}
	return config
}

// Serve takes connections until Close.
func (t *Transport) Serve() error {
	if err := t.server.Serve(tls.NewListener(t.config.Listener, speaking(t.config.ServerTLS, "h2", "http/1.1"))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// enter counts one more running handler, unless the transport is closed.
func (t *Transport) enter() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Add(1)
	return true
}

// Close breaks every connection and waits for the handlers to return.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.server.Close()
	t.running.Wait()
	t.client.CloseIdleConnections()
	t.calls.CloseIdleConnections()
}

func (t *Transport) serveCall(handler Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := handler(r.Context(), r.Body)
		if err != nil {
			w.WriteHeader(http.StatusConflict)
			reply = []byte(err.Error())
		}
		_, _ = w.Write(reply) // the caller sees the failure
	}
}

// Call sends a request to the named handler of another server, and returns its
// reply. It gives up when that server stops answering clock probes.
func (t *Transport) Call(ctx context.Context, address, handler string, request io.Reader) ([]byte, error) {
	return t.call(ctx, t.calls, address, handler, request)
}

// Fetch is Call for a large reply, which gets a connection of its own. On a shared one it would hold up other calls, and all would share callsWindow for each round trip.
func (t *Transport) Fetch(ctx context.Context, address, handler string, request io.Reader) ([]byte, error) {
	return t.call(ctx, t.fetches, address, handler, request)
}

func (t *Transport) call(ctx context.Context, client *http.Transport, address, handler string, request io.Reader) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.link(address).session(), cancel)()
	return t.post(ctx, client, address, callPath+handler, request)
}

// Upload is Call with a request that write produces as it is sent. It also gives up when that server stops reading it.
func (t *Transport) Upload(ctx context.Context, address, handler string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer reader.Close()
	writing.Go(func() { writer.CloseWithError(write(writer)) })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(uploadStall, cancel)
	defer stalled.Stop()
	_, err := t.call(ctx, t.client, address, handler, &countingReader{reader, func(int) { stalled.Reset(uploadStall) }})
	return err
}

func (t *Transport) post(ctx context.Context, client *http.Transport, address, path string, body io.Reader) ([]byte, error) {
	reply, _, err := t.exchange(ctx, client, address, path, body)
	return reply, err
}

func (t *Transport) exchange(ctx context.Context, client *http.Transport, address, path string, body io.Reader) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, body)
	if err != nil {
		return nil, nil, err
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, address, err)
	}
	defer response.Body.Close()
	reply, err := readUpTo(response.Body, maxReplyBytes)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, address, err)
	case response.StatusCode == http.StatusNotFound:
		t.warnOfFormat(address)
		return nil, nil, fmt.Errorf("%s: %w", address, errOtherFormat)
	case response.StatusCode != http.StatusOK:
		return nil, nil, RemoteError(bytes.TrimSpace(reply))
	}
	return reply, response.Header, nil
}

// ReadAll reads a request of at most maxCallBytes.
func ReadAll(r io.Reader) ([]byte, error) { return readUpTo(r, maxCallBytes) }

func readUpTo(r io.Reader, limit int) ([]byte, error) {
	b, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	if len(b) > limit {
		return nil, fmt.Errorf("a call between servers is limited to %d bytes", limit)
	}
	return b, err
}

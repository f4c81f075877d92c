// Package client calls a rebound cluster's operator API.
//
// When a server fails or has no majority, a Client repeats the request on the
// next one. Every change carries a request id, which the Client fills in if the
// caller has not, and each attempt says how long ago the first began. So a change
// takes effect once, and undoes none that was made meanwhile. A refusal comes back as a
// *schema.Error. After one with the code schema.Unavailable the change may still
// take effect, so repeat it with the same request id: see WithRequestID and FirstSent. To make
// a change only if a state that was read still holds, see Expecting.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/schema"
)

// DefaultPatience is Config.Patience if that is zero.
const DefaultPatience = 30 * time.Second

const (
	// Some requests are long work, which an early retry would only add to.
	planningAttempt = 2 * time.Minute
	slowAttempt     = 15 * time.Minute

	firstPause = 50 * time.Millisecond
	longPause  = time.Second
)

// Client is safe for concurrent use.
type Client struct {
	config  Config
	http    *http.Client
	current *atomic.Int32 // the server to try first
	// conditions go with each request that changes something.
	conditions schema.Conditions
	firstSent  time.Time
}

// New returns a Client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no server is named")
	}
	for _, server := range config.Servers {
		if address, err := url.Parse(server); err != nil || address.Scheme != "https" || address.Host == "" {
			return nil, fmt.Errorf("server %q is not a URL such as https://host:port", server)
		}
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, 10*time.Second)
	config.Patience = cmp.Or(config.Patience, DefaultPatience)
	transport := &http.Transport{
		TLSClientConfig:     &tls.Config{},
		TLSHandshakeTimeout: config.AttemptTimeout,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     time.Minute,
	}
	if len(config.Servers) > 1 {
		// The hosts of a lost data centre answer nothing, and several may come in a row. A frozen server's host accepts, and no more.
		transport.TLSHandshakeTimeout /= 2
		transport.DialContext = (&net.Dialer{Timeout: config.AttemptTimeout / 4}).DialContext
	}
	if config.CAPEM != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(config.CAPEM)) {
			return nil, errors.New("the certificate authority is not in PEM form")
		}
	}
	// No server redirects, and following a proxy that does would turn a change into a read that succeeds.
	web := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Client{config: config, http: web, current: new(atomic.Int32)}, nil
}

// Expecting returns a Client, with c's connections, whose change is refused with schema.Conflict
// unless what it changes still has a version that was read. Zero expects none.
func (c *Client) Expecting(version schema.Version) *Client {
	expecting := *c
	expecting.conditions.ExpectedVersion = version
	return &expecting
}

// WithRequestID returns a Client, with c's connections, for making or repeating the one change that has an id.
// An id in the request's own fields comes first.
func (c *Client) WithRequestID(id string) *Client {
	named := *c
	named.conditions.RequestID = id
	return &named
}

// FirstSent returns a Client, with c's connections, for repeating a change that was first sent at a time on this machine's clock.
// It is refused with schema.Conflict if what it changes has changed since.
func (c *Client) FirstSent(at time.Time) *Client {
	dated := *c
	dated.firstSent = at
	return &dated
}

// requestID returns the id for a change, given the one in its own fields.
func (c *Client) requestID(own string) string {
	return cmp.Or(own, c.conditions.RequestID, NewRequestID())
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Server returns the server that will be tried first: the one that answered last, unless it has failed since.
func (c *Client) Server() string { return c.config.Servers[c.current.Load()] }

// Prefer makes one of the configured servers the first to be tried.
func (c *Client) Prefer(server string) {
	if i := slices.Index(c.config.Servers, server); i >= 0 {
		c.current.Store(int32(i))
	}
}

// NewRequestID returns an id that no other request has.
func NewRequestID() string { return rand.Text() }

// final marks an error after which no other attempt may be made.
type final struct{ error }

func (c *Client) do(ctx context.Context, r request) error {
	if r.body != nil {
		var err error
		encoded, err := json.Marshal(r.body)
		if r.upload = [][]byte{encoded}; err != nil {
			return err
		}
		r.contentType = "application/json"
	}
	if r.method != http.MethodGet {
		conditions := parameters("request_id", c.requestID(""), "expected_version", c.conditions.ExpectedVersion)
		maps.Copy(conditions, r.query)
		r.query, r.firstSent = conditions, cmp.Or(c.firstSent, time.Now())
	}
	patience := c.config.Patience
	for pause := firstPause; ; pause = min(2*pause, longPause) {
		err := c.tryEach(ctx, r, &patience)
		if stop, ok := errors.AsType[final](err); ok {
			return stop.error
		}
		if err == nil {
			return nil
		}
		if patience -= pause; patience < 0 {
			return schema.Errorf(schema.Unavailable, "no server could answer:\n%v", err)
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// tryEach makes at most one attempt on each server, while there is patience left. Long work uses no more of that than other work may.
func (c *Client) tryEach(ctx context.Context, r request, patience *time.Duration) error {
	var failures []error
	strangers := 0
	first, oneRound := int(c.current.Load()), c.config.Patience < c.config.AttemptTimeout
	for i := 0; i < len(c.config.Servers) && (i == 0 || *patience > 0 || oneRound); i++ {
		index, began := (first+i)%len(c.config.Servers), time.Now()
		err := c.attempt(ctx, c.config.Servers[index], r)
		if _, stop := errors.AsType[final](err); err == nil || stop {
			c.current.Store(int32(index))
			return err
		}
		if ctx.Err() != nil {
			return final{ctx.Err()}
		}
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, errNotAServer) {
			strangers++
		}
		c.current.CompareAndSwap(int32(index), int32((index+1)%len(c.config.Servers)))
		*patience -= min(time.Since(began), c.config.AttemptTimeout)
		failures = append(failures, fmt.Errorf("  %s: %w", c.config.Servers[index], err))
	}
	switch err := errors.Join(failures...); {
	case strangers < len(c.config.Servers):
		return err
	case errors.Is(err, errNotAServer):
		return final{fmt.Errorf("no server was reached; does the profile go by a proxy that wants you to sign in?\n%w", err)}
	default:
		return final{fmt.Errorf("no server is trusted; is the profile from this cluster?\n%w", err)}
	}
}

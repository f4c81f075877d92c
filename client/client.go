// Package client calls a rebound cluster's operator API.
//
// When a server fails or has no majority, a Client repeats the request on the
// next one. Every change carries a request id, which the Client fills in if the
// caller has not, so it is safe to repeat. A refusal comes back as a
// *schema.Error. After one with the code schema.Unavailable the change may still
// take effect, so repeat it with the same request id: see WithRequestID. To make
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
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"northmere.example/rebound/schema"
)

// DefaultPatience is Config.Patience if that is zero.
const DefaultPatience = 30 * time.Second

const (
	// Some requests are long work, which an early retry would only add to.
	previewAttempt = time.Minute
	slowAttempt    = 15 * time.Minute

	firstPause  = 50 * time.Millisecond
	longPause   = time.Second
	maxErrorLen = 1 << 20
)

// Client is safe for concurrent use.
type Client struct {
	config  Config
	http    *http.Client
	current *atomic.Int32 // the server to try first
	// conditions go with each request that changes something.
	conditions schema.Conditions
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
	if config.CAPEM != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(config.CAPEM)) {
			return nil, errors.New("the certificate authority is not in PEM form")
		}
	}
	return &Client{config: config, http: &http.Client{Transport: transport}, current: new(atomic.Int32)}, nil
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

// requestID returns the id for a change, given the one in its own fields.
func (c *Client) requestID(own string) string {
	return cmp.Or(own, c.conditions.RequestID, NewRequestID())
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Server returns the server that answered last, and will be tried first.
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
		r.query = conditions
	}
	giveUp := time.Now().Add(c.config.Patience)
	for pause := firstPause; ; pause = min(2*pause, longPause) {
		err := c.tryEach(ctx, r)
		if stop, ok := errors.AsType[final](err); ok {
			return stop.error
		}
		if err == nil {
			return nil
		}
		if time.Now().Add(pause).After(giveUp) {
			return schema.Errorf(schema.Unavailable, "no server could answer:\n%v", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// tryEach makes at most one attempt on each server.
func (c *Client) tryEach(ctx context.Context, r request) error {
	var failures []error
	untrusted := 0
	first := int(c.current.Load())
	for i := range c.config.Servers {
		index := (first + i) % len(c.config.Servers)
		err := c.attempt(ctx, c.config.Servers[index], r)
		if _, stop := errors.AsType[final](err); err == nil || stop {
			c.current.Store(int32(index))
			return err
		}
		if ctx.Err() != nil {
			return final{ctx.Err()}
		}
		if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			untrusted++
		}
		failures = append(failures, fmt.Errorf("  %s: %w", c.config.Servers[index], err))
	}
	if untrusted == len(failures) {
		return final{fmt.Errorf("no server is trusted; is the profile from this cluster?\n%w", errors.Join(failures...))}
	}
	return errors.Join(failures...)
}

func (c *Client) attempt(ctx context.Context, server string, r request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := max(c.config.AttemptTimeout, r.timeout)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no answer in %v", timeout)) })
	defer timer.Stop()

	response, err := c.send(ctx, server, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode >= http.StatusMultipleChoices:
		return refusal(response)
	case r.partial != nil:
		timer.Stop()
		if err := r.partial(response.Body); err != nil {
			return final{err}
		}
	case r.result != nil:
		return json.NewDecoder(response.Body).Decode(r.result)
	}
	return nil
}

func (c *Client) send(ctx context.Context, server string, r request) (*http.Response, error) {
	target := strings.TrimSuffix(server, "/") + r.path
	if len(r.query) > 0 {
		target += "?" + r.query.Encode()
	}
	outgoing, err := http.NewRequestWithContext(ctx, r.method, target, nil)
	if err != nil {
		return nil, final{err}
	}
	r.attach(outgoing)
	outgoing.Header.Set("Authorization", "Bearer "+c.config.Token)
	outgoing.Header.Set("Prefer", "return=representation")
	if r.contentType != "" {
		outgoing.Header.Set("Content-Type", r.contentType)
	}
	response, err := c.http.Do(outgoing)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, failure.Err
	}
	return response, err
}

// refusal turns an unsuccessful answer into an error, which is final unless another server may do better.
func refusal(response *http.Response) error {
	refused := &schema.Error{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorLen)).Decode(refused); err != nil || refused.Code == "" {
		refused = schema.Errorf(schema.Internal, "the server answered %s", response.Status)
	}
	if response.StatusCode >= http.StatusBadGateway {
		return refused
	}
	return final{refused}
}

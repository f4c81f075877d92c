package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/schema"
)

const maxErrorLen = 1 << 20

// errNotAServer is the cause of an answer that no server gives, such as a proxy's sign-in page.
var errNotAServer = errors.New("that is not a server's answer")

// attempt sends a request to one server. Its error is final unless another server may do better.
func (c *Client) attempt(ctx context.Context, server string, r request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	server = strings.TrimSuffix(server, "/")
	stop := c.watch(ctx, cancel, server, r.timeout)
	defer stop()

	response, err := c.send(ctx, server, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch kind, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); {
	case response.StatusCode >= http.StatusBadRequest:
		return refusal(response)
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("redirected to %.200q: %w", response.Header.Get("Location"), errNotAServer)
	case kind == "text/html":
		return fmt.Errorf("answered with a web page: %w", errNotAServer)
	case r.partial != nil:
		stop()
		watched := watchedBody{ctx, response.Body, func() func() { return c.watch(ctx, cancel, server, slowAttempt) }}
		if err := r.partial(watched); err != nil {
			return final{err}
		}
	case r.result != nil:
		return json.NewDecoder(response.Body).Decode(r.result)
	case response.StatusCode != http.StatusNoContent:
		return json.NewDecoder(response.Body).Decode(&struct{}{})
	}
	return nil
}

// watch gives up on a server unless stop is called within the usual time. Work that may take
// longer gets up to its limit, but only while the server shows that it has not stalled.
func (c *Client) watch(ctx context.Context, giveUp context.CancelCauseFunc, server string, limit time.Duration) (stop func()) {
	usual := c.config.AttemptTimeout
	limit = max(limit, usual)
	ctx, cancel := context.WithCancel(ctx)
	deadline := time.AfterFunc(limit, func() { giveUp(fmt.Errorf("no answer in %v", limit)) })
	probing := time.AfterFunc(usual/2, func() {
		for limit > usual && ctx.Err() == nil {
			if !c.alive(ctx, server, usual/2) && ctx.Err() == nil {
				giveUp(errors.New("the server has stopped answering"))
			}
			clock.Sleep(ctx, usual/2)
		}
	})
	return func() {
		deadline.Stop()
		probing.Stop()
		cancel()
	}
}

func (c *Client) alive(ctx context.Context, server string, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	response, err := c.send(ctx, server, get("/healthz", nil))
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED) // one that is stopping takes no new connection, and finishes or breaks the old
	}
	defer response.Body.Close()
	return response.StatusCode != http.StatusGatewayTimeout
}

// watchedBody watches the server during each read, so that a slow reader is not held against it.
type watchedBody struct {
	ctx   context.Context
	body  io.Reader
	watch func() (stop func())
}

func (w watchedBody) Read(p []byte) (int, error) {
	defer w.watch()()
	n, err := w.body.Read(p)
	if err != nil && w.ctx.Err() != nil {
		// Hanging up can make a server end its answer in good form, though not all of it was sent.
		err = context.Cause(w.ctx)
	}
	return n, err
}

func (c *Client) send(ctx context.Context, server string, r request) (*http.Response, error) {
	target := server + r.path
	if len(r.query) > 0 {
		target += "?" + r.query.Encode()
	}
	header := http.Header{"Authorization": {"Bearer " + c.config.Token}, "Prefer": {"return=representation"}}
	if r.contentType != "" {
		header.Set("Content-Type", r.contentType)
	}
	if !r.firstSent.IsZero() {
		// Connecting can take seconds, and that counts too.
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
			header.Set(schema.AgeHeader, strconv.FormatInt(max(0, time.Since(r.firstSent).Milliseconds()), 10))
		}})
	}
	outgoing, err := http.NewRequestWithContext(ctx, r.method, target, nil)
	if err != nil {
		return nil, final{err}
	}
	outgoing.Header = header
	r.attach(outgoing)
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

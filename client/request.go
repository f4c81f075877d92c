package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// request is one call of the API.
type request struct {
	method, path string
	query        url.Values
	body         any      // sent as JSON, unless upload is set
	upload       [][]byte // sent end to end, as contentType
	contentType  string
	timeout      time.Duration // for the answer to begin, if longer than the configured one
	firstSent    time.Time     // zero unless it changes something
	// partial takes the body of a successful answer that cannot be taken twice.
	// If it is nil, the answer is decoded into result, unless that is nil too.
	partial func(io.Reader) error
	result  any
}

// attach gives an HTTP request the upload, if there is one.
func (r *request) attach(outgoing *http.Request) {
	if r.upload == nil {
		return
	}
	for _, piece := range r.upload {
		outgoing.ContentLength += int64(len(piece))
	}
	outgoing.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(new(net.Buffers(slices.Clone(r.upload)))), nil }
	outgoing.Body, _ = outgoing.GetBody() // it cannot fail
}

// fetch makes a request whose answer is one JSON value.
func fetch[T any](ctx context.Context, c *Client, r request) (T, error) {
	var result T
	r.result = &result
	err := c.do(ctx, r)
	return result, err
}

// each makes a request whose answer is JSON Lines.
func each[T any](ctx context.Context, c *Client, r request, yield func(T) error) error {
	r.partial = func(body io.Reader) error {
		for lines := json.NewDecoder(body); ; {
			var value T
			if err := lines.Decode(&value); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return cutShort(err)
			}
			if err := yield(value); err != nil {
				return err
			}
		}
	}
	return c.do(ctx, r)
}

// copyTo makes a request whose answer goes to w as it is.
func (c *Client) copyTo(ctx context.Context, r request, w io.Writer) error {
	r.partial = func(body io.Reader) error {
		if _, err := io.Copy(w, body); err != nil {
			return cutShort(err)
		}
		return nil
	}
	return c.do(ctx, r)
}

func cutShort(err error) error {
	return schema.Errorf(schema.Unavailable, "the answer was cut short (%v); discard it and ask again", err)
}

func get(path string, query url.Values) request {
	return request{method: http.MethodGet, path: path, query: query}
}

func post(path string, body any) request {
	return request{method: http.MethodPost, path: path, body: body}
}

func put(path string, body any) request {
	return request{method: http.MethodPut, path: path, body: body}
}

func remove(path string) request { return request{method: http.MethodDelete, path: path} }

func (r request) within(timeout time.Duration) request {
	r.timeout = timeout
	return r
}

// pathOf joins escaped segments under the API's root.
func pathOf(segments ...any) string {
	path := "/v1"
	for _, segment := range segments {
		path += "/" + url.PathEscape(fmt.Sprint(segment))
	}
	return path
}

// parameters builds a query from names and values in turn, leaving out zero values.
func parameters(pairs ...any) url.Values {
	query := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		name := pair[0].(string)
		switch value := pair[1].(type) {
		case []string:
			query[name] = value
		case time.Time:
			if !value.IsZero() {
				query.Set(name, value.Format(time.RFC3339))
			}
		default:
			if !reflect.ValueOf(value).IsZero() {
				query.Set(name, fmt.Sprint(value))
			}
		}
	}
	return query
}

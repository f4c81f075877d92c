package client

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

// endsOnHangUp is a stalled server that answers a hang-up by ending its answer in good form.
type endsOnHangUp struct{ ctx context.Context }

func (endsOnHangUp) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/healthz" {
		return nil, context.DeadlineExceeded
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(endsOnHangUp{r.Context()})}, nil
}

func (s endsOnHangUp) Read([]byte) (int, error) {
	<-s.ctx.Done()
	return 0, io.EOF
}

func TestAnAnswerThatEndsAfterAHangUpIsCutShort(t *testing.T) {
	c, err := New(Config{Servers: []string{"https://server.invalid"}, Token: "t", AttemptTimeout: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	c.http.Transport = endsOnHangUp{}
	if err := c.ExportHomes(t.Context(), JSONLines, io.Discard); schema.CodeOf(err) != schema.Unavailable {
		t.Errorf("the export got %v", err)
	}
}

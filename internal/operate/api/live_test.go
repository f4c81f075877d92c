package api_test

import (
	"context"
	"io"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/schema"
)

// oneSample is a backend whose live feed ends after its first sample.
type oneSample struct{ backend }

func (*oneSample) NextLive(_ context.Context, after time.Time) (*schema.LiveSample, error) {
	if !after.IsZero() {
		return nil, io.EOF
	}
	return &schema.LiveSample{At: time.Unix(5, 0)}, nil
}

func TestTheLiveStreamTellsAProxyNotToHoldIt(t *testing.T) {
	w := httptest.NewRecorder()
	serve(t.Context(), api.New(&oneSample{}, slog.New(slog.DiscardHandler)), w, "GET /v1/live/stream", schema.RoleViewer, "")
	if got := w.Result().Header; !w.Flushed || got.Get("X-Accel-Buffering") != "no" {
		t.Errorf("flushed: %t, with the headers %v", w.Flushed, got)
	}
}

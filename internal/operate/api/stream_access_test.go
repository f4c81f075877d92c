package api_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/schema"
)

// leaver is a backend whose caller loses access in the middle of a backup.
type leaver struct {
	*backend
	removed atomic.Bool
}

func (l *leaver) CheckCaller(context.Context) error {
	if l.removed.Load() {
		return schema.Errorf(schema.Unauthenticated, "unknown token")
	}
	return nil
}

func (l *leaver) Backup(_ context.Context, _ string, _ bool, to io.Writer) error {
	if _, err := to.Write(make([]byte, 1<<20)); err != nil {
		return err
	}
	l.removed.Store(true)
	_, err := to.Write(make([]byte, 1<<20))
	return err
}

func TestAStreamBreaksOffWhenItsReaderLosesAccess(t *testing.T) {
	server := httptest.NewServer(api.New(&leaver{backend: &backend{}}, slog.New(slog.DiscardHandler)))
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/cluster/backup", nil)
	request.Header.Set("Authorization", "Bearer admin")
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if n, err := io.Copy(io.Discard, response.Body); err == nil || n == 0 || n > 1<<20 {
		t.Errorf("it read %d bytes, and then %v", n, err)
	}
}

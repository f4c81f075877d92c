package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// serve has a handler answer with no network, so that a test can run on a fake clock.
func serve(ctx context.Context, handler http.Handler, w http.ResponseWriter, route string, token schema.Role, body string) {
	method, target, _ := strings.Cut(route, " ")
	request := httptest.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+string(token))
	handler.ServeHTTP(w, request)
}

// stalledReader takes no byte of an answer until it is let go.
type stalledReader struct {
	*httptest.ResponseRecorder
	stalled *atomic.Int32
	letGo   chan struct{}
}

func (w stalledReader) Write(p []byte) (int, error) {
	if w.Code == http.StatusOK {
		w.stalled.Add(1)
		<-w.letGo
		w.stalled.Add(-1)
	}
	return len(p), nil
}

func TestEveryReadWaitsForATurnAndACancelForNone(t *testing.T) {
	short.Skip(t)
	const flood = 300
	_, text := newRig(t).send("GET /openapi.json", "", "")
	bodies := map[string]string{"POST /v1/events/{event}/changes": `{"request_id":"r","by_min":5,"dry_run":true}`, "POST /v1/credentials": "{}"}
	for _, route := range append(everyRoute(t, text), route{method: http.MethodGet, path: openadr.Root + "/events"}) {
		body := bodies[route.String()]
		if route.method != http.MethodGet && body == "" || route.path == "/v1/me" { // which has no work to do
			continue
		}
		synctest.Test(t, func(t *testing.T) {
			b := &slowReads{backend: &backend{}, letGo: make(chan struct{})}
			handler := api.New(b, slog.New(slog.DiscardHandler))
			var reads sync.WaitGroup
			refused := make(chan struct{}, flood)
			for range flood {
				reads.Go(func() {
					w := httptest.NewRecorder()
					if serve(t.Context(), handler, w, route.with(""), schema.RoleAdmin, body); strings.Contains(w.Body.String(), "too many reads") {
						refused <- struct{}{}
					}
				})
			}
			synctest.Wait()
			if working := b.working.Load(); working == 0 || working > 128 {
				t.Errorf("%v: %d of %d are at work at once", route, working, flood)
			} else {
				<-refused
			}
			w := httptest.NewRecorder()
			if serve(t.Context(), handler, w, "POST /v1/events/1/changes", schema.RoleAdmin, `{"request_id":"r","cancel":true}`); w.Code != http.StatusOK {
				t.Errorf("beside %v, a cancel got %d %s", route, w.Code, w.Body)
			}
			close(b.letGo)
			reads.Wait()
		})
	}
}

func TestExportsThatAreNotReadAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &backend{record: make([]schema.Entry, 5000)}
		handler := api.New(b, slog.New(slog.DiscardHandler))
		var exports sync.WaitGroup
		stalled, letGo := new(atomic.Int32), make(chan struct{})
		for range 60 {
			exports.Go(func() {
				serve(t.Context(), handler, stalledReader{httptest.NewRecorder(), stalled, letGo}, "GET /v1/record", schema.RoleViewer, "")
			})
			synctest.Wait()
		}
		w := httptest.NewRecorder()
		serve(t.Context(), handler, w, "GET /v1/record", schema.RoleOperator, "")
		if rows := strings.Count(w.Body.String(), "\n"); stalled.Load() != 24 || rows != len(b.record) {
			t.Errorf("%d exports wait for a viewer, and another caller's has %d rows", stalled.Load(), rows)
		}
		close(letGo)
		exports.Wait()
	})
}

func TestACallerWithNoTokenGetsNoCompressor(t *testing.T) {
	r := newRig(t)
	w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, openadr.Root+"/auth/server", nil)
	request.Host = strings.Repeat("h", 5000)
	request.Header.Set("Accept-Encoding", "gzip")
	if r.server.Config.Handler.ServeHTTP(w, request); w.Code != http.StatusOK || w.Header().Get("Content-Encoding") != "" {
		t.Errorf("answered %d, with the headers %v", w.Code, w.Header())
	}
}

func TestAnExportThatFailsOverHTTP10EndsInAnError(t *testing.T) {
	for _, fails := range []bool{false, true} {
		server := httptest.NewUnstartedServer(api.New(&backend{settlement: func(yield func(schema.Settlement) error) error {
			for range 5000 {
				_ = yield(schema.Settlement{Home: "h"})
			}
			if fails {
				return schema.Errorf(schema.Unavailable, "a shard has no owner")
			}
			return nil
		}}, slog.New(slog.DiscardHandler)))
		callers.Guard(server.Config, 8)
		server.StartTLS()
		defer server.Close()
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "GET /v1/events/1/settlement HTTP/1.0\r\nAuthorization: Bearer viewer\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		if (err != nil) != fails {
			t.Errorf("the export fails: %t, and its reader got %v", fails, err)
		}
	}
}

func TestOneCallersTicketsVoidNoOthers(t *testing.T) {
	handler := api.New(&backend{}, slog.New(slog.DiscardHandler))
	issue := func(to schema.Role) (ticket schema.Ticket) {
		w := httptest.NewRecorder()
		serve(t.Context(), handler, w, "POST /v1/tickets", to, "")
		_ = json.Unmarshal(w.Body.Bytes(), &ticket)
		return ticket
	}
	request, w := httptest.NewRequest(http.MethodPost, "/sign-in", nil), httptest.NewRecorder()
	request.Header.Set("Ticket", issue(schema.RoleOperator).Ticket)
	for range 1001 {
		issue(schema.RoleViewer)
	}
	if handler.ServeHTTP(w, request); w.Code != http.StatusOK {
		t.Errorf("the operator's link got %d", w.Code)
	}
}

// slowReads is a backend on which every read lasts until it is let go.
type slowReads struct {
	*backend
	working atomic.Int32
	letGo   chan struct{}
}

func (b *slowReads) work() error {
	b.working.Add(1)
	<-b.letGo
	return schema.Errorf(schema.NotFound, "nothing")
}

func (b *slowReads) Change(_ context.Context, _ string, _ protocol.EventID, change schema.ChangeRequest) (none schema.ChangeResult, _ error) {
	if change.DryRun {
		return none, b.work()
	}
	return none, nil
}

func (b *slowReads) ExportCredentials(context.Context, string, string, schema.CredentialsRequest, func(schema.Credential) error) error {
	return b.work()
}

func (b *slowReads) Alarms(context.Context) (none []schema.Alarm, _ error)  { return none, b.work() }
func (b *slowReads) Cluster(context.Context) (none schema.Cluster, _ error) { return none, b.work() }
func (b *slowReads) SafeToStop(context.Context, string) (none schema.SafeToStop, _ error) {
	return none, b.work()
}
func (b *slowReads) NextLive(context.Context, time.Time) (*schema.LiveSample, error) {
	return nil, b.work()
}
func (b *slowReads) Events(context.Context) (none []schema.Event, _ error) { return none, b.work() }
func (b *slowReads) Protections(context.Context) (none []schema.Protection, _ error) {
	return none, b.work()
}
func (b *slowReads) Protection(context.Context, int) (none schema.Protection, _ error) {
	return none, b.work()
}
func (b *slowReads) ProtectionResult(context.Context, int, schema.ProtectionResultQuery) (none schema.ProtectionResult, _ error) {
	return none, b.work()
}
func (b *slowReads) Wear(context.Context, schema.WearQuery) (none schema.WearReport, _ error) {
	return none, b.work()
}
func (b *slowReads) EventStatus(context.Context, protocol.EventID) (none schema.EventStatus, _ error) {
	return none, b.work()
}
func (b *slowReads) EventLimits(context.Context, protocol.EventID) (none []schema.Limit, _ error) {
	return none, b.work()
}
func (b *slowReads) Reduction(context.Context, protocol.EventID, schema.ReductionQuery) (none schema.Reduction, _ error) {
	return none, b.work()
}
func (b *slowReads) Settlement(context.Context, protocol.EventID, func(schema.Settlement) error) error {
	return b.work()
}
func (b *slowReads) Evidence(ctx context.Context, id protocol.EventID, _ func(schema.Evidence) error) error {
	return b.Settlement(ctx, id, nil)
}
func (b *slowReads) SettlementTotal(context.Context, protocol.EventID) (none schema.SettlementTotal, _ error) {
	return none, b.work()
}

func (b *slowReads) Ratings(context.Context) (none schema.Ratings, _ error) {
	return none, b.work()
}

func (b *slowReads) MeterCheck(context.Context, protocol.EventID) (none schema.MeterCheck, _ error) {
	return none, b.work()
}
func (b *slowReads) Fleet(context.Context) (none schema.Fleet, _ error)          { return none, b.work() }
func (b *slowReads) Homes(context.Context, func(schema.HomeRow) error) error     { return b.work() }
func (b *slowReads) Devices(context.Context, func(schema.DeviceRow) error) error { return b.work() }
func (b *slowReads) PastOverrides(context.Context) (none schema.PastOverrides, _ error) {
	return none, b.work()
}
func (b *slowReads) Search(context.Context, string) (none schema.Matches, _ error) {
	return none, b.work()
}

func (b *slowReads) Heating(context.Context, string, func(schema.Heating) error) error {
	return b.work()
}
func (b *slowReads) Home(context.Context, string) (none schema.Home, _ error) { return none, b.work() }
func (b *slowReads) Operators(context.Context) (none []schema.Operator, _ error) {
	return none, b.work()
}
func (b *slowReads) Outstanding(context.Context, schema.OutstandingQuery) (none schema.Outstanding, _ error) {
	return none, b.work()
}
func (b *slowReads) Quality(context.Context, schema.QualityQuery) (none schema.Quality, _ error) {
	return none, b.work()
}
func (b *slowReads) Record(context.Context, schema.RecordQuery, func(schema.Entry) error) error {
	return b.work()
}
func (b *slowReads) RecordInOrder(context.Context, schema.RecordQuery, func(schema.Entry) error) error {
	return b.work()
}
func (b *slowReads) Settings(context.Context) (none schema.Settings, _ error) { return none, b.work() }
func (b *slowReads) Status(context.Context) (none schema.Status, _ error)     { return none, b.work() }
func (b *slowReads) Transformers(context.Context, schema.TransformerQuery) (none []schema.Transformer, _ error) {
	return none, b.work()
}
func (b *slowReads) Ledger(context.Context, string, schema.Span) (none schema.Ledger, _ error) {
	return none, b.work()
}
func (b *slowReads) Shelf(context.Context) (none control.Shelf, _ error) {
	return none, b.work()
}

func (b *slowReads) SafeToStopSite(ctx context.Context, name string) (schema.SafeToStop, error) {
	return b.SafeToStop(ctx, name)
}

package main

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/schema"
)

// probeInterface sends requests that the documentation says are refused.
// Any that made an event would also show as one that nobody called.
func (r *run) probeInterface(ctx context.Context) {
	viewer, err := r.admin.PutOperator(ctx, schema.Operator{Name: r.prefix + "viewer", Role: schema.RoleViewer})
	if err != nil {
		r.incident(audit.Interface, "cannot add a viewer: %v", err)
		return
	}
	start := r.clock.now().Add(time.Hour).Truncate(time.Minute).Format(time.RFC3339)
	call := `{"request_id":"` + r.prefix + `probe","scope":["` + r.prefix + busyRegion + `"],"start":"` + start + `","duration_min":60,"ask_kw_per_home":1`
	probes := []struct {
		what, token, route, body string
		status                   int
	}{
		{"readiness with no token", "", "GET /readyz", "", http.StatusOK},
		{"a read with no token", "", "GET /v1/events", "", http.StatusUnauthorized},
		{"a call with an unknown token", "unknown", "POST /v1/events", call + "}", http.StatusUnauthorized},
		{"a viewer's read", viewer.Token, "GET /v1/events", "", http.StatusOK},
		{"a viewer's call", viewer.Token, "POST /v1/events", call + "}", http.StatusForbidden},
		{"a viewer's export of passwords", viewer.Token, "POST /v1/credentials", "{}", http.StatusForbidden},
		{"an unknown property", r.config.Token, "POST /v1/events", call + `,"dryrun":true}`, http.StatusBadRequest},
		{"an unknown parameter", r.config.Token, "POST /v1/events?dryrun=true", call + "}", http.StatusBadRequest},
		{"an unknown event", r.config.Token, "GET /v1/events/999999", "", http.StatusNotFound},
		{"a call of over 1 MiB", r.config.Token, "POST /v1/events", call + strings.Repeat(" ", 1<<20) + "}", http.StatusRequestEntityTooLarge},
	}
	web := r.web()
	defer web.CloseIdleConnections()
	for _, probe := range probes {
		method, path, _ := strings.Cut(probe.route, " ")
		status, err := statusOf(ctx, web, method, r.config.Servers[0]+path, probe.token, probe.body)
		if status != probe.status {
			r.incident(audit.Interface, "%s got status %d, not %d (%v)", probe.what, status, probe.status, err)
		}
	}
	if err := r.logInWrongly(ctx); !errors.Is(err, link.ErrRefused) {
		r.incident(audit.Interface, "a device with a wrong password was not refused: %v", err)
	}
}

func statusOf(ctx context.Context, web *http.Client, method, url, token, body string) (int, error) {
	response, err := sendJSON(ctx, web, method, url, token, body)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func (r *run) web() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: r.trust(), ForceAttemptHTTP2: true}, Timeout: 30 * time.Second}
}

func sendJSON(ctx context.Context, web *http.Client, method, url, token, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return web.Do(request)
}

// logInWrongly returns how a login with a wrong password ended.
func (r *run) logInWrongly(ctx context.Context) error {
	dialer, err := link.NewDialer(link.Config{Gateways: strings.Split(r.gateways, ","), TLS: r.trust()})
	if err != nil {
		return err
	}
	defer dialer.Close()
	waiting, answer := context.WithCancelCause(ctx)
	defer answer(nil)
	dialer.Open(r.history.Transformers[0].Homes[0].Devices[0].ID, "wrong", link.Handler{
		Up:   func() { answer(errors.New("it was let in")) },
		Down: answer,
	})
	<-waiting.Done()
	return context.Cause(waiting)
}

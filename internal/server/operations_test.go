package server_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestServersAreAddedDrainedRemovedAndRebuilt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()[1])
	event := u.call(u.admin, smallCall("first"))
	first, third := u.Servers()[0], u.Servers()[2]

	added := must(u.Add(u.ctx, "added", identity.Server))(t)
	u.awaitHealthy(4)
	u.check(u.admin.DrainMember(u.ctx, first.Name, true))
	u.member(func(m schema.Member) bool { return m.Name == first.Name && m.Draining && m.Shards == 0 })
	u.admin = u.via(u.Servers()[1])
	u.check(u.admin.RemoveMember(u.ctx, first.Name))
	u.awaitExit(first, statusRemoved)

	u.destroy(third)
	u.eventually("stopping a second server is unsafe", func() bool { return !must(u.admin.SafeToStop(u.ctx, added.Name))(t).Safe })
	u.check(third.Start())
	u.check(third.WaitReady(u.ctx))
	u.awaitHealthy(3)
	if verdict := must(u.admin.SafeToStop(u.ctx, added.Name))(t); !verdict.Safe {
		t.Errorf("with all servers up: %+v", verdict)
	}
	// The record has reached both servers that started with nothing.
	for _, p := range []*local.Process{added, third} {
		if u.admin = u.via(p); len(u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan]) == 0 {
			t.Errorf("%s has no plans in its record", p.Name)
		}
	}
}

func TestARollingRestartWithFreshCertificatesLosesNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	certificate := func() string { return string(must(os.ReadFile(u.Servers()[2].Dir + "/" + identity.NodeFile))(t)) }
	before := certificate()
	if u.check(u.admin.RotateCertificates(u.ctx)); certificate() == before {
		t.Error("the certificate is the same")
	}
	for _, p := range u.Servers() {
		u.awaitHealthy(3)
		p.Stop()
		if log := string(must(os.ReadFile(p.LogPath()))(t)); !strings.Contains(log, "handing over") || strings.Contains(log, "without having handed") {
			t.Errorf("%s did not hand over", p.Name)
		}
		u.check(p.Start())
		u.check(p.WaitReady(u.ctx))
	}
	u.awaitArmed(event.ID)
}

func TestMetricsAndProfilesNeedARole(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	viewer := must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "prometheus", Role: schema.RoleViewer}))(t).Token
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t)}}
	get := func(path, token string, want int) string {
		request := must(http.NewRequestWithContext(u.ctx, http.MethodGet, u.Servers()[0].URL()+path, nil))(t)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := web.Do(request)
		u.check(err)
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s answered %s, want %d", path, response.Status, want)
		}
		return string(must(io.ReadAll(response.Body))(t))
	}
	get("/metrics", "", http.StatusUnauthorized)
	get("/debug/pprof/heap", viewer, http.StatusForbidden)
	get("/debug/pprof/heap", u.Profile.Token, http.StatusOK)
	get(server.CommitsPath, viewer, http.StatusForbidden)
	get(server.CommitsPath+"?since=noon", u.Profile.Token, http.StatusBadRequest)
	get(server.CommitsPath+"?since=1", u.Profile.Token, http.StatusOK)
	must(u.admin.AddMember(u.ctx, schema.NewMember{Name: "g1", Address: "127.0.0.1", Gateway: true}))(t)
	must(u.admin.AddMember(u.ctx, schema.NewMember{Name: "w1", Address: "127.0.0.1", Worker: true}))(t)
	metrics := strings.ReplaceAll(get("/metrics", viewer, http.StatusOK), `{gateway="g1"}`, "")
	for _, name := range regexp.MustCompile(`rebound_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/alerts.yml"))(t)), -1) {
		// Drops have no series until there is one, nor has the utility's own certificate. A bridge serves its own.
		served := strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+"{")
		if !served && name != "rebound_bridge_account_sound" && name != "rebound_dropped_total" && name != "rebound_api_certificate_expiry_timestamp_seconds" {
			t.Errorf("an alert rule uses %s, which is not served", name)
		}
	}
	u.check(u.admin.RemoveOperator(u.ctx, "prometheus"))
	get("/metrics", viewer, http.StatusUnauthorized)
}

func TestAServerThatCannotCheckATokenDoesNotCallItBad(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 3})
	u.Servers()[1].Kill()
	u.Servers()[2].Kill()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t)}}
	request := must(http.NewRequestWithContext(u.ctx, http.MethodGet, u.Servers()[0].URL()+"/metrics", nil))(t)
	request.Header.Set("Authorization", "Bearer one-that-the-others-may-have-issued")
	response, err := web.Do(request)
	u.check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("answered %s", response.Status)
	}
	u.eventually("profiles are refused, since the admin may have been removed", func() bool {
		return u.exchange(http.MethodGet, u.Servers()[0].URL()+"/debug/pprof/heap", "Authorization", "Bearer "+u.Profile.Token, nil) == http.StatusServiceUnavailable
	})
}

func TestAServerWhoseDiskHasHungSendsCallersToAnother(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.awaitHealthy(3)
	hung := u.Servers()[0]
	u.check(u.via(hung).InjectFault(u.ctx, schema.Fault{FsyncMs: new(600_000.0)}))
	must(u.via(u.Servers()[1]).PutOperator(u.ctx, schema.Operator{Name: "ann", Role: schema.RoleViewer}))(t)
	u.eventually("it knows", func() bool { return must(u.via(hung).Cluster(u.ctx))(t).Health.State == schema.Down })
	if _, err := u.once(hung, u.Profile.Token).Settings(u.ctx); err == nil || !strings.Contains(err.Error(), "has stopped answering") {
		t.Errorf("it answered a read with %v", err)
	}
	if shown := u.run(0, "cluster", "show", "--profile", u.ProfilePath()); !strings.Contains(shown, "degraded") || !strings.Contains(shown, "disk hung") {
		t.Errorf("the cluster is shown as:\n%s", shown)
	}
	hung.Kill()
}

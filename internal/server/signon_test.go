package server_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/oauth2"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// provider takes a person's name as their code. Each of its refresh tokens works once, except that of "steady".
type provider struct {
	sync.Mutex
	groups, refresh map[string]string
	down            bool
	asked           func(*http.Request)
	// failure, unless zero, is the status of every request for tokens, and excuse its error code.
	failure int
	excuse  string
	// outage, unless zero, is the status of every request.
	outage int
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.Lock()
	defer p.Unlock()
	key, encode := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), base64.RawURLEncoding.EncodeToString
	spent := r.PostFormValue("refresh_token")
	name := r.PostFormValue("code") + strings.TrimRight(spent, "+")
	w.Header().Set("Content-Type", "application/json")
	switch {
	case p.down:
		w.WriteHeader(http.StatusServiceUnavailable)
	case p.outage != 0:
		w.WriteHeader(p.outage)
	case r.URL.Path == "/keys":
		fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": %q}]}`, encode(key[ed25519.SeedSize:]))
	case r.URL.Path != "/token":
		fmt.Fprintf(w, `{"issuer": "https://%s", "token_endpoint": "https://%[1]s/token", "jwks_uri": "https://%[1]s/keys", "id_token_signing_alg_values_supported": ["EdDSA"]}`, r.Host)
	case p.failure != 0:
		w.WriteHeader(p.failure)
		fmt.Fprintf(w, `{"error": %q}`, p.excuse)
	case p.groups[name] == "" || spent != p.refresh[name]:
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, `{"error": "invalid_grant"}`)
	default:
		if name != "blind" && (name != "steady" || spent == "") {
			p.refresh[name] = name + strings.TrimPrefix(spent, name) + "+"
		}
		if p.asked != nil {
			p.asked(r)
		}
		if name == "unanswered" && spent != "" {
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		claim := "groups"
		if name == "unlisted" && spent != "" || p.groups[name] == "none" {
			claim = "other"
		}
		text := encode([]byte(`{"alg": "EdDSA"}`)) + "." + encode(fmt.Appendf(nil, `{"iss": "https://%s", "aud": "rebound", "exp": %d, "nonce": %q, %q: [%q], "sub": %q, "email": %[6]q}`,
			r.Host, time.Now().Add(time.Hour).Unix(), oauth2.S256ChallengeFromVerifier("v"), claim, p.groups[name], name))
		fmt.Fprintf(w, `{"access_token": "a", "refresh_token": %q, "id_token": "%s.%s"}`, p.refresh[name], text, encode(ed25519.Sign(key, []byte(text))))
	}
}

// runHere runs the first server in this process, until it is stopped.
func runHere(u *utility) (*backend.Backend, func()) {
	opened, ended := make(chan *backend.Backend, 1), make(chan error)
	ctx, stop := context.WithCancel(u.ctx)
	go func() {
		ended <- server.RunWith(ctx, u.Servers()[0].Dir, slog.New(slog.DiscardHandler), func(b *backend.Backend) { opened <- b })
	}()
	return <-opened, sync.OnceFunc(func() { stop(); u.check(<-ended) })
}

// signOnBy serves a provider, and has the cluster use it.
func signOnBy(u *utility, p *provider, sessionHours int) *httptest.Server {
	web := httptest.NewTLSServer(p)
	u.check(u.admin.SetSignOn(u.ctx, schema.SignOn{
		Issuer: web.URL, ClientID: "rebound", SessionHours: sessionHours, CAPEM: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw})),
		Roles: []schema.GroupRole{{Group: "admins", Role: schema.RoleAdmin}, {Group: "staff", Role: schema.RoleViewer}},
	}))
	return web
}

func TestASessionEndsWhenTheProviderRemovesOrDemotesItsPerson(t *testing.T) {
	u := start(t, local.Options{Servers: 1, Shards: 1})
	ctx, p := u.ctx, &provider{groups: map[string]string{"stays": "admins", "leaves": "admins", "demoted": "admins", "blind": "admins", "unanswered": "admins", "unlisted": "admins", "ungrouped": "admins"}, refresh: map[string]string{}}
	u.Servers()[0].Kill()
	b, stop := runHere(u)
	defer func() { stop() }()
	defer signOnBy(u, p, 0).Close()
	tokens := map[string]string{}
	for name, hours := range map[string]time.Duration{"stays": 12, "leaves": 12, "demoted": 12, "blind": 1, "unanswered": 12, "unlisted": 12, "ungrouped": 12} {
		length, before := b.Config.Cluster.Clock.Scaled(hours*time.Hour), b.Host.Clock.Now()
		session := must(u.admin.SignIn(ctx, schema.SignOnCode{Code: name, Verifier: "v"}))(t)
		if tokens[name] = session.Token; session.Expires.Before(before.Add(length).Time()) || session.Expires.After(b.Host.Clock.Now().Add(length).Time()) {
			t.Errorf("the session of %s does not last %d hours", name, hours)
		}
	}
	for round, down := range []bool{true, false, false} {
		p.Lock()
		p.down, p.groups["leaves"], p.groups["demoted"] = down, "", "staff"
		if round == 2 {
			p.groups["ungrouped"] = "none"
		}
		p.Unlock()
		if err := b.ReviewSessions(ctx); (err != nil) != (round < 2) { // the answer for "unanswered" is lost in round 1
			t.Fatalf("round %d: %v", round, err)
		}
		for name, open := range map[string]bool{"stays": true, "blind": true, "leaves": down, "demoted": down, "unanswered": true, "unlisted": true, "ungrouped": round < 2} {
			if _, err := b.Authenticate(ctx, tokens[name]); (err == nil) != open {
				t.Errorf("round %d, the session of %s: %v", round, name, err)
			}
		}
	}
	inAnHour := b.Host.Clock.Now().Add(b.Config.Cluster.Clock.Scaled(time.Hour)).Time()
	for name, long := range map[string]bool{"stays": true, "unanswered": false, "unlisted": false} {
		if until := must(b.Authenticate(ctx, tokens[name]))(t).Expires; until.After(inAnHour) != long {
			t.Errorf("the session of %s lasts until %v", name, until)
		}
	}
}

func TestALeaderThatFailsWhileItAsksTheProviderEndsNoSoundSession(t *testing.T) {
	short.Skip(t)
	u := start(t, local.Options{Servers: 1, Shards: 1})
	p := &provider{groups: map[string]string{"stays": "admins", "leaves": "admins", "steady": "admins"}, refresh: map[string]string{}}
	u.Servers()[0].Kill()
	b, stop := runHere(u)
	defer func() { stop() }()
	defer signOnBy(u, p, 24).Close()
	fail := func(then func()) {
		ctx, cancel := context.WithCancel(u.ctx)
		defer cancel()
		p.Lock()
		p.asked = func(r *http.Request) { stop(); cancel(); <-r.Context().Done() }
		p.Unlock()
		if b.ReviewSessions(ctx) == nil {
			t.Fatal("the review was not cut off")
		}
		p.Lock()
		p.asked = nil
		then()
		p.Unlock()
		b, stop = runHere(u)
		must(u.admin.SignOn(u.ctx))(t) // the client waits for it
		u.check(b.ReviewSessions(u.ctx))
	}
	signIn := func(name string) string {
		token := must(u.admin.SignIn(u.ctx, schema.SignOnCode{Code: name, Verifier: "v"}))(t).Token
		u.check(b.ReviewSessions(u.ctx))
		return token
	}
	stays := signIn("stays")
	fail(func() {})
	if session, err := b.Authenticate(u.ctx, stays); err != nil || session.Expires.After(b.Host.Clock.Now().Add(b.Config.Cluster.Clock.Scaled(5*time.Minute)).Time()) {
		t.Errorf("a session whose token was spent should have five minutes left: %v, %v", session.Expires, err)
	}
	steady := signIn("steady")
	fail(func() { p.groups["steady"] = "" })
	leaves := signIn("leaves")
	p.Lock()
	p.groups["leaves"] = ""
	p.Unlock()
	u.check(b.ReviewSessions(u.ctx))
	for name, token := range map[string]string{"steady": steady, "leaves": leaves} {
		if _, err := b.Authenticate(u.ctx, token); err == nil {
			t.Errorf("%s was removed, and is still signed in", name)
		}
	}
}

func TestAccessOutlivesTheProvidersLastYesOnlyWhileItIsDown(t *testing.T) {
	u := start(t, local.Options{Servers: 1, Shards: 1})
	p := &provider{groups: map[string]string{"ann": "admins"}, refresh: map[string]string{}}
	u.Servers()[0].Kill()
	b, stop := runHere(u)
	defer stop()
	defer signOnBy(u, p, 24).Close()
	session := must(u.admin.SignIn(u.ctx, schema.SignOnCode{Code: "ann", Verifier: "v"}))(t)
	review := func(failure int, excuse string) time.Time {
		p.Lock()
		p.failure, p.excuse = failure, excuse
		p.Unlock()
		if err := b.ReviewSessions(u.ctx); (err == nil) != (failure == 0) {
			t.Errorf("%d %s gave %v", failure, excuse, err)
		}
		return must(b.Authenticate(u.ctx, session.Token))(t).Expires
	}
	for _, c := range []struct {
		status int
		code   string
		left   time.Duration
	}{
		{400, "invalid_request", 5 * time.Minute}, {403, "access_denied", 5 * time.Minute}, {200, "bad_refresh_token", 5 * time.Minute},
		{500, "invalid_request", time.Hour}, {401, "invalid_client", time.Hour}, {404, "", time.Hour},
		{503, "", 0}, {429, "slow_down", 0},
	} {
		left, before := b.Config.Cluster.Clock.Scaled(c.left), b.Host.Clock.Now()
		until := review(c.status, c.code)
		if c.left == 0 && !until.Equal(session.Expires) || c.left != 0 && (until.Before(before.Add(left).Time()) || until.After(b.Host.Clock.Now().Add(left).Time())) {
			t.Errorf("after %d %s, the session lasts %v more", c.status, c.code, until.Sub(before.Time()))
		}
		if again := review(c.status, c.code); !again.Equal(until) {
			t.Errorf("%d %s moved the end again, from %v to %v", c.status, c.code, until, again)
		}
		if until := review(0, ""); !until.Equal(session.Expires) {
			t.Errorf("a yes after %d %s left the session until %v, not %v", c.status, c.code, until, session.Expires)
		}
	}
}

func TestAProviderThatFailsAcrossARestartIsJudgedByItsAnswer(t *testing.T) {
	u := start(t, local.Options{Servers: 1, Shards: 1})
	p := &provider{groups: map[string]string{"ann": "admins"}, refresh: map[string]string{}}
	defer signOnBy(u, p, 0).Close()
	session := must(u.admin.SignIn(u.ctx, schema.SignOnCode{Code: "ann", Verifier: "v"}))(t)
	u.Servers()[0].Kill()
	p.Lock()
	p.down = true
	p.Unlock()
	b, stop := runHere(u)
	defer stop()
	must(u.admin.SignOn(u.ctx))(t) // the client waits for it
	for _, c := range []struct {
		status int
		whole  bool
	}{{503, true}, {500, false}, {0, true}} {
		p.Lock()
		p.down, p.outage = false, c.status
		p.Unlock()
		err := b.ReviewSessions(u.ctx)
		until, inAnHour := must(b.Authenticate(u.ctx, session.Token))(t).Expires, b.Host.Clock.Now().Add(b.Config.Cluster.Clock.Scaled(time.Hour)).Time()
		if (err == nil) != (c.status == 0) || until.After(inAnHour) != c.whole {
			t.Errorf("after %d, the session lasts until %v: %v", c.status, until, err)
		}
	}
}

func TestAYesWithNoGroupsUndoesARefusal(t *testing.T) {
	u := start(t, local.Options{Servers: 1, Shards: 1})
	u.Servers()[0].Kill()
	b, stop := runHere(u)
	defer stop()
	for setting, hours := range map[int]time.Duration{0: 1, 12: 12} {
		p := &provider{groups: map[string]string{"unlisted": "admins"}, refresh: map[string]string{}, excuse: "invalid_request"}
		defer signOnBy(u, p, setting).Close()
		scaled, began := b.Config.Cluster.Clock.Scaled, b.Host.Clock.Now()
		token := must(u.admin.SignIn(u.ctx, schema.SignOnCode{Code: "unlisted", Verifier: "v"}))(t).Token
		for _, failure := range []int{400, 0, 0, 400, 0} {
			p.Lock()
			p.failure = failure
			p.Unlock()
			_ = b.ReviewSessions(u.ctx)
			until := must(b.Authenticate(u.ctx, token))(t).Expires
			if whole := !until.Before(began.Add(scaled(hours * time.Hour)).Time()); whole != (failure == 0) || until.After(b.Host.Clock.Now().Add(scaled(hours*time.Hour)).Time()) {
				t.Errorf("after %d, a session of %d hours lasts %v", failure, hours, until.Sub(began.Time()))
			}
		}
	}
}

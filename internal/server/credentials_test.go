package server_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func (u *utility) addOperator(name string, role schema.Role) string {
	return must(u.admin.PutOperator(u.ctx, schema.Operator{Name: name, Role: role}))(u).Token
}

// exchange makes one request, with one header, and returns the answer's status, or zero.
func (u *utility) exchange(method, url, header, value string, body io.Reader) int {
	transport := &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u)}
	defer transport.CloseIdleConnections()
	request := must(http.NewRequestWithContext(u.ctx, method, url, body))(u)
	request.Header.Set(header, value)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (u *utility) command(line ...string) {
	u.Helper()
	var out strings.Builder
	if cli.Run(u.ctx, line, nil, &out, &out) != 0 {
		u.Fatal(out.String())
	}
}

func (u *utility) hasAlarm(id string) bool {
	return slices.ContainsFunc(must(u.admin.Alarms(u.ctx))(u), func(a schema.Alarm) bool { return a.ID == id })
}

func TestARemovalEndsRequestsUnderWay(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	token := u.addOperator("eve", schema.RoleAdmin)
	removed := make(chan struct{})
	var requests sync.WaitGroup
	for path, body := range map[string]string{
		"/v1/operators":            `{"name":"spare","role":"admin"}`,
		"/v1/credentials":          `{}`,
		"/v1/feeds/meters":         `[]`,
		"/openadr3/3.1.0/programs": `{"programName":"late"}`,
	} {
		slow, send := io.Pipe()
		requests.Go(func() {
			if status := u.exchange(http.MethodPost, u.Servers()[0].URL()+path, "Authorization", "Bearer "+token, slow); status != http.StatusUnauthorized {
				t.Errorf("%s answered %d", path, status)
			}
		})
		must(io.WriteString(send, body[:1]))(t)
		requests.Go(func() {
			<-removed
			_, _ = io.WriteString(send, body[1:]) // it may have been refused already
			send.Close()
		})
	}
	time.Sleep(300 * time.Millisecond) // for the server to admit them
	u.check(u.admin.RemoveOperator(u.ctx, "eve"))
	close(removed)
	requests.Wait()
}

func TestAConfirmedRemovalHoldsOnALaggingServer(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	token := u.addOperator("eve", schema.RoleAdmin)
	u.awaitHealthy(3)
	leader, slow := u.member(func(m schema.Member) bool { return m.Control }), u.member(func(m schema.Member) bool { return !m.Control })
	must(u.once(slow, token).Me(u.ctx))(t)
	u.check(u.via(slow).InjectFault(u.ctx, schema.Fault{FsyncMs: new(1500.0)}))
	u.check(u.via(leader).RemoveOperator(u.ctx, "eve"))
	if _, err := u.once(slow, token).Me(u.ctx); err == nil {
		t.Error("the lagging server knows the removed operator")
	}
}

func TestExportsAndImportsAreRecordedUnderANameOfTheirOwn(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	ana := u.once(u.Servers()[0], u.addOperator("ana", schema.RoleAdmin))
	u.check(ana.Credentials(u.ctx, schema.CredentialsRequest{Scope: schema.Scope{"f1"}}, func(schema.Credential) error { return nil }))
	u.check(ana.Backup(u.ctx, io.Discard))
	must(ana.AddMember(u.ctx, schema.NewMember{Name: "g1", Address: "127.0.0.1", Gateway: true}))(t)
	u.check(u.admin.RemoveOperator(u.ctx, "ana"))
	var hers string
	for _, e := range u.record(schema.RecordQuery{})[schema.EntryAction] {
		if e.Action.Operator == "ana" {
			hers += e.Action.Detail + "\n"
		}
	}
	for _, act := range []string{"passwords of all devices in f1", "backup", "invite the gateway g1"} {
		if !strings.Contains(hers, act) {
			t.Errorf("%q is not among her acts:\n%s", act, hers)
		}
	}
	for name, code := range map[string]schema.Code{"Ana": schema.Conflict, "\u0430dmin": schema.Conflict, "restore": schema.Invalid, "bob\u3164": schema.Invalid, "ana": ""} {
		_, err := u.admin.PutOperator(u.ctx, schema.Operator{Name: name, Role: schema.RoleViewer})
		u.expect(code, err)
	}
}

func TestATokenForPrometheusReadsOnlyMetricsAndALinkWorksOnce(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	server, path := u.Servers()[0], filepath.Join(t.TempDir(), "token")
	u.command("operator", "add", "prometheus", "--role", "metrics", "--expires", "+24h", "--token-out", path, "--profile", u.ProfilePath())
	token := strings.TrimSpace(string(must(os.ReadFile(path))(t)))
	for route, want := range map[string]int{"/metrics": http.StatusOK, "/v1/homes/f0-t0-h0": http.StatusForbidden} {
		if status := u.exchange(http.MethodGet, server.URL()+route, "Authorization", "Bearer "+token, nil); status != want {
			t.Errorf("%s answered %d", route, status)
		}
	}
	if listed := must(u.admin.Operators(u.ctx))(t)[1]; listed.Expires.Sub(evening).Round(time.Hour) != 24*time.Hour {
		t.Errorf("it is listed as %+v", listed)
	}
	_, ticket, _ := strings.Cut(must(u.admin.ConsoleLink(u.ctx))(t), "#ticket=")
	for _, want := range []int{http.StatusOK, http.StatusUnauthorized} {
		if status := u.exchange(http.MethodPost, server.URL()+"/sign-in", "Ticket", ticket, nil); status != want {
			t.Errorf("the ticket got %d, want %d", status, want)
		}
	}
}

func TestADeadGatewayIsAnAlarmAndARenewedOneKeepsItsSettings(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Gateways: 1})
	gateway := u.Nodes()[1]
	down := "gateway_down:" + gateway.Name
	u.eventually("the gateway is up", func() bool { return !u.hasAlarm(down) })
	gateway.Kill()
	u.eventually("the gateway is missed", func() bool { return u.hasAlarm(down) })

	_, err := u.admin.AddMember(u.ctx, schema.NewMember{Name: gateway.Name, Address: "127.0.0.1"})
	u.expect(schema.Conflict, err)
	invitation := filepath.Join(t.TempDir(), "invitation")
	for _, flags := range [][]string{{"--listen", "127.0.0.1"}, nil} {
		u.command("cluster", "add", gateway.Name, "--gateway", "--address", "127.0.0.1", "--out", invitation, "--profile", u.ProfilePath())
		u.command(append([]string{"join", invitation, "--dir", gateway.Dir}, flags...)...)
	}
	if config := must(setup.LoadConfig(gateway.Dir))(t); config.Addresses != gateway.Addresses || config.ListenHost != "127.0.0.1" {
		t.Errorf("after a renewal it has %+v", config)
	}
	u.check(gateway.Start())
	u.eventually("the gateway is back", func() bool { return !u.hasAlarm(down) })
}

func TestAProfileNamesServersThatJoinedLaterAndARefusalNamesTheServer(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	newcomer, path := must(u.Add(u.ctx, "later", identity.Server))(t), filepath.Join(t.TempDir(), "ana.json")
	u.awaitHealthy(2)
	u.member(func(m schema.Member) bool { return m.URL == newcomer.URL() })
	u.command("operator", "add", "ana", "--role", "viewer", "--out", path, "--profile", u.ProfilePath())
	if servers := must(client.LoadConfig(path))(t).Servers; len(servers) != 2 || !slices.Contains(servers, newcomer.URL()) {
		t.Errorf("the profile names %v", servers)
	}
	u.check(u.admin.DrainMember(u.ctx, "later", true))
	u.eventually("a move is refused by name", func() bool {
		err := u.admin.MoveShards(u.ctx, schema.ShardMove{Shards: []int{1}, To: "later"})
		return err != nil && strings.Contains(err.Error(), "server later cannot lead")
	})
}

func TestTheWebhookGoesOnThroughAChangeOfLeader(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const transformers, beforeOutage = 250, 50
	var mu sync.Mutex
	posted, broken := map[string]int{}, true
	pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Alarms []schema.Alarm }
		_ = json.NewDecoder(r.Body).Decode(&body) // a killed leader may leave it unfinished
		mu.Lock()
		defer mu.Unlock()
		if broken && len(posted) >= beforeOutage {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, alarm := range body.Alarms {
			if alarm.Code == "over_without_event" {
				posted[alarm.ID]++
			}
		}
	}))
	defer pager.Close()
	u := start(t, local.Options{Servers: 3, Clock: fastClock})
	fleet := town(1, transformers)
	for i := range fleet.Transformers {
		fleet.Transformers[i].Nameplate, fleet.Transformers[i].Limit = 5000, 1000
	}
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	u.makeCold()
	u.check(u.admin.SetSettings(u.ctx, schema.Settings{TimeZone: "UTC", AlarmWebhook: pager.URL}))
	u.check(u.admin.StartClock(u.ctx, schema.ClockStart{Origin: time.Now()}))
	u.eventually("the webhook is seen to fail", func() bool { return u.hasAlarm("webhook_failing") })
	u.member(func(m schema.Member) bool { return m.Control }).Kill()
	mu.Lock()
	broken = false
	mu.Unlock()
	u.eventually("the webhook is well", func() bool { return !u.hasAlarm("webhook_failing") })
	u.eventually("every alarm is posted", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(posted) == transformers
	})
	pager.Close()
	for id, times := range posted {
		if times > 1 {
			t.Fatalf("%s was posted %d times", id, times)
		}
	}
}

func TestNoImportBringsBackARevokedPassword(t *testing.T) {
	t.Parallel()
	const home, device = "f0-t0-h0", "f0-t0-h0-hp"
	u := simulated(t, 1)
	u.load()
	password := func() (password string) {
		u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{Devices: []string{device}}, func(c schema.Credential) error {
			password = c.Password
			return nil
		}))
		return password
	}
	stolen := password()
	u.check(u.admin.RevokeDevice(u.ctx, device))
	u.command("home", "unenrol", home, "--yes", "--profile", u.ProfilePath())
	fleet := town(3, 2)
	fleet.Homes[0].Transformer = "f2-t0" // in another shard
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{}))(t)
	u.command("home", "enrol", home, "--profile", u.ProfilePath())
	if password() == stolen {
		t.Error("the revoked password is back")
	}
}

package console_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/chromedp/chromedp"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A street on a clock that is fast enough for its peaks to become final.
const street = `
name: street
run: {start: d1 03:00, end: d8 08:00, clock_speedup_x: 1500, servers: 1}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 8}]}]
`

func good[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// startProvider runs npm's oidc-provider, and returns the settings that use it.
func startProvider(t *testing.T, redirects ...string) schema.SignOn {
	if _, err := os.Stat("testdata/provider/node_modules"); err != nil && os.Getenv("REBOUND_TEST_PEERS") == "" {
		t.Skip("run npm ci in testdata/provider")
	}
	authority := good(identity.NewAuthority("provider"))(t)
	pair := filepath.Join(t.TempDir(), "pair.pem")
	good(0, os.WriteFile(pair, good(authority.Issue(identity.Node{Name: "provider", Role: identity.Gateway, Hosts: []string{"127.0.0.1"}}))(t).Node, 0o600))(t)
	node := exec.CommandContext(t.Context(), "node", append([]string{"testdata/provider/main.js", pair}, redirects...)...)
	lines := bufio.NewScanner(good(node.StdoutPipe())(t))
	good(0, node.Start())(t)
	t.Cleanup(func() { _ = node.Wait() })
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "https://") { //nolint:revive // its notices come first
	}
	return schema.SignOn{
		Issuer: lines.Text(), ClientID: "rebound", ClientSecret: "the secret", CAPEM: string(authority.CertificatePEM()),
		Roles: []schema.GroupRole{{Group: "dr-control", Role: schema.RoleOperator}, {Group: "dr-billing", Role: schema.RoleBilling}, {Group: "dr-calls", Role: schema.RoleAgent}},
	}
}

func (b browser) signOn(login string) {
	b.t.Helper()
	b.click("button", "Use your organisation’s account")
	b.await("h1", "Who are you?")
	b.fillIn("login", login)
	b.click("button", "Continue")
}

func (b browser) changeTo(login string) {
	b.t.Helper()
	b.click("button.operator", "")
	time.Sleep(time.Second) // the provider forgets who was there
	b.signOn(login)
	b.await("header", login+"@utility.example")
}

// fillIn sets some fields, given as names and values in turn.
func (b browser) fillIn(pairs ...string) {
	b.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		b.find(fmt.Sprintf("dialog [name=%s], body:not(:has(dialog)) [name=%[1]s]", pair[0]), "", fmt.Sprintf("(found.value = %q, found.dispatchEvent(new Event('change', {bubbles: true})))", pair[1]))
	}
}

func TestAWeeksPeaksAreBookedAndResidentsTold(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	b, ctx := openBrowser(t, chromium), t.Context()
	town := apitest.RunAfter(t, strings.Replace(street, "1500", "1", 1), time.Hour)
	provider := startProvider(t, town.Profile.Servers[0]+"/")
	good(town.Admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: []byte("home_id,account_number\nh0,0041\nh1,0042\n")}, schema.ImportOptions{Confirm: true}))(t)
	messaging, heard := messagingSystem(t)

	b.do(chromedp.Navigate(town.Profile.Servers[0] + "/#/settings"))
	b.signIn(town.Profile.Token)
	for i, values := range [][]string{
		{"issuer", provider.Issuer, "client_id", provider.ClientID, "client_secret", provider.ClientSecret, "ca_pem", provider.CAPEM, "roles", "dr-control=operator\ndr-billing = billing\ndr-calls=agent"},
		{"url", messaging},
		{"keys", good(age.GenerateX25519Identity())(t).Recipient().String(), "hours", "24"},
	} {
		b.click(fmt.Sprintf("body:not(:has(dialog)) .stack .panel:nth-child(%d) button", i+1), "Change")
		b.fillIn(values...)
		b.click("dialog button", "Save")
		b.await("body:not(:has(dialog)) main", values[1])
	}

	// The control room books the same peak on each day of the week.
	b.changeTo("pia")
	b.click("nav a", "Week ahead")
	b.click("button", "Book a series of peaks")
	start := good(town.Admin.Status(ctx))(t).Now.Add(6 * time.Hour).In(good(time.LoadLocation("America/New_York"))(t))
	b.fillIn("date", start.Format(time.DateOnly), "days", "7", "first", start.Format("15:00"), "second", "", "minutes", "60", "mw", "0.004")
	b.click("dialog button", "Call 7 peaks")
	b.await("body:not(:has(dialog)) nav [aria-current]", "Events")
	if events := good(town.Admin.Events(ctx))(t); len(events) != 7 || slices.ContainsFunc(events, func(e schema.Event) bool { return e.AdmittedKW == 0 }) {
		t.Fatalf("the series made %+v", events)
	}
	b.click("nav a", "Week ahead")
	b.await("td a", "Event 7")
	b.await("td.booked", "")

	apitest.Eventually(t, "residents are told of the week", func() bool {
		return heard("event.booked", 1) == 8 && heard("event.booked", 4) == 8 && heard("event.booked", 7) == 8
	})
	b.changeTo("cal")
	b.click("nav a:only-child", "Residents")
	b.fillIn("find", "0042")
	b.click("button", "Find")
	b.await("main", "in the scope of event 7")
	b.await("button:disabled", "Move")
	b.click("main button", "Add an opt-out")
	b.fillIn("from", start.AddDate(0, 0, 3).Format(time.DateOnly), "until", start.AddDate(0, 0, 3).Format(time.DateOnly))
	b.click("dialog button", "Add an opt-out")
	b.await(".story", "cal@utility.example")
	apitest.Eventually(t, "the home is told that it is free", func() bool { return heard("event.free", 4) > 0 })
	if heard("event.booked", 1) != 8 || heard("event.booked", 7) != 8 || heard("event.free", 7) != 0 || heard("event.free", 4) != 1 {
		t.Error("a home was told twice, or of what did not happen")
	}
}

// messagingSystem returns its address, and what counts the homes that it has been told of.
func messagingSystem(t *testing.T) (url string, heard func(schema.NoticeType, protocol.EventID) int) {
	var mu sync.Mutex
	homes := map[string]int{}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notice schema.Notice
		mu.Lock()
		defer mu.Unlock()
		if json.NewDecoder(r.Body).Decode(&notice) == nil {
			homes[fmt.Sprint(notice.Type, " ", notice.Data.Event)] += len(notice.Data.Homes)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, func(kind schema.NoticeType, event protocol.EventID) int {
		mu.Lock()
		defer mu.Unlock()
		return homes[fmt.Sprint(kind, " ", event)]
	}
}

func TestAPeakRunsFromBookingToPayment(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	b, ctx := openBrowser(t, chromium), t.Context()
	town := apitest.Run(t, street)
	messaging, heard := messagingSystem(t)
	must(t, town.Admin.SetSignOn(ctx, startProvider(t, town.Profile.Servers[0]+"/")))
	must(t, town.Admin.SetNoticeWebhook(ctx, schema.NoticeWebhook{URL: messaging, Secret: "whsec_" + strings.Repeat("A", 43) + "="}))
	good(town.Admin.ImportFleet(ctx, map[string][]byte{schema.TableHomes: []byte("home_id,account_number\nh0,0041\nh1,0042\n")}, schema.ImportOptions{Confirm: true}))(t)
	// At this speed a brief stall makes every device silent, and a call is then rightly refused.
	book := func(days int) (peak schema.Event) {
		apitest.Eventually(t, "a peak is admitted", func() bool {
			start := good(town.Admin.Status(ctx))(t).Now.Add(6*time.Hour).Truncate(time.Hour).AddDate(0, 0, days)
			peak = good(town.Admin.Call(ctx, schema.Call{Start: start, DurationMin: 60, AskKW: 4}))(t)
			return peak.AdmittedKW > 0
		})
		apitest.Eventually(t, "residents are told of it", func() bool { return heard("event.booked", peak.ID) > 0 })
		return peak
	}
	peak, fourth, last := book(0), book(3), book(6)
	must(t, town.Admin.OptOut(ctx, "h1", schema.OptOut{From: fourth.Call.Start, Until: fourth.End}))
	start := peak.Call.Start.In(good(time.LoadLocation("America/New_York"))(t))

	b.do(chromedp.Navigate(town.Profile.Servers[0]))
	b.signOn("bea")
	b.click("nav a", "Season")
	b.click("button", "New programme")
	b.fillIn("name", markup, "first", "2027-01-01", "last", "2027-03-31", "rate", "0.55", "currency", "usd", "max_hours_per_day", "4")
	b.click("dialog button", "Save")
	b.await("h1", "Season "+markup)
	var report schema.SeasonReport
	apitest.Eventually(t, "the first peak is final, and its day is over", func() bool {
		report = good(town.Admin.SeasonReport(ctx, markup, schema.Period{}))(t)
		report.Events = slices.DeleteFunc(report.Events, func(e schema.SeasonEvent) bool { return e.Event != peak.ID })
		return report.Events[0].Final && report.AsOf.In(start.Location()).Day() != start.Day()
	})
	b.click("button", "Issue a statement")
	b.fillIn("last", start.Format(time.DateOnly))
	b.click("dialog button", "Issue for "+report.Events[0].Amount+" USD")
	b.await(".badge", "issued")

	issued, settled := good(town.Admin.Statements(ctx))(t)[0], good(town.Admin.SettlementTotal(ctx, peak.ID))(t)
	if issued.IssuedBy != "bea@utility.example" || issued.Lines != 8 || issued.Rows != settled.Homes || issued.SettledKWh <= 0 || fmt.Sprintf("%.3f", issued.SettledKWh) != fmt.Sprintf("%.3f", settled.SettledKWh) {
		t.Errorf("the statement is %+v, and the event's rows come to %+v", issued, settled)
	}
	b.await("td", issued.ID)
	apitest.Eventually(t, "residents are told that they are free", func() bool { return heard("event.free", peak.ID) > 0 && heard("event.free", fourth.ID) > 0 })
	if heard("event.booked", peak.ID) != 8 || heard("event.booked", last.ID) != 8 || heard("event.free", last.ID) != 0 || heard("event.free", fourth.ID) != 1 {
		t.Error("a home was told twice, or of what did not happen")
	}
}

// login runs 'rebound login', and stands in for its browser.
func login(t *testing.T, town apitest.Town, settings schema.SignOn, port, name string) (client.Config, string) {
	dir := t.TempDir()
	ca, profile := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "profile.json")
	good(0, os.WriteFile(ca, []byte(town.Profile.CAPEM), 0o600))(t)
	printed, stderr := io.Pipe()
	go func() {
		defer stderr.Close()
		cli.Run(t.Context(), []string{"login", "--server", town.Profile.Servers[0], "--ca-file", ca, "--port", port, "--out", profile}, nil, io.Discard, stderr)
	}()
	lines := bufio.NewReader(printed)
	good(lines.ReadString('\n'))(t)
	web := &http.Client{Jar: good(cookiejar.New(nil))(t), Transport: &http.Transport{TLSClientConfig: good(identity.TrustTLS([]byte(settings.CAPEM), ""))(t)}}
	form := good(web.Get(strings.TrimSpace(good(lines.ReadString('\n'))(t))))(t) //nolint:noctx,bodyclose // the test's end stops the provider
	defer form.Body.Close()
	good(0, good(web.Get(form.Request.URL.String()+"?login="+name))(t).Body.Close())(t) //nolint:noctx,bodyclose // likewise
	complaint := string(bytes.TrimSpace(good(io.ReadAll(lines))(t)))
	config, _ := client.LoadConfig(profile) // there is none after a complaint
	return config, complaint
}

func TestSingleSignOnAdmitsOnlyThoseInItsGroups(t *testing.T) {
	t.Parallel()
	free := httptest.NewServer(nil)
	free.Close()
	settings, port, ctx := startProvider(t, free.URL+"/"), free.URL[strings.LastIndex(free.URL, ":")+1:], t.Context()
	town := apitest.Run(t, strings.Replace(street, "1500", "1", 1))
	untrusted := settings
	untrusted.CAPEM = town.Profile.CAPEM
	if err := town.Admin.SetSignOn(ctx, untrusted); schema.CodeOf(err) != schema.Invalid {
		t.Errorf("a provider with an unknown certificate: %v", err)
	}
	good(0, town.Admin.SetSignOn(ctx, settings))(t)
	good(town.Admin.PutOperator(ctx, schema.Operator{Name: "Bea@utility.example", Role: schema.RoleViewer}))(t)
	for name, why := range map[string]string{"eve": "in no group", "una": "not verified", "stranger": `no claim "groups"`, "bea": "could pass for"} {
		if config, complaint := login(t, town, settings, port, name); config.Token != "" || !strings.Contains(complaint, why) {
			t.Errorf("%s: %q", name, complaint)
		}
	}
	if _, err := town.Admin.SignIn(ctx, schema.SignOnCode{Code: "made up", Verifier: strings.Repeat("v", 43), RedirectURI: free.URL + "/"}); schema.CodeOf(err) != schema.Unauthenticated {
		t.Errorf("a code that was made up: %v", err)
	}
	for how, end := range map[string]func(*client.Client) error{
		"signing out": func(own *client.Client) error { return own.SignOut(ctx) },
		"a removal":   func(*client.Client) error { return town.Admin.RemoveOperator(ctx, "Pia@utility.example") },
		"new settings": func(*client.Client) error { // which keep the secret
			return town.Admin.SetSignOn(ctx, good(town.Admin.SignOn(ctx))(t))
		},
	} {
		config, complaint := login(t, town, settings, port, "pia")
		if complaint != "" {
			t.Fatal(complaint)
		}
		pia := good(client.New(config))(t)
		if me := good(pia.Me(ctx))(t); me.Role != schema.RoleOperator || me.Expires.IsZero() || good(town.Admin.SignOn(ctx))(t).ClientSecret != "" {
			t.Errorf("pia is %+v, or the secret can be read", me)
		}
		good(0, end(pia))(t)
		if _, err := pia.Events(ctx); schema.CodeOf(err) != schema.Unauthenticated {
			t.Errorf("after %s: %v", how, err)
		}
		pia.Close()
	}
}

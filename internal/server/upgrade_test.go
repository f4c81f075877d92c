package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// releasesDir names the setting that gives a directory of released programs, each named after its commit.
const releasesDir = "REBOUND_TEST_RELEASES"

// Only lastRelease can work beside this one. The three before it speak the same protocol between servers, and convertedReleases do not.
const (
	format4Release = "982751f3"
	format5Release = "046e874a"
	format6Release = "5446114d"
	lastRelease    = "b74b1ce9"
)

// refusedVersion is what an earlier release says of data at today's level.
var refusedVersion = fmt.Sprintf("it is version %d and this release reads", wire.CurrentFormat)

var convertedReleases = []string{"f10456f", "4558ad1", "1bad0f5", "83ba994"}

func releasedProgram(t *testing.T, commit string) string {
	short.Skip(t)
	dir := os.Getenv(releasesDir)
	if dir == "" {
		t.Skipf("set %s to a directory of the released programs", releasesDir)
	}
	return filepath.Join(dir, commit)
}

func eachRelease(t *testing.T, test func(t *testing.T, program string)) {
	eachOf(t, append(slices.Clip(convertedReleases), format4Release, format5Release, format6Release, lastRelease), test)
}

func eachOf(t *testing.T, commits []string, test func(t *testing.T, program string)) {
	t.Parallel()
	for _, commit := range commits {
		program := releasedProgram(t, commit)
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, program)
		})
	}
}

// startEarlier is start for the program of an earlier release, which founds the cluster itself.
func startEarlier(t *testing.T, options local.Options) *utility {
	// A cluster that is never started again holds the ports.
	holder := start(t, local.Options{Servers: options.Servers})
	options.Dir = filepath.Join(t.TempDir(), "cluster")
	args := []string{"init", "--dir", options.Dir, "--shards", "3"}
	for _, server := range holder.Servers() {
		server.Kill()
		args = append(args, "--server", server.Name+"="+server.Peer)
	}
	if output, err := exec.Command(options.Binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for _, server := range holder.Servers() {
		if options.Clock.Simulated() {
			holder.setClock(filepath.Join(options.Dir, server.Name), options.Clock)
		}
	}
	u := start(t, options)
	for i := range options.Gateways {
		u.check(must(u.Add(u.ctx, fmt.Sprint("gateway", i+1), identity.Gateway))(t).WaitReady(u.ctx))
	}
	return u
}

// editJSON changes the fields of a file without adding any that an earlier release does not know.
func (u *utility) editJSON(path string, edit func(fields map[string]json.RawMessage)) {
	var fields map[string]json.RawMessage
	u.check(json.Unmarshal(must(os.ReadFile(path))(u), &fields))
	edit(fields)
	u.check(os.WriteFile(path, must(json.Marshal(fields))(u), 0o600))
}

func (u *utility) setClock(dir string, to clock.Clock) {
	u.editJSON(filepath.Join(dir, "config.json"), func(config map[string]json.RawMessage) {
		var cluster map[string]any
		u.check(json.Unmarshal(config["cluster"], &cluster))
		cluster["clock"] = to
		config["cluster"] = must(json.Marshal(cluster))(u)
		delete(config, "checksum")
	})
}

// releasedFiles returns a function that puts a node's JSON files back as they are now.
func (u *utility) releasedFiles(node *local.Process) (putBack func()) {
	files := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(node.Dir, "*.json")))(u) {
		files[path] = must(os.ReadFile(path))(u)
	}
	return func() {
		for path, content := range files {
			u.check(os.WriteFile(path, content, 0o600))
		}
	}
}

// viaEarlier is via for servers of an earlier release, which refuse what today's client adds to a query.
func (u *utility) viaEarlier(servers ...*local.Process) *client.Client {
	config := client.Config{Token: u.Profile.Token}
	for _, server := range servers {
		target := must(url.Parse(server.URL()))(u)
		proxy := httptest.NewTLSServer(&httputil.ReverseProxy{
			Transport: &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u)},
			Rewrite: func(r *httputil.ProxyRequest) {
				query := r.In.URL.Query()
				query.Del("request_id")
				query.Del("tentative")
				r.Out.URL.RawQuery = query.Encode()
				r.SetURL(target)
				// The proxy's server closes the body once the answer begins. A transport that was still reading it would then drop the connection.
				if r.Out.Body != nil {
					body, _ := io.ReadAll(r.Out.Body) // one that is cut short fails on its length
					r.Out.Body = io.NopCloser(bytes.NewReader(body))
				}
			},
			ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		})
		u.Cleanup(proxy.Close)
		config.Servers = append(config.Servers, proxy.URL)
		config.CAPEM = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}))
	}
	c := must(client.New(config))(u)
	u.Cleanup(c.Close)
	return c
}

// upgrade is a cluster of an earlier release, with one event settled and another in its cut.
type upgrade struct {
	*utility
	devices          map[string]*thermostat
	settled, cutting schema.Event
	// ana has the token of an operator.
	ana string
	// paid lists the paths whose answers are final.
	paid []string
}

// kept is what an upgrade must leave as it was.
type kept struct {
	answers
	Passwords []schema.Credential
	Limits    []schema.Limit
	Settled   []schema.Settlement
	Moved     schema.Home
	// Paid has the answers at an upgrade's paid paths. Unlike the other fields, not even a zero in them may change.
	Paid map[string][]any
}

const (
	movedHome     = "f0-t0-h1"
	revokedDevice = "f2-t1-h9-hp"
)

func TestServersKilledInMidEventWithUnequalLogsAreUpgraded(t *testing.T) {
	eachRelease(t, func(t *testing.T, released string) {
		u := beginUpgrade(t, local.Options{Servers: 3, Binary: released})
		leader, second, behind := u.Servers()[0], u.Servers()[1], u.Servers()[2]
		u.gatherGroupsOn(leader)
		behind.Kill()
		u.admin = u.viaEarlier(leader)
		longer := schema.ChangeRequest{RequestID: "longer", ByMin: 5}
		u.cutting = must(u.admin.Change(u.ctx, u.cutting.ID, longer))(t).Event
		u.awaitArmed(u.cutting.ID)
		before := u.kept()

		// Only the leader stores this one, so the next election decides its fate.
		second.Kill()
		brief, cancel := context.WithTimeout(u.ctx, 300*time.Millisecond)
		defer cancel()
		if u.admin.SetSettings(brief, schema.Settings{TimeZone: "Europe/Oslo"}) == nil {
			t.Fatal("one server of three confirmed a change")
		}
		leader.Kill()

		putBack := u.releasedFiles(behind)
		u.run(must(os.Executable())(t))
		for _, server := range u.Servers() {
			u.admin = u.via(server)
			u.expectKept(before)
			if mine, theirs := must(u.admin.Settings(u.ctx))(t), must(u.via(leader).Settings(u.ctx))(t); mine != theirs {
				t.Errorf("%s has the settings %+v, and %s has %+v", server.Name, mine, leader.Name, theirs)
			}
		}
		if repeated := must(u.admin.Change(u.ctx, u.cutting.ID, longer))(t).Event; !repeated.End.Equal(u.cutting.End) {
			t.Errorf("a repeated request moved the event's end from %v to %v", u.cutting.End, repeated.End)
		}
		must(u.admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{}))(t)
		u.finishEvent()
		u.expectPaid(before)

		behind.Kill()
		behind.Binary = released
		u.check(behind.Start())
		u.awaitExit(behind, 1)
		putBack() // so that only the store can stop it
		u.check(behind.Start())
		u.awaitExit(behind, 1)
		u.awaitLogged(behind, refusedVersion)
	})
}

func TestTheGateCanBeForcedWhenAServerIsLostInAnUpgrade(t *testing.T) {
	eachRelease(t, func(t *testing.T, released string) {
		u := startEarlier(t, local.Options{Servers: 3, Binary: released})
		u.admin = u.viaEarlier(u.Servers()...)
		u.load()
		for _, server := range u.Servers() {
			server.Stop()
		}
		for _, server := range u.Servers()[:2] {
			server.Binary = must(os.Executable())(t)
			u.check(server.Start())
		}
		u.admin = u.via(u.Servers()[0])
		u.eventually("the gate waits only for the third server", func() bool {
			return slices.Equal(must(u.admin.ForceGate(u.ctx, schema.ForceGate{}))(t).Missing, []string{u.Servers()[2].Name})
		})
		must(u.admin.ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true}))(t)
		must(u.admin.Home(u.ctx, movedHome))(t)
	})
}

func TestABackupOfAnEarlierReleaseIsRestored(t *testing.T) {
	eachRelease(t, func(t *testing.T, released string) {
		u := beginUpgrade(t, local.Options{Servers: 1, Binary: released})
		before := u.kept()
		backup := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
		u.check(errors.Join(u.plainBackup(backup), backup.Close()))
		u.Servers()[0].Kill()

		dir := filepath.Join(t.TempDir(), "restored")
		must(setup.Restore(dir, backup.Name(), 0, []setup.Founder{{Name: "spare", Addresses: u.Servers()[0].Addresses}}))(t)
		u.utility = start(t, local.Options{Dir: dir})
		u.vouchForClocks()
		u.eventually("the devices have said what they hold", func() bool {
			for _, d := range u.devices {
				d.repeat()
			}
			holdings := u.answers().Holdings
			for id, was := range before.Holdings {
				if holdings[id].Version < was.Version {
					return false
				}
			}
			return true
		})
		for i := range before.Operators {
			before.Operators[i].Version = 0 // a restore gives new ones
		}
		u.expectKept(before)
		must(u.admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{}))(t)
		u.finishEvent()
		u.expectPaid(before)
	})
}

func TestNodesOfTwoFormatsRefuseEachOther(t *testing.T) {
	eachOf(t, convertedReleases, func(t *testing.T, released string) {
		u := startEarlier(t, local.Options{Servers: 3, Binary: released})
		u.admin = u.viaEarlier(u.Servers()[1:]...)
		u.load()
		upgraded := u.Servers()[0]
		upgraded.Stop()
		upgraded.Binary = must(os.Executable())(t)
		u.check(upgraded.Start())
		u.awaitLogged(upgraded, "stop every server, then start all on the newer release")
		if !strings.HasSuffix(released, "f10456f") { // which only shows the server as out of reach
			u.eventually("an earlier server says that the formats differ", func() bool {
				return regexp.MustCompile("run releases of (the same format|different formats)").Match(must(os.ReadFile(u.Servers()[1].LogPath()))(u))
			})
		}
		u.awaitLogged(upgraded, "gateways and servers must run the same release")
		// The others go on without it, and it catches up when they follow.
		must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "ana", Role: schema.RoleOperator}))(t)
		for _, node := range u.Nodes() {
			node.Kill()
			node.Binary = upgraded.Binary
		}
		for _, node := range u.Nodes() {
			u.check(node.Start())
		}
		u.check(u.WaitReady(u.ctx))
		if operators := must(u.via(upgraded).Operators(u.ctx))(t); len(operators) != 2 {
			t.Errorf("the first server to be upgraded has the operators %+v", operators)
		}
	})
}

func beginUpgrade(t *testing.T, options local.Options) *upgrade {
	options.Clock = clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 60}
	u := &upgrade{utility: startEarlier(t, options)}
	u.admin = u.viaEarlier(u.Servers()...)
	u.load()
	u.ana = must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "ana", Role: schema.RoleOperator}))(t).Token
	hasStatements := slices.Contains([]string{format5Release, format6Release, lastRelease}, filepath.Base(options.Binary))
	if hasStatements {
		u.beginProgramme()
	}
	u.devices = u.connect(u.Nodes()...)
	go keepReporting(t.Context(), u.devices)
	u.settled = u.cutSoon("settled", 15)
	u.settle(u.settled)
	u.paid = []string{fmt.Sprintf("/v1/events/%d/settlement", u.settled.ID)}
	if hasStatements {
		u.paid = append(u.paid, "/v1/statements", "/v1/statements/"+u.issueStatement(u.settled.End).ID+"/accounts")
	}

	u.makeCold()
	u.check(u.admin.RevokeDevice(u.ctx, revokedDevice))
	u.cutting = u.cutSoon("cutting", 60, "f0", "f1")
	u.check(u.admin.MoveHome(u.ctx, movedHome, schema.Move{Transformer: "f1-t0"}))
	u.eventually("the move is done", func() bool {
		home, err := u.admin.Home(u.ctx, movedHome)
		return err == nil && home.Transformer == "f1-t0"
	})
	return u
}

// beginProgramme gives each home an account, which is paid for its cuts.
func (u *upgrade) beginProgramme() {
	homes := []byte("home_id,account_number\n")
	for i, home := range town(3, 2).Homes {
		homes = fmt.Appendf(homes, "%s,a%d\n", home.ID, i/2)
	}
	must(u.admin.ImportFleet(u.ctx, map[string][]byte{schema.TableHomes: homes}, schema.ImportOptions{Confirm: true}))(u)
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "winter", From: evening.AddDate(0, -1, 0), Until: evening.AddDate(0, 2, 0), Currency: "USD", RatePerKWh: "55"}))
}

func (u *utility) issueStatement(until time.Time) (statement schema.Statement) {
	u.eventually("the event is paid for", func() bool {
		var err error
		if statement, err = u.admin.IssueStatement(u.ctx, schema.Issue{Programme: "winter", Until: until}, false); err != nil {
			time.Sleep(time.Second)
		}
		return err == nil
	})
	return statement
}

// cutSoon calls an event, and waits until its cut has been measured for some minutes.
func (u *upgrade) cutSoon(name string, minutes int, scope ...string) schema.Event {
	call := smallCall(name, scope...)
	call.Start, call.DurationMin = u.now().Truncate(time.Minute).Add(4*time.Minute), minutes
	event := u.call(u.admin, call)
	u.awaitArmed(event.ID)
	u.eventually("totals have been committed", func() bool { return u.now().After(call.Start.Add(7 * time.Minute)) })
	return event
}

func (u *upgrade) now() time.Time { return must(u.admin.Status(u.ctx))(u).Now }

// run starts every server on a program.
func (u *upgrade) run(program string) {
	for _, server := range u.Servers() {
		server.Binary = program
		u.check(server.Start())
	}
	u.check(u.WaitReady(u.ctx))
	if program == must(os.Executable())(u) {
		u.vouchForClocks()
	}
}

// vouchForClocks stands in for a time service, since the tests' devices have no clocks to confirm the servers' with.
func (u *utility) vouchForClocks() {
	u.check(u.via(u.Servers()...).TrustClocks(u.ctx, schema.TimeTrust{Trust: schema.TrustHosts}))
}

// stopFor starts the servers again, after so long.
func (u *upgrade) stopFor(d protocol.Millis) {
	for _, server := range u.Servers() {
		server.Kill()
		later := must(setup.LoadConfig(server.Dir))(u).Cluster.Clock
		later.Start = later.Start.Add(d)
		u.setClock(server.Dir, later)
	}
	u.run(u.Servers()[0].Binary)
}

// settle stops the servers for longer than an event's figures stay open, and returns them once they are final.
func (u *upgrade) settle(event schema.Event) (rows []schema.Settlement) {
	u.stopFor(15 * protocol.Hour)
	u.eventually("the settlement is final", func() bool {
		rows = u.settlement(event.ID)
		return len(rows) > 0 && !slices.ContainsFunc(rows, func(r schema.Settlement) bool { return !r.Final })
	})
	return rows
}

func (u *upgrade) settlement(id protocol.EventID) (rows []schema.Settlement) {
	u.check(u.admin.Settlement(u.ctx, id, func(row schema.Settlement) error {
		rows = append(rows, row)
		return nil
	}))
	slices.SortFunc(rows, func(a, b schema.Settlement) int { return strings.Compare(a.Home, b.Home) })
	return rows
}

func (u *upgrade) gatherGroupsOn(leader *local.Process) {
	for _, server := range without(u.Servers(), leader) {
		u.check(u.admin.DrainMember(u.ctx, server.Name, true))
	}
	u.member(func(m schema.Member) bool { return m.Name == leader.Name && m.Control })
}

func (u *upgrade) kept() kept {
	k := kept{answers: u.answers(), Settled: u.settlement(u.settled.ID), Limits: must(u.admin.EventLimits(u.ctx, u.cutting.ID))(u)}
	k.Paid = map[string][]any{}
	for _, path := range u.paid {
		k.Paid[path] = u.body(path)
	}
	k.Moved = must(u.admin.Home(u.ctx, movedHome))(u)
	u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{}, func(c schema.Credential) error {
		k.Passwords = append(k.Passwords, c)
		return nil
	}))
	return k
}

// expectKept lets the new owners replan, and so add to the record.
func (u *upgrade) expectKept(want kept) {
	got := u.kept()
	u.expectRecorded(got.Record, want.Record)
	for id, was := range want.Holdings {
		if is := got.Holdings[id]; is.Version < was.Version || is.Version == was.Version && !reflect.DeepEqual(is, was) {
			u.Errorf("the ledger has %s holding %+v, and it held %+v", id, is, was)
		}
	}
	u.expectPaid(want)
	want.Events = slices.Clone(want.Events)
	for i := range min(len(want.Events), len(got.Events)) {
		if was, is := &want.Events[i], got.Events[i].Shortfall; reassessed(got.Record, was, is) {
			if was.Shortfall, was.ExpectedKW = is, was.AdmittedKW; is != nil {
				was.ExpectedKW = is.ExpectedKW
			}
		}
	}
	want.Record, want.Holdings, want.Paid, want.Moved = nil, nil, nil, schema.Home{ID: want.Moved.ID, Transformer: want.Moved.Transformer}
	if lost := lacks(got, want); lost != "" {
		u.Errorf("the cluster's answers have changed: %s", lost)
	}
	if u.alarmed("models_lost") {
		u.Error("the learned models or the settlement's totals could not be read")
	}
	ana := must(client.New(client.Config{Servers: []string{u.Servers()[0].URL()}, Token: u.ana, CAPEM: u.Profile.CAPEM}))(u)
	defer ana.Close()
	must(ana.Me(u.ctx))(u)
}

// reassessed reports whether the record has the dispatcher giving an event another shortfall, or none, after the one that it had.
// The tests' devices draw no less in a cut, so from its tenth minute on any release finds it short.
func reassessed(record []schema.Entry, was *schema.Event, is *schema.Shortfall) bool {
	said := func(short *schema.Shortfall) (times []time.Time) {
		words := "expected to give what was admitted"
		if short != nil {
			words = strings.TrimSuffix(strings.TrimPrefix(short.Reason, "Only "), ".")
		}
		for _, e := range record {
			if e.Action != nil && e.Action.Verb == schema.VerbReassess && slices.Contains(e.Events, was.ID) && strings.HasSuffix(e.Action.Detail, words) {
				times = append(times, e.At)
			}
		}
		return times
	}
	if was.Shortfall == nil {
		return is != nil && len(said(is)) > 0
	}
	return slices.ContainsFunc(said(was.Shortfall), func(then time.Time) bool {
		return !then.Before(was.Shortfall.Since) && slices.ContainsFunc(said(is), then.Before)
	})
}

// expectPaid requires final rows and issued statements to be as they were.
func (u *upgrade) expectPaid(want kept) {
	u.Helper()
	u.compareBodies(want.Paid)
}

func (u *upgrade) expectRecorded(got, want []schema.Entry) {
	for _, entry := range want {
		if !slices.ContainsFunc(got, func(e schema.Entry) bool { return lacks(e, entry) == "" }) {
			u.Fatalf("the record has lost %s", must(json.Marshal(entry))(u))
		}
	}
}

// lacks names the first thing that want has and got has not. Got may have more, where this release fills a field that the earlier one lacks.
func lacks(got, want any) string { return firstLack(reflect.ValueOf(got), reflect.ValueOf(want)) }

func firstLack(got, want reflect.Value) string {
	switch {
	case want.IsZero():
		return ""
	case want.Kind() == reflect.Pointer && !got.IsNil():
		return firstLack(got.Elem(), want.Elem())
	case want.Kind() == reflect.Slice && got.Len() == want.Len():
		for i := range want.Len() {
			if lack := firstLack(got.Index(i), want.Index(i)); lack != "" {
				return fmt.Sprintf("[%d]%s", i, lack)
			}
		}
		return ""
	case want.Kind() == reflect.Struct && want.Type() != reflect.TypeFor[time.Time]():
		for i := range want.NumField() {
			if lack := firstLack(got.Field(i), want.Field(i)); lack != "" {
				return "." + want.Type().Field(i).Name + lack
			}
		}
		return ""
	case reflect.DeepEqual(got.Interface(), want.Interface()):
		return ""
	}
	return fmt.Sprintf(" is %+v, and was %+v", got, want)
}

// finishEvent requires devices to come back with their old passwords, take new plans, and be settled.
func (u *upgrade) finishEvent() {
	u.eventually("every device but the revoked one reports", func() bool {
		return must(u.admin.Status(u.ctx))(u).Reporting == len(u.devices)-1
	})
	u.eventually("every device that can has said what it holds", func() bool { return u.restorePendingOnlyOn("f2") })
	if report := must(u.admin.Reduction(u.ctx, u.cutting.ID, schema.ReductionQuery{}))(u); len(report.Points) == 0 || report.Points[0].ActualKW <= 0 {
		u.Errorf("the minutes that the earlier release measured are gone: %+v", report.Points)
	}
	plans := func() int { return len(u.record(schema.RecordQuery{Event: u.cutting.ID})[schema.EntryPlan]) }
	before := plans()
	must(u.admin.Change(u.ctx, u.cutting.ID, schema.ChangeRequest{RequestID: "shorter", ByMin: -10}))(u)
	u.eventually("new plans are released", func() bool { return plans() > before })
	u.awaitArmed(u.cutting.ID)
	rows := u.settle(u.cutting)
	for _, ack := range u.record(schema.RecordQuery{Event: u.cutting.ID})[schema.EntryAck] {
		if !slices.ContainsFunc(rows, func(r schema.Settlement) bool { return r.Home == ack.Home }) {
			u.Errorf("%s served the event, and is not settled", ack.Home)
		}
	}
	if phase := must(u.admin.EventStatus(u.ctx, u.cutting.ID))(u).Event.Phase; phase != schema.Ended {
		u.Errorf("the event is %s", phase)
	}
}

func (u *upgrade) restorePendingOnlyOn(feeder string) bool {
	return !slices.ContainsFunc(must(u.admin.Alarms(u.ctx))(u), func(a schema.Alarm) bool { return a.Code == "restore_pending" && a.Feeder != feeder })
}

func (u *utility) awaitLogged(node *local.Process, text string) {
	u.Helper()
	u.eventually(node.Name+" logs "+text, func() bool { return strings.Contains(string(must(os.ReadFile(node.LogPath()))(u)), text) })
}

// Those releases let a plan go two hours after its end, and only their running owner still knew it.
func TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade(t *testing.T) {
	eachRelease(t, func(t *testing.T, released string) {
		running := clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 60}
		u := &upgrade{utility: startEarlier(t, local.Options{Servers: 1, Binary: released, Clock: running})}
		u.admin = u.viaEarlier(u.Servers()...)
		u.load()
		u.devices = u.connect(u.Servers()...)
		reporting, silence := context.WithCancel(t.Context())
		defer silence()
		go keepReporting(reporting, u.devices)
		rolls := !slices.Contains(convertedReleases, filepath.Base(released))
		if heard := u.now(); rolls { // those start a home's baseline from nothing, if it is called in the minute of its first report
			u.eventually("that release has modelled the homes", func() bool { return u.now().After(heard.Add(2 * time.Minute)) })
		}
		call := smallCall("unheard")
		call.Start, call.DurationMin, call.AskKWPerHome = u.now().Truncate(time.Minute).Add(8*time.Minute), 15, 0.5
		event := u.call(u.admin, call)
		u.awaitArmed(event.ID)
		silence()
		for _, d := range u.devices {
			d.link.Close() // or it would report at each restart
		}
		u.eventually("totals have been committed", func() bool { return u.now().After(call.Start.Add(7 * time.Minute)) })
		u.stopFor(10 * protocol.Hour)
		u.eventually("the ledger has let the plans go", func() bool {
			return !slices.ContainsFunc(u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan], func(e schema.Entry) bool {
				return len(must(u.admin.Home(u.ctx, e.Home))(t).Devices[0].Plans) > 0
			})
		})
		credit := func() (kWh float64) {
			for _, row := range u.settlement(event.ID) {
				kWh += row.ReductionKWh
			}
			return kWh
		}
		owed := event.AdmittedKW * float64(call.DurationMin) / 60
		if rolls {
			// That release has booked the energy already, by a forecast that varies from run to run.
			var had float64
			u.eventually("its figure outlasts its own restart", func() bool {
				before := credit()
				u.stopFor(0)
				had = before
				return before > 0 && math.Abs(credit()-before) < before/10_000 // an estimate creeps as time passes
			})
			owed = max(owed, 0.999*had)
		}
		u.Servers()[0].Kill()
		u.run(must(os.Executable())(t))
		u.admin = u.via(u.Servers()...)
		if kWh := credit(); kWh < owed || kWh <= 0 {
			t.Errorf("the homes are owed %.1f kWh, and are credited %.1f", owed, kWh)
		}
	})
}

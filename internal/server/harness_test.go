package server_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// patience only keeps a broken test from hanging.
const patience = 90 * time.Second

func TestMain(m *testing.M) { apitest.Main(m) }

// evening is when the tests' clocks start.
var evening = time.Date(2027, time.January, 18, 21, 0, 0, 0, time.UTC)

// fastClock stands at evening until it is started.
var fastClock = clock.Clock{Start: protocol.InstantOf(evening), Speed: 30}

// utility is a cluster under test, with an admin's client.
type utility struct {
	testing.TB
	*local.Cluster
	ctx   context.Context
	admin *client.Client
	// spoilt says that the test makes a replica differ.
	spoilt bool
}

// simulated starts a cluster that accepts faults and loses unsynced writes. Its clock runs at real speed from evening.
func simulated(t *testing.T, servers int) *utility {
	return start(t, local.Options{Servers: servers, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 1}})
}

func start(t testing.TB, options local.Options) *utility {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	if options.Dir == "" {
		options.Dir = filepath.Join(t.TempDir(), "cluster")
	}
	options.Shards, options.Env = cmp.Or(options.Shards, 3), append([]string{apitest.AsProgram + "=1", "GOMAXPROCS=2"}, options.Env...)
	t.Cleanup(func() { showLogs(t, options.Dir) })
	u := &utility{TB: t, ctx: ctx, Cluster: must(local.Start(ctx, options))(t)}
	t.Cleanup(func() {
		u.Close()
		if err := u.Agreed(); err != nil && !u.spoilt {
			t.Error(err)
		}
	})
	u.admin = u.via(u.Servers()...)
	return u
}

func showLogs(t testing.TB, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs {
		if text, _ := os.ReadFile(path); t.Failed() || strings.Contains(string(text), "DATA RACE") {
			t.Errorf("%s:\n%s", filepath.Base(path), text)
		}
	}
}

// must is used as must(call())(t).
func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (u *utility) check(err error) {
	u.Helper()
	must(0, err)(u)
}

func (u *utility) expect(code schema.Code, err error) {
	u.Helper()
	if schema.CodeOf(err) != code {
		u.Fatalf("got %v, want an error with the code %s", err, code)
	}
}

func (u *utility) via(servers ...*local.Process) *client.Client {
	c := must(u.Client(servers...))(u)
	u.Cleanup(c.Close)
	return c
}

// once returns a client that asks one server one time.
func (u *utility) once(server *local.Process, token string) *client.Client {
	c := must(client.New(client.Config{Servers: []string{server.URL()}, Token: token, CAPEM: u.Profile.CAPEM, Patience: time.Nanosecond}))(u)
	u.Cleanup(c.Close)
	return c
}

func (u *utility) eventually(what string, condition func() bool) {
	u.Helper()
	for !condition() {
		if time.Sleep(20 * time.Millisecond); u.ctx.Err() != nil {
			u.Fatalf("gave up waiting until %s", what)
		}
	}
}

// member returns the process of the first member that matches.
func (u *utility) member(match func(schema.Member) bool) (found *local.Process) {
	u.Helper()
	u.eventually("a member matches", func() bool {
		for _, m := range must(u.admin.Cluster(u.ctx))(u).Members {
			for _, p := range u.Servers() {
				if p.Name == m.Name && p.Running() && match(m) {
					found = p
					return true
				}
			}
		}
		return false
	})
	return found
}

func (u *utility) awaitHealthy(servers int) {
	u.Helper()
	u.eventually(fmt.Sprintf("%d servers are healthy", servers), func() bool {
		health := must(u.admin.Cluster(u.ctx))(u).Health
		return health.State == schema.Healthy && health.ServersUp == servers
	})
}

// town returns feeders f0, f1 and so on, each with transformers such as f0-t0 of ten homes with heat pumps.
func town(feeders, transformers int) grid.Fleet {
	var fleet grid.Fleet
	for f := range feeders {
		for t := range transformers {
			id := fmt.Sprintf("f%d-t%d", f, t)
			fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: id, Feeder: fmt.Sprint("f", f), WeatherZone: "town", Nameplate: 75_000, Limit: 75_000})
			for h := range 10 {
				home := fmt.Sprint(id, "-h", h)
				fleet.Homes = append(fleet.Homes, grid.Home{ID: home, Transformer: id, FloorBelow: 250})
				fleet.Devices = append(fleet.Devices, grid.Device{ID: home + "-hp", Home: home, Kind: grid.HeatPump, Rated: 3000})
			}
		}
	}
	return fleet
}

// load enrols a town of three feeders, one to a shard, on a cold day.
func (u *utility) load() {
	u.Helper()
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(town(3, 2)), schema.ImportOptions{}))(u)
	u.makeCold()
}

func (u *utility) makeCold() {
	u.Helper()
	now := must(u.admin.Status(u.ctx))(u).Now.Truncate(time.Hour)
	points := []schema.Temperature{{At: now.Add(-24 * time.Hour), OutdoorC: -8}, {At: now.Add(48 * time.Hour), OutdoorC: -8}}
	u.check(u.admin.SetWeather(u.ctx, []schema.Weather{{Zone: "town", Points: points}}))
}

func smallCall(requestID string, scope ...string) schema.Call {
	return schema.Call{RequestID: requestID, Scope: scope, Start: evening.Add(20 * time.Minute), DurationMin: 60, AskKWPerHome: 0.1, ReboundCeilingPct: 200}
}

// call has an event admitted.
func (u *utility) call(via *client.Client, call schema.Call) schema.Event {
	u.Helper()
	event := must(via.Call(u.ctx, call))(u)
	if event.AdmittedKW <= 0 {
		u.Fatalf("the event was %s: %s", event.Decision, event.Reason)
	}
	return event
}

func (u *utility) record(query schema.RecordQuery) map[schema.EntryKind][]schema.Entry {
	u.Helper()
	entries := map[schema.EntryKind][]schema.Entry{}
	u.check(u.admin.Record(u.ctx, query, func(e schema.Entry) error {
		entries[e.Kind] = append(entries[e.Kind], e)
		return nil
	}))
	return entries
}

// thermostat is a device that stores and acknowledges whatever it is sent, and sends its plan back when asked.
type thermostat struct {
	told     atomic.Bool // the time
	mu       sync.Mutex
	link     *link.Link
	report   protocol.Report
	plan     *protocol.Plan
	refused  bool
	repeated time.Time // only the test's goroutine uses it
}

func (d *thermostat) held() protocol.Version {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.report.Held
}

func (d *thermostat) send(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
	d.report.Sequence++
	_ = d.link.Send(protocol.AppendReport(nil, &d.report)) // it reports again when the link is back
	d.report.Plan = nil
}

// repeat reports again, but at most once a second, however often a test polls. A gateway drops all that a faster device sends.
func (d *thermostat) repeat() {
	if time.Since(d.repeated) >= time.Second {
		d.repeated = time.Now()
		d.send(func() {})
	}
}

// connect starts a thermostat for every enrolled device, on the given nodes' gateways, and waits until all are reporting.
func (u *utility) connect(nodes ...*local.Process) map[string]*thermostat {
	u.Helper()
	config := link.Config{TLS: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u)}
	for _, p := range nodes {
		config.Gateways = append(config.Gateways, p.MQTT)
	}
	dialer := must(link.NewDialer(config))(u)
	u.Cleanup(dialer.Close)
	devices := map[string]*thermostat{}
	u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{}, func(c schema.Credential) error {
		devices[c.Device] = open(dialer, c)
		return nil
	}))
	u.eventually("every device reports", func() bool {
		for _, d := range devices {
			d.repeat()
		}
		return must(u.admin.Status(u.ctx))(u).Reporting == len(devices)
	})
	return devices
}

func open(dialer *link.Dialer, c schema.Credential) *thermostat {
	d := &thermostat{report: protocol.Report{Power: 1500, Indoor: 2100, Setpoint: 2100}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.link = dialer.Open(c.Device, c.Password, link.Handler{
		Up: func() { d.send(func() {}) },
		Receive: func(payload []byte) {
			down, err := protocol.DecodeDownlink(payload)
			if err != nil {
				return
			}
			if down.Plan != nil {
				d.send(func() {
					if d.report.AskTime == 0 || d.told.Load() { // one that waits for the time adopts nothing
						d.report.Held = max(d.report.Held, down.Plan.Version)
					}
					if d.report.Held == down.Plan.Version {
						d.plan = down.Plan
					}
				})
			} else if down.Time != 0 {
				d.told.Store(true)
			}
			if down.AskPlan {
				d.send(func() { d.report.Plan = d.plan })
			}
		},
		Down: func(cause error) { d.send(func() { d.refused = d.refused || errors.Is(cause, link.ErrRefused) }) },
	})
	return d
}

// awaitArmed waits until every device that was given a plan for an event has acknowledged one.
func (u *utility) awaitArmed(id protocol.EventID) (status schema.EventStatus) {
	u.Helper()
	u.eventually("the event is armed", func() bool {
		status = must(u.admin.EventStatus(u.ctx, id))(u)
		return status.MissingShards == 0 && status.Devices.Planned > 0 && status.Devices.Armed == status.Devices.Planned
	})
	return status
}

// statusRemoved is the exit status of a node that is no longer a member.
const statusRemoved = 3

func (u *utility) awaitExit(p *local.Process, want int) {
	u.Helper()
	u.eventually(p.Name+" exits", func() bool { return !p.Running() })
	if status, _ := p.Ended(); status != want {
		u.Fatalf("%s exited with status %d, want %d", p.Name, status, want)
	}
}

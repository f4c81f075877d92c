package bridge_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/bridge"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/sim/cloud"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// asBridge makes the test binary a bridge that calls one relay, with a server's certificate.
const asBridge = "REBOUND_TEST_AS_BRIDGE"

type alone struct {
	Dir, Relay string
	Speed      float64
}

func (a alone) open() (*bridge.Bridge, error) {
	upstream := relay.Upstream{Servers: []string{a.Relay}, TLS: must(identity.Load(a.Dir)).DialTLS()}
	return bridge.Open(bridge.Config{Dir: a.Dir, Upstream: upstream, Clock: clock.Clock{Speed: a.Speed}, Zone: time.UTC, Log: slog.Default()})
}

func TestMain(m *testing.M) {
	var a alone
	if json.Unmarshal([]byte(os.Getenv(asBridge)), &a) != nil {
		apitest.Main(m)
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if err := must(a.open()).Run(ctx); err != nil {
		log.Fatal(err)
	}
}

// nodeDir makes a gateway's directory.
func nodeDir(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "cluster")
	must(setup.Found(dir, setup.Cluster{Shards: 1, TimeZone: "UTC"}, []setup.Founder{{Name: "a", Addresses: must(setup.AddressesFrom("127.0.0.1"))}}))
	dir = filepath.Join(dir, "a")
	config := must(setup.LoadConfig(dir))
	config.Role, config.Checksum = identity.Gateway, ""
	must(0, os.WriteFile(filepath.Join(dir, "config.json"), must(json.Marshal(config)), 0o600))
	return dir
}

func TestAnAccountIsSavedOnlyWhenItIsInOrder(t *testing.T) {
	dir, files := nodeDir(t), t.TempDir()
	file := func(text string) string {
		f := must(os.CreateTemp(files, ""))
		defer f.Close()
		must(f.WriteString(text))
		return f.Name()
	}
	const header = "device_id,thermostat_id,variable_speed\n"
	secret := file(`{"api_key": "k", "refresh_token": "hidden"}`)
	good := map[string]string{
		"--driver": "ecobee", "--url": "https://maker.invalid", "--requests-per-min": "100", "--secret-file": secret,
		"--thermostats": file(header + "d1,101,no\n"), "--passwords": file("device_id,password\nd1,p1\nother,p2\n"),
	}
	run := func(name, flag, value string) (string, int) {
		args := []string{"bridge", "account", name, "--dir", dir}
		for f, v := range good {
			if f != flag {
				args = append(args, f, v)
			}
		}
		if value != "" {
			args = append(args, flag, value)
		}
		return rebound(t, "", args...)
	}
	for _, c := range [][3]string{
		{"--driver", "nest", "ecobee or openadr"}, {"--driver", "openadr", "--listen"}, {"--url", "http://maker.invalid", "https"},
		{"--requests-per-min", "", "allowance"}, {"--requests-per-min", "NaN", "allowance"}, {"--step-f", "5", "--step-f"},
		{"--secret-file", "", "--secret-file"}, {"--secret-file", file("hidden"), "api_key"}, {"--passwords", "", "d1 has no password"},
		{"--thermostats", file("device_id\nd1\n"), "columns"}, {"--thermostats", file(header + "d1,101,perhaps\n"), "line 2"},
		{"--thermostats", file(header + "d1,318324702718.0,no\n"), "saved as a number"},
		{"--thermostats", file(header + "d1,101,no\nd1,102,no\n"), "d1"}, {"--thermostats", file(header + "d1,\"1,2\",no\n"), "thermostat_id"},
	} {
		if out, status := run("first", c[0], c[1]); status != 2 || !strings.Contains(out, c[2]) || strings.Contains(out, "hidden") {
			t.Errorf("%s %s gave %d and: %s", c[0], c[1], status, out)
		}
	}
	node := alone{Dir: dir, Relay: "relay.invalid:1"}
	if _, err := node.open(); err == nil || !strings.Contains(err.Error(), "rebound bridge account") {
		t.Errorf("with no account: %v", err)
	}
	if out, status := run("first", "--thermostats", file("Device_ID;Thermostat_ID;Variable_Speed\r\nd1;101;No\r\n")); status != 0 {
		t.Errorf("a spreadsheet's list gave: %s", out)
	}
	succeed(t, "", "bridge", "account", "first", "--dir", dir, "--requests-per-min", "200")
	folder := must(bridge.FolderOf(dir, "first"))
	if s := must(folder.Load()); s.RequestsPerMin != 200 || len(s.Thermostats) != 1 || s.Thermostats[0].Password != "p1" {
		t.Errorf("%+v", s)
	}
	for _, path := range must(filepath.Glob(filepath.Join(string(folder), "*"))) {
		if must(os.Stat(path)).Mode().Perm()&0o077 != 0 {
			t.Errorf("others can read %s", path)
		}
	}
	run("second", "", "")
	if _, err := node.open(); err == nil || !strings.Contains(err.Error(), "d1 is in the accounts first and second") {
		t.Errorf("with a device in two accounts: %v", err)
	}
}

func TestAnAccountThatCannotBeOpenedCostsOnlyItself(t *testing.T) {
	node := alone{Dir: nodeDir(t), Relay: "127.0.0.1:1"}
	for _, name := range []string{"a", "b"} {
		must(0, must(bridge.FolderOf(node.Dir, name)).Save(oneEcobee(name), cloud.NewEcobee(1, time.UTC).Secret()))
	}
	must(0, os.WriteFile(filepath.Join(node.Dir, "accounts", "a", "account.json"), []byte("x"), 0o600))
	b := must(node.open())
	if stats, _ := b.Stats(); len(stats) != 2 || stats[0].Name != "b" || !stats[0].Sound || stats[1].Sound {
		t.Errorf("%+v", stats)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	must(0, b.Run(ctx))
}

func TestWhatRootSavesBelongsToTheBridgesUser(t *testing.T) {
	const user = 65534
	dir := t.TempDir()
	if os.Chown(dir, user, user) != nil {
		t.Skip("it needs root")
	}
	must(0, must(bridge.FolderOf(dir, "a")).Save(oneEcobee("d1"), cloud.NewEcobee(1, time.UTC).Secret()))
	must(0, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}

func oneEcobee(device string) bridge.Settings {
	return bridge.Settings{Driver: "ecobee", URL: "http://127.0.0.1:1", RequestsPerMin: 60, Thermostats: []bridge.Thermostat{{Device: device, ID: "101", Password: "-"}}}
}

func TestASecondBridgeIsToldOfTheFirst(t *testing.T) {
	node := alone{Dir: nodeDir(t), Relay: "127.0.0.1:1"}
	must(0, must(bridge.FolderOf(node.Dir, "a")).Save(oneEcobee("d1"), cloud.NewEcobee(1, time.UTC).Secret()))
	first := must(node.open())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	second := exec.CommandContext(ctx, must(os.Executable()))
	second.Env = append(os.Environ(), asBridge+"="+string(must(json.Marshal(node))))
	if out, _ := second.CombinedOutput(); !strings.Contains(string(out), "another bridge is running") || strings.Contains(string(out), "deleted") {
		t.Errorf("it said: %s", out)
	}
	cancel()
	must(0, first.Run(ctx))
}

// dispatcher signs in any device by its number, tells the time, and offers each a plan until it holds that.
type dispatcher struct {
	hub   *relay.Hub
	clock clock.Clock
	plan  atomic.Pointer[protocol.Plan]
	held  []atomic.Bool
}

func (d *dispatcher) Valid(relay.Grant) bool             { return true }
func (d *dispatcher) Subscribed(grid.Shard, []grid.Slot) {}

func (d *dispatcher) Authenticate(device, _ string) (relay.Grant, error) {
	return relay.Grant{Route: grid.Route{Slot: grid.Slot(must(strconv.Atoi(device)))}}, nil
}

func (d *dispatcher) Reports(batch relay.Reports) bool {
	batch.Each(d.Valid, func(slot grid.Slot, r *protocol.Report) {
		var reply protocol.Downlink
		if r.AskTime != 0 {
			reply.Time, reply.TimeEcho = d.clock.Now(), r.AskTime
		}
		if len(r.Notes) > 0 {
			reply.Recorded = r.Notes[len(r.Notes)-1].Number
		}
		if d.held[slot].Store(r.Held != 0); max(r.Held, r.Declined) == 0 {
			reply.Plan = d.plan.Load()
		}
		if reply != (protocol.Downlink{}) {
			d.hub.Send(grid.Route{Slot: slot}, &reply)
		}
	})
	d.hub.Flush()
	return true
}

// BenchmarkABridge runs a bridge's own process through 40 minutes, in which every thermostat signs in, is read, and is written a hold.
func BenchmarkABridge(b *testing.B) {
	const thermostats, speed, lasts = 50_000, 10, 40 * protocol.OneMinute
	maker, dir := cloud.NewEcobee(1, time.UTC), nodeDir(b)
	server := httptest.NewServer(maker)
	defer server.Close()
	settings := bridge.Settings{Driver: "ecobee", URL: server.URL, RequestsPerMin: 20_000, AtOnce: 32}
	for i := range thermostats {
		settings.Thermostats = append(settings.Thermostats, bridge.Thermostat{Device: strconv.Itoa(i), ID: strconv.Itoa(100_000_000 + i), Password: "-"})
		maker.Install(settings.Thermostats[i].ID, cloud.Thermostat{HeatPump: true})
	}
	must(0, must(bridge.FolderOf(dir, "a")).Save(settings, maker.Secret()))
	d := &dispatcher{clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(time.Now()), Speed: speed}, held: make([]atomic.Bool, thermostats)}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	d.hub = relay.NewHub(d, listener.Addr().String())
	defer d.hub.Close()
	d.hub.Own(0, 1)
	go d.hub.Serve(tls.NewListener(listener, must(identity.Load(dir)).ListenTLS(identity.Server)))

	process := exec.Command(must(os.Executable()))
	process.Env = append(os.Environ(), asBridge+"="+string(must(json.Marshal(alone{dir, listener.Addr().String(), speed}))), "GOMAXPROCS=1")
	process.Stderr = os.Stderr
	must(0, process.Start())
	moment := world.Moment{Room: device.Room{Indoor: 2000, Setpoint: 2000}, Lasts: 30 * protocol.Second, Up: true}
	for now := d.clock.Start; now < d.clock.Start.Add(lasts); now = now.Add(moment.Lasts) {
		at, _ := d.clock.When(now)
		time.Sleep(time.Until(at))
		for _, t := range settings.Thermostats {
			maker.Live(now, t.ID, moment)
		}
		if now == d.clock.Start.Add(10*protocol.OneMinute) {
			hold := protocol.Hold{From: now.Minute() + 25, Until: now.Minute() + 200, Offset: 150}
			d.plan.Store(&protocol.Plan{Version: 1, AdoptBy: hold.From, CutEnd: hold.From + 60, Hold: hold, Caps: hold.Caps(3000, hold.Until+30)})
		}
	}
	must(0, process.Process.Signal(syscall.SIGTERM))
	must(0, process.Wait())
	for i := range d.held {
		if !d.held[i].Load() {
			b.Fatalf("thermostat %d holds no plan, after %+v", i, maker.Counts())
		}
	}
	used := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(thermostats*lasts.Seconds()/used.Seconds(), "thermostats/core")
	b.ReportMetric(float64(process.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/thermostats, "KiB/thermostat")
	b.ReportMetric(float64(maker.Counts().Requests)/thermostats, "requests/thermostat")
}

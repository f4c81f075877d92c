package hub_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// street is three real servers, and homes that are set up with the hub's own commands.
type street struct {
	*testing.T
	cluster *local.Cluster
	admin   *client.Client
	clock   clock.Clock
	homes   []*home
	// mu guards the appliances, whose physics runs in the background.
	mu sync.Mutex
}

// home has one device, behind a hub.
type home struct {
	*appliance
	id      string
	dir     hub.Dir
	process *exec.Cmd
	booted  time.Time
	// offline cuts its way to the gateway.
	offline atomic.Bool
}

func rebound(t *testing.T, input string, args ...string) (string, int) {
	var out bytes.Buffer
	status := cli.Run(t.Context(), args, strings.NewReader(input), &out, &out)
	return out.String(), status
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// shortDir leaves room in a path for a socket's name.
func shortDir(t *testing.T) string {
	dir := must(os.MkdirTemp("", "hub"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// setUpStreet enrols and pairs some devices, each with a hub of its own or all together, and starts the clock.
func setUpStreet(t *testing.T, of []model, together bool, speed float64) *street {
	p, dir := startPeers(t), shortDir(t)
	s := &street{T: t, clock: clock.Clock{Start: protocol.InstantOf(time.Date(2027, 1, 18, 21, 0, 0, 0, time.UTC)), Speed: speed}}
	s.cluster = must(local.Start(t.Context(), local.Options{
		Dir: filepath.Join(dir, "cluster"), Servers: 3, Shards: 1, Clock: s.clock, Env: []string{apitest.AsProgram + "=1", "GOMAXPROCS=2"},
	}))
	t.Cleanup(s.cluster.Close)
	s.admin = must(client.New(s.cluster.Profile))
	t.Cleanup(s.admin.Close)

	homes, devices := "home_id,transformer_id,medical\n", "device_id,home_id,kind,rated_kw,capacity_kwh\n"
	for i, m := range of {
		homes += fmt.Sprintf("h%d,t,no\n", i)
		devices += fmt.Sprintf("d%d,h%[1]d,%s,%g,%s\n", i, kinds[m.Kind], m.Rated.KW(), strings.TrimPrefix(fmt.Sprint(float64(m.Capacity)/1000), "0"))
	}
	must(s.admin.ImportFleet(t.Context(), map[string][]byte{
		"transformers": []byte("transformer_id,feeder,kva\nt,f,75\n"), "homes": []byte(homes), "devices": []byte(devices),
	}, schema.ImportOptions{}))
	must(s.admin.ImportWeather(t.Context(), map[string][]byte{"weather": []byte("time,temp_c\n2027-01-18T18:00:00Z,-12\n2027-01-19T18:00:00Z,-12\n")}, schema.ImportOptions{}))
	passwords, _ := rebound(t, "", "credential", "export", "--profile", s.cluster.ProfilePath())
	var config hub.Config
	var folder int
	for i, m := range of {
		if !together {
			config, folder = hub.Config{}, i
		}
		h := &home{appliance: p.install(t, m, &config), id: fmt.Sprint("d", i), dir: hub.Dir(filepath.Join(dir, fmt.Sprint(folder)))}
		gateways := h.route(s.cluster.Servers()[i%3].MQTT) + "," + h.route(s.cluster.Servers()[(i+1)%3].MQTT)
		h.run(append(initFlags(&config), "init", "--gateways", gateways, "--ca", filepath.Join(dir, "cluster", identity.AuthorityFile)), "token", "The settings are in")
		if _, key, ok := strings.Cut(h.run(append(h.pairFlags(), "--id", h.id), passwords, "is paired as "+h.id), "  password  "); ok {
			h.Password = strings.TrimSpace(key)
		}
		s.homes = append(s.homes, h)
	}
	s.clock.Origin = time.Now().Add(300 * time.Millisecond)
	if err := s.admin.StartClock(t.Context(), schema.ClockStart{Origin: s.clock.Origin}); err != nil {
		t.Fatal(err)
	}
	var physics sync.WaitGroup
	physics.Go(s.live)
	t.Cleanup(physics.Wait)
	time.Sleep(time.Until(s.clock.Origin))
	return s
}

func newStreet(t *testing.T, of []model) *street {
	s := setUpStreet(t, of, false, 30)
	for _, h := range s.homes {
		s.boot(h)
	}
	for _, h := range s.homes {
		s.await(h.id+" reports", func() bool {
			report, _ := s.status(h)
			return report.At != 0
		})
	}
	return s
}

func initFlags(config *hub.Config) []string {
	return []string{
		"--zigbee2mqtt", config.Zigbee.URL, "--ocpp", config.OCPP.Listen, "--sunspec", config.SunSpec,
		"--home-assistant", config.HomeAssistant.URL, "--home-assistant-token-file", "-",
	}
}

func (a *appliance) pairFlags() []string {
	flags := []string{"pair", a.Name, "--password-file", "-", "--kw", fmt.Sprint(a.Rated.KW())}
	if a.Capacity != 0 {
		flags = append(flags, "--capacity-kwh", fmt.Sprint(float64(a.Capacity)/1000))
	}
	if a.Kind == driver.Thermostat {
		flags = append(flags, "--kind", "resistance")
	}
	if a.Kind == driver.Charger {
		flags = append(flags, "--charger", "--allow-ws")
	}
	if a.pairing.TemperatureSensor != "" {
		flags = append(flags, "--temperature-sensor", a.pairing.TemperatureSensor, "--restarts-at-c", "45")
	}
	return flags
}

func (h *home) run(args []string, input, says string) string {
	h.t.Helper()
	out, status := rebound(h.t, input, append([]string{"hub", "--dir", string(h.dir)}, args...)...)
	if status != 0 || !strings.Contains(out, says) {
		h.t.Fatalf("hub %v gave %d and:\n%s", args, status, out)
	}
	return out
}

// route returns the home's own way to a gateway.
func (h *home) route(gateway string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	h.t.Cleanup(func() { listener.Close() })
	carry := func(to, from net.Conn) {
		defer to.Close()
		for data := make([]byte, 4096); ; {
			n, err := from.Read(data)
			if err != nil || h.offline.Load() {
				return
			}
			_, _ = to.Write(data[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", gateway); err == nil {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

// asHub makes the test binary a hub, on a machine with no time service and a simulation's clock.
const asHub = "REBOUND_TEST_AS_HUB"

type computer struct {
	Dir     hub.Dir
	Started time.Time
	Clock   clock.Clock
}

func TestMain(m *testing.M) {
	var c computer
	if json.Unmarshal([]byte(os.Getenv(asHub)), &c) != nil {
		apitest.Main(m)
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	machine := hub.Machine{Boot: c.Started.String(), Started: c.Started, Clock: c.Clock, Synchronised: func() (time.Duration, bool) { return 0, false }}
	if err := hub.Run(ctx, c.Dir, machine, slog.Default()); err != nil {
		log.Fatal(err)
	}
}

// boot starts a home's computer.
func (s *street) boot(h *home) {
	h.booted = time.Now()
	s.restart(h)
}

// restart starts a home's hub.
func (s *street) restart(h *home) {
	h.process = exec.Command(must(os.Executable()))
	h.process.Env = append(os.Environ(), asHub+"="+string(must(json.Marshal(computer{h.dir, h.booted, s.clock}))), "GOMAXPROCS=1")
	h.process.Stderr = s.Output()
	start(s.T, h.process)
}

// end signals a home's hub, and waits until it has gone.
func (h *home) end(with syscall.Signal) {
	_ = h.process.Process.Signal(with)
	_ = h.process.Wait()
}

// cutPower darkens some homes for a time. Their hubs come back with no clock.
func (s *street) cutPower(d protocol.Millis, homes ...*home) {
	for _, h := range homes {
		h.end(syscall.SIGKILL)
	}
	s.each(func(h *home) { h.Dark = slices.Contains(homes, h) })
	time.Sleep(s.clock.Real(d))
	s.each(func(h *home) { h.Dark = false })
	for _, h := range homes {
		s.boot(h)
	}
}

// live runs the physics, and feeds the transformer's meter.
func (s *street) live() {
	const otherKW = 10
	var energy float64
	for last, metered := s.clock.Now(), s.clock.Now(); clock.Sleep(s.Context(), s.clock.Real(tick)); {
		now := s.clock.Now()
		s.each(func(h *home) {
			energy += h.Watts / 1000 * now.Sub(last).Seconds()
			h.live(now.Sub(last))
		})
		if last = now; now.Minute() > metered.Minute() {
			reading := schema.MeterReading{Transformer: "t", End: now.Minute().Start().Time(), IntervalS: 60, LoadKW: otherKW + energy/now.Sub(metered).Seconds()}
			go func() { _, _ = s.admin.FeedMeters(s.Context(), []schema.MeterReading{reading}) }()
			energy, metered = 0, now
		}
	}
}

func (s *street) each(do func(*home)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.homes {
		do(h)
	}
}

func (s *street) await(what string, condition func() bool) {
	s.Helper()
	apitest.Eventually(s.T, what, condition)
	s.Logf("%s: %s", s.clock.Now().Time().Format(time.TimeOnly), what)
}

func (s *street) status(h *home) (report protocol.Report, status hub.Status) {
	if all, _ := h.dir.Status(s.Context()); len(all) == 1 {
		return *cmp.Or(all[0].Report, &report), all[0]
	}
	return report, status
}

func (s *street) notes(h *home, kind string) (n int) {
	_ = s.admin.Record(s.Context(), schema.RecordQuery{Home: "h" + h.id[1:], Kind: kind}, func(schema.Entry) error {
		n++
		return nil
	})
	return n
}

func (s *street) alarmed(code, says string) bool {
	alarms, _ := s.admin.Alarms(s.Context())
	return slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.Code == code && strings.Contains(a.Message, says) })
}

// killOwner ends the server that owns the street's shard.
func (s *street) killOwner() {
	s.await("its owner is killed", func() bool {
		view, _ := s.admin.Cluster(s.Context())
		for _, server := range s.cluster.Servers() {
			if slices.ContainsFunc(view.Members, func(m schema.Member) bool { return m.Name == server.Name && m.Shards > 0 }) {
				server.Kill()
				return true
			}
		}
		return false
	})
}

func TestAnEventOnRealServers(t *testing.T) {
	t.Parallel()
	s := newStreet(t, slices.Concat(models[:5], models[6:7], models[8:]))
	event := must(s.admin.Call(t.Context(), schema.Call{
		RequestID: "peak", Start: s.clock.Now().Add(6 * protocol.OneMinute).Time(), DurationMin: 45, AllAvailable: true, ReboundCeilingPct: 300,
	}))
	if event.AdmittedKW <= 0 {
		t.Fatalf("%+v", event)
	}
	var used []*home
	next := func(what string, is func(*home, protocol.Report) bool) *home {
		s.await(what, func() bool {
			i := slices.IndexFunc(s.homes, func(h *home) bool {
				report, _ := s.status(h)
				s.mu.Lock()
				defer s.mu.Unlock()
				return !slices.Contains(used, h) && report.Mode == protocol.ModePlan && is(h, report)
			})
			if i >= 0 {
				used = append(used, s.homes[i])
			}
			return i >= 0
		})
		return used[len(used)-1]
	}
	offline := next("a thermostat is set back", func(h *home, _ protocol.Report) bool { return h.Kind == driver.Thermostat && h.Setting < h.own-1 })
	s.await("that is recorded", func() bool { return s.notes(offline, "held") > 0 })
	offline.offline.Store(true)
	offline.end(syscall.SIGKILL)
	s.restart(offline)
	s.killOwner()
	unpaired := next("the battery covers its home", func(h *home, r protocol.Report) bool { return h.Watts < 0 && r.Power < 0 })
	overriding := next("another thermostat follows a plan", func(h *home, _ protocol.Report) bool { return h.Kind == driver.Thermostat })
	s.mu.Lock()
	overriding.Turn, overriding.own = new(overriding.turned), overriding.turned
	s.mu.Unlock()
	s.await("the override is recorded", func() bool { return s.notes(overriding, "override") > 0 })
	overriding.run([]string{"status", "--json"}, "", `"mode":3`)
	unpaired.run([]string{"unpair", unpaired.id}, "", "has its resident's own setting")
	dark := next("a third device follows a plan", func(*home, protocol.Report) bool { return true })
	s.cutPower(2*protocol.OneMinute, dark)
	s.await("its power cut is recorded, and it follows its plan again", func() bool {
		report, _ := s.status(dark)
		return s.notes(dark, "power_cut") == 1 && report.Mode != protocol.ModeNormal && report.At != 0
	})
	s.await("the silent hub is named", func() bool { return s.alarmed("hub_silent", "in: h"+offline.id[1:]+".") })
	if report, status := s.status(offline); status.Offline == "" || report.Mode != protocol.ModePlan && report.Mode != protocol.ModeFloor {
		t.Errorf("after a crash with no link, its status is %+v, and it reports %+v", status, report)
	}

	for _, h := range s.homes {
		h.end(syscall.SIGTERM)
	}
	s.await("every resident has their own setting", func() (all bool) {
		all = true
		s.each(func(h *home) { all = all && math.Abs(h.Setting-h.own) < 0.01 })
		return all
	})
	for _, h := range s.homes {
		if n := s.notes(h, "override"); n != map[bool]int{true: 1}[h == overriding] {
			t.Errorf("%s has %d overrides in the record", h.id, n)
		}
	}
}

func TestAPickupOnRealServers(t *testing.T) {
	t.Parallel()
	s := newStreet(t, slices.Concat(models[:3], models[8:10]))
	// All five together would pass this.
	if err := s.admin.Derate(t.Context(), "t", schema.Derate{LimitKW: 22}); err != nil {
		t.Fatal(err)
	}
	must(s.admin.Protect(t.Context(), schema.Protect{RequestID: "standing"}))
	for _, h := range s.homes {
		s.await(h.id+" has a pickup", func() bool {
			memory, _ := device.FileStore(filepath.Join(string(h.dir), "devices", h.id+".memory")).Load()
			return memory.Plan != nil && memory.Plan.Pickup != nil
		})
		h.offline.Store(true)
	}
	s.cutPower(3*protocol.OneMinute, s.homes...)
	s.await("every home picks up with no link, and they take turns", func() bool {
		running := 0
		for _, h := range s.homes {
			report, _ := s.status(h)
			if report.Mode != protocol.ModeFallback || report.At != 0 {
				return false
			}
			running += min(int(report.Power), 1)
		}
		return 0 < running && running < len(s.homes)
	})
	for _, h := range s.homes {
		h.offline.Store(false)
	}
	for _, h := range s.homes {
		s.await(h.id+"'s power cut is recorded", func() bool { return s.notes(h, "power_cut") == 1 })
	}
}

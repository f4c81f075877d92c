package bridge_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/bridge"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cloud"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func rebound(t testing.TB, input string, args ...string) (string, int) {
	var out bytes.Buffer
	status := cli.Run(t.Context(), args, strings.NewReader(input), &out, &out)
	return out.String(), status
}

func succeed(t testing.TB, input string, args ...string) string {
	t.Helper()
	out, status := rebound(t, input, args...)
	if status != 0 {
		t.Errorf("%v gave %d and:\n%s", args, status, out)
	}
	return out
}

// utility has a simulated town, whose thermostats are behind a stand-in cloud and a real bridge.
type utility struct {
	*testing.T
	world *world.World
	cloud *cloud.Ecobee
	url   string
	dir   string
	admin *client.Client
	clock clock.Clock
	// statement is the one that was issued.
	statement schema.Statement

	mu      sync.Mutex
	process *exec.Cmd
	// said has the bridge's reports with news, by device, until the world has taken them. Logged is all else that it has logged.
	said   map[string][]protocol.Report
	logged strings.Builder
}

// Live implements world.Cloud.
func (u *utility) Live(now protocol.Instant, id string, m world.Moment) ([]device.Entry, []protocol.Report) {
	u.mu.Lock()
	said := u.said[id]
	delete(u.said, id)
	u.mu.Unlock()
	return u.cloud.Live(now, "serial-"+id, m), said
}

// enrol does as docs/bridge.md says.
func (u *utility) enrol(cluster *local.Cluster) {
	u.admin = must(client.New(cluster.Profile))
	u.Cleanup(u.admin.Close)
	thermostats := "device_id,thermostat_id,variable_speed\n"
	for _, d := range u.world.Fleet(u.world.Part(0, 1)).Devices {
		number, _ := world.ParseDevice(d.ID)
		if timed, varies := u.world.HasTimedThermostat(number.Home()); timed && number.IsHeater() {
			thermostats += fmt.Sprintf("%s,serial-%[1]s,%s\n", d.ID, map[bool]string{true: "yes", false: "no"}[varies])
			u.cloud.Install("serial-"+d.ID, cloud.Thermostat{HeatPump: d.Kind == grid.HeatPump})
		}
	}
	file := func(name string, text []byte) string {
		path := filepath.Join(u.TempDir(), name)
		must(0, os.WriteFile(path, text, 0o600))
		return path
	}
	invited := must(cluster.Add(u.Context(), "bridge1", identity.Gateway))
	invited.Kill()
	u.dir = invited.Dir
	succeed(u, succeed(u, "", "credential", "export", "--profile", cluster.ProfilePath()),
		"bridge", "account", "ecobee", "--dir", u.dir, "--driver", "ecobee", "--url", u.url, "--requests-per-min", "60",
		"--thermostats", file("thermostats.csv", []byte(thermostats)), "--secret-file", file("secret.json", u.cloud.Secret()), "--passwords", "-")
}

// startBridge returns once the process has begun, and gives a channel that is closed when all that it logged has been read.
func (u *utility) startBridge() <-chan struct{} {
	process := exec.Command(must(os.Executable()), "bridge", "--dir", u.dir, "--json", "--log-level", "debug", "--stop-with-stdin")
	process.Env = append(os.Environ(), apitest.AsProgram+"=1", "GOMAXPROCS=2")
	must(process.StdinPipe())
	lines, ended := bufio.NewScanner(must(process.StderrPipe())), make(chan struct{})
	must(0, process.Start())
	u.mu.Lock()
	defer u.mu.Unlock()
	u.process = process
	go func() {
		defer close(ended)
		for lines.Scan() {
			var line struct {
				Time        time.Time
				Msg, Device string
				Report      protocol.Report
			}
			reports := json.Unmarshal(lines.Bytes(), &line) == nil && line.Msg == bridge.ReportMessage
			line.Report.At = u.clock.At(line.Time)
			if u.mu.Lock(); reports {
				u.said[line.Device] = append(u.said[line.Device], line.Report)
			} else {
				fmt.Fprintln(&u.logged, lines.Text())
			}
			u.mu.Unlock()
		}
		_ = process.Wait() // it was killed
	}()
	return ended
}

func (u *utility) killBridge() {
	u.mu.Lock()
	defer u.mu.Unlock()
	_ = u.process.Process.Kill() // it may have ended
}

// until waits for an hour and a minute, counted from the midnight before the run.
func (u *utility) until(ctx context.Context, hour, minute int) {
	year, month, day := u.world.Start.Time().In(u.world.Location).Date()
	at, _ := u.clock.When(protocol.InstantOf(time.Date(year, month, day, hour, minute, 0, 0, u.world.Location)))
	clock.Sleep(ctx, time.Until(at))
}

func (u *utility) alarmed(ctx context.Context, code string) bool {
	alarms, _ := u.admin.Alarms(ctx)
	return slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.Code == code })
}

const town = `
seed: 7702
run: {start: d1 15:00, end: d2 06:50, clock_speedup_x: 300}
grid:
  limit_x_nameplate: 1.6
  feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 6, kva: 50, homes_each: 20}]}]
links: {unreachable_spell_s: {uniform: [60, 900]}}
devices: {pct_on_timed_holds: 100}
timeline:
- {at: d1 16:30, do: call_event, event: E1, start: d1 17:00, duration_min: 90, ask_kw_per_home: 1.5}
- {at: d1 17:40, do: extend_event, event: E1, by_min: -30}
`

// watch runs the bridge, does what is done to it and its cloud, and has the homes paid.
func (u *utility) watch(ctx context.Context, stage live.Stage) {
	u.clock = stage.Clock
	u.until(ctx, 15, 1)
	var writes int
	u.cloud.Change(func(c *cloud.Conditions) {
		*c = cloud.Conditions{Delay: 90 * protocol.Second, LossPct: 3, FailurePct: 2, PerMinute: 50}
		c.Accepted = func() {
			u.mu.Lock()
			writes++
			kills := writes == 20 || writes == 70
			if u.mu.Unlock(); kills {
				u.killBridge()
			}
		}
	})
	var lives int
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for ; ctx.Err() == nil && lives < 9; lives++ {
			ended := u.startBridge()
			select {
			case <-ctx.Done():
				u.killBridge()
				<-ended
			case <-ended:
			}
		}
	})
	defer func() {
		if keeping.Wait(); lives != 3 {
			u.Errorf("the bridge lived %d times, and was to be killed twice", lives)
		}
	}()
	for minute := 0; minute <= 55; minute += 5 {
		if u.until(ctx, 17, minute); u.alarmed(ctx, "at_risk") {
			u.Errorf("a restart is at risk %d minutes into the cut", minute)
		}
	}
	u.cloud.Change(func(c *cloud.Conditions) { c.Down = true })
	if u.until(ctx, 18, 40); !u.alarmed(ctx, "cloud_down") {
		u.Error("no alarm names the cloud")
	}
	u.cloud.Change(func(c *cloud.Conditions) { c.Down = false })
	if u.until(ctx, 19, 10); u.alarmed(ctx, "cloud_down") {
		u.Error("the alarm has outlasted its cause")
	}
	u.until(ctx, 24+6, 0)
	err := ctx.Err()
	for issue := (schema.Issue{Programme: "winter", Until: u.clock.Now().Add(-protocol.Hour).Time()}); u.statement.ID == "" && clock.Sleep(ctx, time.Second); {
		u.statement, err = u.admin.IssueStatement(context.WithoutCancel(ctx), issue, false)
	}
	if err != nil {
		u.Error(err)
	}
}

func TestAnEventThroughABridgeThatIsKilledAndACloudThatFails(t *testing.T) {
	short.Skip(t)
	w := world.New(must(scenario.Parse([]byte(town), "", scenario.Options{})))
	u := &utility{T: t, world: w, cloud: cloud.NewEcobee(1, w.Location), said: map[string][]protocol.Report{}}
	server := httptest.NewServer(u.cloud)
	defer server.Close()
	w.Cloud, u.url = u, server.URL
	run, tallies, err := live.RunLocal(t.Context(), w, live.Local{
		Out: t.TempDir(), Progress: io.Discard, Cluster: local.Options{Shards: 2, Env: []string{apitest.AsProgram + "=1", "GOMAXPROCS=2"}},
		Watch: u.watch,
		Started: func(cluster *local.Cluster) {
			u.enrol(cluster)
			must(0, u.admin.SetProgramme(t.Context(), schema.Programme{
				Name: "winter", From: w.Start.Time().AddDate(0, -1, 0), Until: w.Start.Time().AddDate(0, 1, 0), Currency: "USD", RatePerKWh: "1",
			}))
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	result := judge.Conclude(run, tallies...)
	e := result.Events[0]
	t.Logf("admitted %.2f, firm %.2f, mean %.2f and reported %.2f kW a home; the cloud counts %+v; guards failed: %v", e.Admitted, *e.Firm, *e.Mean, *e.Reported, u.cloud.Counts(), result.GuardsFailed)
	if !result.PromisesHeld() || result.AddedOverloadTransformers > 0 || e.Admitted < 0.3 || *e.Mean < e.Admitted {
		t.Errorf("%+v\n%s", result.Violations, strings.Join(result.Findings, "\n"))
	}
	if gave := *e.Mean * float64(w.Homes); u.statement.SettledKWh < 0.75*gave || u.statement.SettledKWh > 1.25*gave {
		t.Errorf("homes gave %.0f kWh in the hour, and the statement is %+v", gave, u.statement)
	}
	t.Logf("%+v", u.statement)
	if log := u.logged.String(); strings.Contains(log, "stand-in-") || t.Failed() {
		t.Errorf("the bridge logged:\n%s", log)
	}
}

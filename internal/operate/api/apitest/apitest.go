// Package apitest gives tests of what operators touch a real cluster, with a small living fleet.
package apitest

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// AsProgram makes the test binary act as the rebound command, so that servers are real processes.
const AsProgram = "REBOUND_TEST_AS_PROGRAM"

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

// usualSpeed is that of town.yaml.
const usualSpeed = 40

//go:embed town.yaml
var town []byte

// Main is the TestMain of a package that starts servers with AsProgram set.
func Main(m *testing.M) {
	if os.Getenv(AsProgram) != "" {
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(runApart(m))
}

// runApart keeps the key that a backup makes out of the user's own settings.
func runApart(m *testing.M) int {
	dir, err := os.MkdirTemp("", "rebound-settings-")
	if err = errors.Join(err, os.Setenv("XDG_CONFIG_HOME", dir)); err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	return m.Run()
}

// Town is the fleet of town.yaml on three servers.
type Town struct {
	*local.Cluster
	Admin *client.Client
}

// Start runs the town until the test ends. It returns once the scenario's own event has been called.
// Each of more is another line of its scenario.
func Start(t *testing.T, more ...string) Town {
	t.Helper()
	return StartAfter(t, 0, usualSpeed, more...)
}

// StartAfter is Start for a test that must not be outrun by the clock. The town's past is played in virtual time, and it goes on at some speed.
func StartAfter(t *testing.T, past time.Duration, speed int, more ...string) Town {
	t.Helper()
	text := strings.Replace(string(town), fmt.Sprint("clock_speedup_x: ", usualSpeed), fmt.Sprint("clock_speedup_x: ", speed), 1)
	running := RunAfter(t, text+strings.Join(more, "\n"), past)
	Eventually(t, "the scenario's event is admitted", func() bool {
		events, _ := running.Admin.Events(t.Context())
		return len(events) > 0 && events[0].AdmittedKW > 0
	})
	return running
}

// Run runs any scenario until the test ends.
func Run(t *testing.T, text string) Town {
	t.Helper()
	return RunAfter(t, text, 0)
}

// RunAfter is Run, with the first part of the scenario played in virtual time.
func RunAfter(t *testing.T, text string, past time.Duration) Town {
	t.Helper()
	short.Skip(t)
	s, err := scenario.Parse([]byte(text), "", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	started, ended := make(chan *local.Cluster, 1), make(chan struct{})
	var runErr error
	options := live.Local{
		Out: t.TempDir(), Progress: io.Discard,
		Cluster: local.Options{Shards: 2, Env: []string{AsProgram + "=1", "GOMAXPROCS=2"}},
		Started: func(cluster *local.Cluster) { started <- cluster },
	}
	w := world.New(s)
	if past > 0 {
		options.From = protocol.InstantOf(w.Start.Time().Add(past))
	}
	go func() {
		defer close(ended)
		_, _, runErr = live.RunLocal(t.Context(), w, options)
	}()
	t.Cleanup(func() { <-ended })

	var running Town
	select {
	case running.Cluster = <-started:
	case <-ended:
		t.Fatalf("the town did not start: %v", runErr)
	}
	if running.Admin, err = client.New(running.Profile); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		running.Admin.Close()
		if err := running.Agreed(); err != nil {
			t.Error(err)
		}
	})
	return running
}

// Eventually waits for a condition.
func Eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(patience); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

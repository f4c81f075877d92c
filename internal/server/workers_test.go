package server_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// withWorkers starts and loads a cluster, and waits until each worker owns a shard.
func withWorkers(t *testing.T, servers, workers int) *utility {
	u := start(t, local.Options{Servers: servers, Workers: workers, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 1}})
	u.load()
	u.awaitOwning(u.Workers()...)
	return u
}

// awaitOwning waits until each of some workers owns a shard, and every shard has an owner that answers.
func (u *utility) awaitOwning(workers ...*local.Process) {
	u.Helper()
	u.eventually("the workers own shards", func() bool {
		owners := u.owners()
		return !slices.Contains(owners, "") && !slices.ContainsFunc(workers, func(p *local.Process) bool { return !slices.Contains(owners, p.Name) })
	})
}

func (u *utility) owners() (names []string) {
	for _, shard := range must(u.admin.Cluster(u.ctx))(u).Shards {
		names = append(names, shard.Owner)
	}
	return names
}

func TestWorkersRunEventsAndMayFailAtAnyTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 3, 3)
	devices, workers := u.connect(u.Servers()...), u.Workers()
	go keepReporting(u.ctx, devices)
	u.awaitArmed(u.call(u.admin, smallCall("first", "f0")).ID)

	workers[0].Kill()
	workers[1].Pause()
	u.awaitArmed(u.call(u.admin, smallCall("second", "f1", "f2")).ID)
	u.eventually("both are alarmed of", func() bool { return u.hasAlarm("worker_down:worker1") && u.hasAlarm("worker_down:worker2") })
	if shown := u.run(0, "cluster", "show", "--profile", u.ProfilePath()); !strings.Contains(shown, "WORKER") || !strings.Contains(shown, "down") {
		t.Errorf("the cluster is shown as:\n%s", shown)
	}

	workers[1].Resume()
	u.check(workers[0].Start())
	u.awaitOwning(workers...)
	u.eventually("every device reports again", func() bool { return must(u.admin.Status(u.ctx))(u).Reporting == len(devices) })
}

func TestAWorkerIsDrainedMovedToStoppedAndRemoved(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 1, 2)
	first, second := u.Workers()[0], u.Workers()[1]
	u.check(u.admin.DrainMember(u.ctx, first.Name, true))
	if owners := u.owners(); slices.Contains(owners, first.Name) {
		t.Errorf("after the drain the owners are %v", owners)
	}
	u.expect(schema.Conflict, u.admin.MoveShards(u.ctx, schema.ShardMove{Shards: []int{1}, To: first.Name}))
	u.check(u.admin.DrainMember(u.ctx, first.Name, false))
	u.awaitOwning(first, second)

	before := must(u.admin.Cluster(u.ctx))(u).Shards[0]
	u.check(u.admin.MoveShards(u.ctx, schema.ShardMove{Shards: []int{1}, To: "server1"}))
	if after := must(u.admin.Cluster(u.ctx))(u).Shards[0]; after.Epoch <= before.Epoch {
		t.Errorf("a move left %+v as %+v", before, after)
	}

	first.Stop()
	u.check(u.admin.RemoveMember(u.ctx, second.Name))
	u.awaitExit(second, 3)
	u.eventually("the server owns everything", func() bool { return slices.Equal(slices.Compact(u.owners()), []string{"server1"}) })
	if left := must(u.admin.Cluster(u.ctx))(u).Workers; len(left) != 1 || left[0].Name != first.Name {
		t.Errorf("the workers are %+v", left)
	}
	_, err := u.admin.AddMember(u.ctx, schema.NewMember{Name: first.Name, Address: first.Peer, Gateway: true})
	u.expect(schema.Conflict, err)
}

func TestAWorkerRunsOnThroughARestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := withWorkers(t, 1, 1)
	old.vouchForClocks()
	path := old.saveBackup()
	old.check(old.admin.MoveShards(old.ctx, schema.ShardMove{Shards: []int{1}, To: "server1"}))
	lost := must(old.admin.Cluster(old.ctx))(old).Shards[0]
	old.Servers()[0].Kill()
	u, said := old.restoreAt(path, old.Servers()[0].Peer)
	if !strings.Contains(said, "worker1") || !strings.Contains(said, "removals of gateways and workers") {
		t.Errorf("the restore does not say which workers have access again:\n%s", said)
	}
	u.eventually("the worker owns shard 1 of the restored cluster", func() bool { return u.owners()[0] == "worker1" })
	if now := must(u.admin.Cluster(u.ctx))(u).Shards[0]; now.Epoch <= lost.Epoch {
		t.Errorf("epoch %d follows %d", now.Epoch, lost.Epoch)
	}
	u.connect(u.Servers()...)
}

func TestWorkersFollowARotationOfTheAuthority(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 1, 1)
	old := must(tls.Dial("tcp", u.Workers()[0].Peer, must(identity.Load(u.Servers()[0].Dir))(u).DialWorkersTLS()))(u)
	defer old.Close()
	answers := bufio.NewReader(old)
	answered := func() bool {
		_, _ = io.WriteString(old, "GET / HTTP/1.1\r\nHost: worker\r\n\r\n") // a failure shows in the read
		response, err := http.ReadResponse(answers, nil)
		return err == nil && response.Body.Close() == nil
	}
	for _, step := range []string{schema.StepBegin, schema.StepSwitch, schema.StepFinish} {
		if !answered() {
			t.Fatalf("a connection of the old authority's is broken before %s", step)
		}
		u.run(0, "cluster", "rotate", "authority", step, "--yes", "--profile", u.ProfilePath())
		u.Profile = must(client.LoadConfig(u.ProfilePath()))(u)
		u.admin = u.via(u.Servers()...)
		u.eventually("the worker follows", func() bool { return len(must(u.admin.Keys(u.ctx))(u).NodesBehind) == 0 })
	}
	if answered() {
		t.Error("the worker still answers a connection that the old authority let in")
	}
	if cluster := must(u.admin.Cluster(u.ctx))(u); len(cluster.Gateways) > 0 {
		t.Errorf("the gateways are %v", cluster.Gateways)
	}
}

func TestAWorkersCertificateOpensNoneOfTheServersCalls(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 1, 1)
	worker := u.Workers()[0]
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(identity.Load(worker.Dir))(u).DialTLS(), DisableKeepAlives: true}}
	for _, path := range []string{"/lane/0", fmt.Sprintf("/%d/call/host", store.FormatVersion), fmt.Sprintf("/%d/call/join", store.FormatVersion)} {
		response, err := web.Post("https://"+u.Servers()[0].Peer+path, "", bytes.NewReader(nil))
		u.check(err)
		if response.Body.Close(); response.StatusCode != http.StatusForbidden {
			t.Errorf("%s answered %s", path, response.Status)
		}
	}
	if conn, err := tls.Dial("tcp", worker.Relay, must(identity.Load(u.Servers()[0].Dir))(u).DialTLS()); err == nil {
		conn.Close()
		t.Error("a worker passed for a server")
	}
}

func TestAWorkersDrainIsRecordedAndGuardedLikeAServers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 1, 1)
	worker, sent := u.Workers()[0], time.Now()
	time.Sleep(300 * time.Millisecond) // more than a request takes to arrive
	drain := func() error { return u.admin.WithRequestID("drain").DrainMember(u.ctx, worker.Name, true) }
	u.check(drain())
	u.expect(schema.Conflict, u.admin.FirstSent(sent).DrainMember(u.ctx, worker.Name, false))
	u.check(u.admin.DrainMember(u.ctx, worker.Name, false))
	u.awaitOwning(worker)
	if u.check(drain()); must(u.admin.Cluster(u.ctx))(u).Workers[0].Draining {
		t.Error("a repeated drain undid the resume")
	}
	var details []string
	u.check(u.admin.Record(u.ctx, schema.RecordQuery{}, func(e schema.Entry) error {
		details = append(details, e.Action.Detail)
		return nil
	}))
	if !slices.Contains(details, "asked to drain worker worker1") || !slices.Contains(details, "asked to resume worker worker1") {
		t.Errorf("the record has %q", details)
	}
}

func TestALateReadingUndoesNoCorrectionThatAnEarlierOwnerTook(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := withWorkers(t, 1, 2)
	reading := func(kW float64) []schema.MeterReading {
		return []schema.MeterReading{{Transformer: "f0-t0", End: evening, IntervalS: 60, LoadKW: kW}}
	}
	sent := time.Now()
	time.Sleep(300 * time.Millisecond)
	must(u.admin.FeedMeters(u.ctx, reading(52)))(u)
	for _, heir := range []string{"worker1", "worker2", "server1"} {
		u.check(u.admin.MoveShards(u.ctx, schema.ShardMove{To: heir}))
		if late := must(u.admin.FirstSent(sent).FeedMeters(u.ctx, reading(12)))(u); !strings.Contains(fmt.Sprint(late), "overtaken") {
			t.Errorf("%s answered %+v", heir, late)
		}
	}
}

package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func leadsControl(m schema.Member) bool { return m.Control }

func without(servers []*local.Process, lost ...*local.Process) []*local.Process {
	return slices.DeleteFunc(servers, func(p *local.Process) bool { return slices.Contains(lost, p) })
}

func (u *utility) destroy(p *local.Process) {
	p.Kill()
	u.check(os.RemoveAll(p.StoreDir()))
}

func TestAcknowledgedEventsSurviveTheLossOfAnyMinority(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 5)
	u.load()
	// The worst two to lose: the one that decides the event, and one that owns part of it.
	leader := u.member(leadsControl)
	owner := u.member(func(m schema.Member) bool { return m.Name != leader.Name && m.Transformers > 0 })
	survivors := without(u.Servers(), leader, owner)
	u.connect(survivors...)

	first := u.call(u.via(leader), smallCall("first"))
	changed := must(u.via(owner).Change(u.ctx, first.ID, schema.ChangeRequest{RequestID: "shorter", ByMin: -10}))(t)
	u.destroy(leader)
	u.destroy(owner)

	for _, p := range survivors {
		events := must(u.via(p).Events(u.ctx))(t)
		if len(events) != 1 || events[0].AdmittedKW != first.AdmittedKW || !events[0].End.Equal(changed.Event.End) {
			t.Fatalf("%s has %+v, and the operator was told %+v", p.Name, events, changed.Event)
		}
	}
	u.awaitArmed(first.ID)
	next := smallCall("next")
	next.Start = first.End.Add(8 * time.Hour)
	u.call(u.admin, next)
}

func TestAWholeClusterPowerLossNeedsEveryServerOrAnAdmin(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first"))
	servers := u.Servers()
	for _, p := range servers {
		p.Kill()
	}

	u.check(servers[0].Start())
	u.check(servers[1].Start())
	one := u.via(servers[0])
	u.eventually("the gate waits for the third server", func() bool {
		gate := must(one.ForceGate(u.ctx, schema.ForceGate{}))(t)
		return !gate.Open && slices.Equal(gate.Missing, []string{servers[2].Name})
	})
	_, err := u.once(servers[0], u.Profile.Token).Events(u.ctx)
	u.expect(schema.Unavailable, err)
	if status := must(one.Status(u.ctx))(t); status.Health.State != schema.Down {
		t.Errorf("a gated server's health is %+v", status.Health)
	}
	must(one.ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true}))(t)
	if events := must(one.Events(u.ctx))(t); len(events) != 1 || events[0].AdmittedKW != event.AdmittedKW {
		t.Errorf("got %+v, and the operator was told %+v", events, event)
	}
}

func TestForcingTheGateAgainReachesAServerThatStartedLate(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	servers := u.Servers()
	for _, p := range servers {
		p.Kill()
	}
	asked, late := servers[0], servers[1]
	u.check(errors.Join(asked.Start(), late.Start()))
	u.eventually("the gate waits only for the third server", func() bool {
		return slices.Equal(must(u.via(asked).ForceGate(u.ctx, schema.ForceGate{}))(t).Missing, []string{servers[2].Name})
	})
	must(u.via(asked).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true}))(t)

	// One gate is now open and the other shut, as when the first attempt misses a server.
	late.Kill()
	u.check(late.Start())
	u.eventually("a repeat opens the other gate", func() bool {
		_, _ = u.via(asked).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true}) // refused until the two have met
		return must(u.via(late).ForceGate(u.ctx, schema.ForceGate{}))(t).Open
	})
	must(u.via(asked).Events(u.ctx))(t)
}

func TestAServerThatIsCutOffGivesNoStaleAnswer(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	deposed := u.member(leadsControl)
	rest := without(u.Servers(), deposed)
	alone := u.once(deposed, u.Profile.Token)
	u.check(alone.MoveShards(u.ctx, schema.ShardMove{To: deposed.Name}))
	for _, p := range rest {
		u.check(u.via(p).InjectFault(u.ctx, schema.Fault{Block: &[]string{deposed.Name}}))
	}
	u.check(alone.InjectFault(u.ctx, schema.Fault{Block: &[]string{rest[0].Name, rest[1].Name}}))

	u.check(u.via(rest...).Derate(u.ctx, "f0-t0", schema.Derate{RequestID: "derate", LimitKW: 60}))
	_, err := alone.Ledger(u.ctx, "f0-t0", schema.Span{})
	u.expect(schema.Unavailable, err)

	for _, p := range u.Servers() {
		u.check(u.via(p).InjectFault(u.ctx, schema.Fault{Block: &[]string{}}))
	}
	if got := must(u.via(deposed).Ledger(u.ctx, "f0-t0", schema.Span{}))(t).Transformer.LimitKW; got != 60 {
		t.Errorf("after the partition the limit is %g kW", got)
	}
}

func TestAServerWhoseClockJumpsIsNamedAndKeepsTheTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	wrong := u.member(func(m schema.Member) bool { return m.Shards > 0 })
	u.check(u.via(wrong).InjectFault(u.ctx, schema.Fault{ClockStepS: 7200}))
	u.member(func(m schema.Member) bool { return m.Name == wrong.Name && m.ClockAheadS == 7200 })
	status := must(u.via(wrong).Status(u.ctx))(t)
	if status.Health.State != schema.Degraded || status.Now.After(evening.Add(time.Hour)) {
		t.Errorf("it says that it is %v, and its health is %+v", status.Now, status.Health)
	}
	u.awaitArmed(u.call(u.via(wrong), smallCall("first")).ID)
}

func TestARestoreKeepsTheRecordAndRaisesTheGeneration(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := simulated(t, 1)
	old.load()
	old.vouchForClocks()
	devices := old.connect(old.Servers()...)
	event := old.call(old.admin, smallCall("first", "f0"))
	old.awaitArmed(event.ID)
	plans := old.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan]
	backup := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	old.check(old.plainBackup(backup))
	old.check(backup.Close())
	lost := old.call(old.admin, smallCall("lost", "f1"))
	old.Servers()[0].Kill()

	dir := filepath.Join(t.TempDir(), "restored")
	must(setup.Restore(dir, backup.Name(), 0, []setup.Founder{{Name: "spare", Addresses: old.Servers()[0].Addresses}}))(t)
	u := start(t, local.Options{Dir: dir})
	if u.Profile.CAPEM != old.Profile.CAPEM {
		t.Error("devices would not trust the restored cluster")
	}
	if got := u.record(schema.RecordQuery{Event: event.ID})[schema.EntryPlan]; len(got) < len(plans) {
		t.Errorf("the record has %d plans, and had %d", len(got), len(plans))
	}
	u.eventually("every device on f1 has said what it holds", func() bool {
		for _, d := range devices {
			d.repeat()
		}
		return !slices.ContainsFunc(must(u.admin.Alarms(u.ctx))(t), func(a schema.Alarm) bool { return a.Code == "restore_pending" && a.Feeder == "f1" })
	})
	next := u.call(u.admin, smallCall("next", "f1"))
	if next.ID <= lost.ID {
		t.Errorf("a new event is number %d, and devices may hold plans for a lost event %d", next.ID, lost.ID)
	}
	generation := must(u.admin.Cluster(u.ctx))(t).Generation
	if plan := u.record(schema.RecordQuery{Event: next.ID})[schema.EntryPlan][0]; generation == 0 || plan.Version.Generation() != generation {
		t.Errorf("a new plan is of generation %d, and the cluster of %d", plan.Version.Generation(), generation)
	}
}

func TestAServerWithAFullDiskStopsAndLosesNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	full := u.member(leadsControl)
	u.connect(without(u.Servers(), full)...)
	first := u.call(u.via(full), smallCall("first", "f0"))
	_ = u.once(full, u.Profile.Token).InjectFault(u.ctx, schema.Fault{DiskFull: true}) // it may stop before it answers
	u.awaitExit(full, 1)
	if log := string(must(os.ReadFile(full.LogPath()))(t)); !strings.Contains(log, "make room") || strings.Contains(log, "panic") {
		t.Error("the server did not say why it stopped")
	}
	second := u.call(u.admin, smallCall("second", "f1"))

	u.check(full.Start())
	u.awaitHealthy(3)
	u.destroy(without(u.Servers(), full)[0])
	if events := must(u.via(full).Events(u.ctx))(t); len(events) != 2 || events[0].AdmittedKW != second.AdmittedKW || events[1].AdmittedKW != first.AdmittedKW {
		t.Errorf("got %+v, and the operator was told %+v and %+v", events, first, second)
	}
}

func TestADeafServerIsNotCountedOn(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	asked, other, deaf := u.Servers()[0], u.Servers()[1], u.Servers()[2]
	u.awaitHealthy(3)
	unsafeToStop := func(p *local.Process) func() bool {
		return func() bool {
			verdict, err := u.via(asked).SafeToStop(u.ctx, p.Name)
			return err == nil && !verdict.Safe
		}
	}

	// The server asked is in touch with both others, but they could not go on without it.
	u.check(u.via(other).InjectFault(u.ctx, schema.Fault{Block: &[]string{deaf.Name}}))
	u.eventually("a detour", func() bool {
		alarms, err := u.via(asked).Alarms(u.ctx)
		return err == nil && slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.ID == "link_down:"+other.Name+":"+deaf.Name })
	})
	u.eventually("the only link between two servers may not stop", unsafeToStop(asked))

	u.check(u.via(asked).InjectFault(u.ctx, schema.Fault{Block: &[]string{deaf.Name}}))
	u.eventually("half of the working pair may not stop", unsafeToStop(other))
	u.eventually("health names the deaf server", func() bool {
		health := must(u.via(asked).Cluster(u.ctx))(t).Health
		return health.ServersUp == 2 && slices.Contains(health.Problems, deaf.Name+" is running, but does not hear this server")
	})
	u.eventually("the deaf server may stop", func() bool {
		verdict, err := u.via(asked).SafeToStop(u.ctx, deaf.Name)
		return err == nil && verdict.Safe
	})
}

func TestAReleaseIsConfirmedOnlyOnceItHasReachedTheHome(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	u.awaitArmed(u.call(u.admin, smallCall("first")).ID)
	// These two lose each other, and both keep their groups through the third.
	leader := u.member(leadsControl)
	owner := u.member(func(m schema.Member) bool { return m.Name != leader.Name && m.Transformers > 0 })
	u.check(u.via(leader).InjectFault(u.ctx, schema.Fault{Block: &[]string{owner.Name}}))
	u.check(u.via(owner).InjectFault(u.ctx, schema.Fault{Block: &[]string{leader.Name}}))
	bridge := u.via(without(u.Servers(), leader, owner)...)

	var releases sync.WaitGroup
	for _, home := range town(3, 1).Homes {
		releases.Go(func() {
			err := u.once(leader, u.Profile.Token).ReleaseHome(u.ctx, home.ID, schema.Release{Reason: "cold"})
			if schema.CodeOf(err) == schema.Unavailable {
				return
			}
			var newest protocol.Plan
			err = errors.Join(err, bridge.Record(u.ctx, schema.RecordQuery{Home: home.ID}, func(e schema.Entry) error {
				if e.Plan != nil {
					newest = *e.Plan
				}
				return nil
			}))
			if err != nil || len(newest.Caps) > 0 {
				t.Errorf("%s was released, and its plans are not lifted: %v", home.ID, err)
			}
		})
	}
	releases.Wait()
}

func TestATokenThatWasJustReplacedIsKnownToGatedServers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	replaced := u.Profile.Token
	time.Sleep(3 * time.Second) // until no other entry comes to carry the commit index to the disks
	u.Profile.Token = must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "admin", Role: schema.RoleAdmin}))(t).Token
	for _, server := range u.Servers() {
		server.Kill()
	}
	for _, server := range u.Servers()[:2] {
		u.check(server.Start())
	}
	for _, server := range u.Servers()[:2] {
		must(u.via(server).ForceGate(u.ctx, schema.ForceGate{}))(t)
		if _, err := u.once(server, replaced).ForceGate(u.ctx, schema.ForceGate{}); err == nil {
			t.Errorf("%s takes the token that was replaced", server.Name)
		}
	}
}

package server_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func (u *utility) recorded(detail string) bool {
	return slices.ContainsFunc(u.record(schema.RecordQuery{})[schema.EntryAction], func(e schema.Entry) bool { return strings.Contains(e.Action.Detail, detail) })
}

func TestAGateForcedOverAnOldDiskStartsAGeneration(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	behind, forgetful, missing, old := u.Servers()[0], u.Servers()[1], u.Servers()[2], t.TempDir()
	forgetful.Kill()
	u.check(os.CopyFS(old, os.DirFS(forgetful.StoreDir())))
	u.check(forgetful.Start())
	u.check(forgetful.WaitReady(u.ctx))
	behind.Kill()
	leaked := must(u.via(missing).ResetDevice(u.ctx, "f2-t0-h0-hp"))(t)
	missing.Kill()
	forgetful.Kill()
	u.check(os.RemoveAll(forgetful.StoreDir()))
	u.check(os.CopyFS(forgetful.StoreDir(), os.DirFS(old)))
	u.check(forgetful.Start())
	u.check(behind.Start())

	// The disks are so slow that the request is over before there is a majority.
	slow := func(ms float64) {
		for _, p := range u.Servers()[:2] {
			u.eventually("the disk's pace is set", func() bool { return u.via(p).InjectFault(u.ctx, schema.Fault{FsyncMs: &ms}) == nil })
		}
	}
	slow(1500)
	u.eventually("the gate is forced", func() bool {
		_, err := u.via(behind).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true})
		return err == nil
	})
	slow(0)
	u.check(behind.WaitReady(u.ctx))
	u.eventually("the record says who forced it", func() bool { return u.recorded("forced the start-up gate") })
	if shown := must(u.admin.Home(u.ctx, "f0-t0-h0"))(t).Devices[0]; !shown.PlanUnknown || must(u.admin.Cluster(u.ctx))(t).Generation == 0 {
		t.Errorf("there is no new generation, or a device that has not spoken is shown as %+v", shown)
	}
	if !must(u.admin.Release(u.ctx, "f1-t0-h0", schema.Release{Force: true}))(t).Released {
		t.Error("a home that may hold a lost plan was not released")
	}
	if must(u.admin.ResetDevice(u.ctx, leaked.Device))(t) == leaked {
		t.Error("a password was given out twice")
	}
	u.check(u.admin.RemoveMember(u.ctx, "a-gateway-that-was-lost"))
	u.connect(behind, forgetful)
	u.eventually("every device has said what it holds", func() bool { return !u.alarmed("restore_pending") })
	u.awaitArmed(u.call(u.admin, smallCall("after", "f0")).ID)
}

func TestASalvageIsDatedByItsShardsToo(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	u.connect(u.Servers()...)
	event := u.call(u.admin, smallCall("first", "f0"))
	u.awaitArmed(event.ID)
	u.Servers()[0].Kill()
	path := filepath.Join(t.TempDir(), "backup")
	u.run(0, "backup", "salvage", path, "--dir", u.Servers()[0].Dir, "--accept-loss", "--plain")
	if taken := must(backup.Verify(path))(t).Taken; !taken.After(event.CalledAt) {
		t.Errorf("it is dated %v, by the last action, though its shards have acknowledgements from later", taken)
	}
}

func TestASalvageOfAServerThatWasDownShowsThatTheBackupIsNewer(t *testing.T) {
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	down, path := u.Servers()[2], filepath.Join(t.TempDir(), "salvaged")
	down.Kill()
	u.check(u.admin.SetMedical(u.ctx, lateHome, true))
	daily := must(backup.Verify(u.saveBackup()))(t)
	said := u.run(0, "backup", "salvage", path, "--dir", down.Dir, "--accept-loss", "--plain")
	if salvaged := must(backup.Verify(path))(t); !salvaged.Taken.Before(daily.Taken) || strings.Contains(said, "or later") || !strings.Contains(said, "restore the latest") {
		t.Errorf("the backup is of %v, and the salvage says:\n%s", daily.Taken, said)
	}
}

func TestARemovalThatIsCutShortStillRevokes(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 3})
	u.awaitHealthy(3)
	kept, removed := u.Servers()[0], u.Servers()[2]
	caller, hangUp := context.WithCancel(u.ctx)
	go func() { _ = u.via(kept).RemoveMember(caller, removed.Name) }() // it is given up below
	for leaving := false; !leaving; {
		members := must(u.via(kept).Cluster(u.ctx))(t).Members
		leaving = !slices.ContainsFunc(members, func(m schema.Member) bool { return m.Name == removed.Name && m.Voter })
	}
	hangUp()
	u.awaitExit(removed, statusRemoved)
	u.eventually("its certificate is refused", func() bool { return u.refused(removed.Dir, kept.Peer) })
}

func TestAFounderThatWasRemovedWhileOffExits(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	founder, second := u.Servers()[0], must(u.Add(u.ctx, "second", identity.Server))(t)
	must(u.Add(u.ctx, "third", identity.Server))(t)
	u.awaitHealthy(3)
	founder.Kill()
	u.eventually("it is removed", func() bool { return u.via(second).RemoveMember(u.ctx, founder.Name) == nil })
	u.check(founder.Start())
	u.awaitExit(founder, statusRemoved)
}

func TestAGatewayAtTheWrongPortIsNotToldThatItIsRemoved(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Gateways: 1})
	if u.refused(u.Nodes()[1].Dir, u.Servers()[0].Peer) {
		t.Error("it would exit for good")
	}
}

func TestAnotherClustersSecretsAreRefused(t *testing.T) {
	t.Parallel()
	u, other := start(t, local.Options{Servers: 1}), start(t, local.Options{Servers: 1})
	server := u.Servers()[0]
	server.Kill()
	u.check(os.WriteFile(filepath.Join(server.Dir, "secrets.json"), must(os.ReadFile(filepath.Join(other.Servers()[0].Dir, "secrets.json")))(t), 0o600))
	if said := u.run(1, "server", "--dir", server.Dir); !strings.Contains(said, "secrets.json belongs to another cluster") {
		t.Errorf("it said %s", said)
	}
}

func TestALocalClusterStartsAgainAfterARemoval(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3})
	u.awaitHealthy(3)
	removed := u.Servers()[2]
	u.check(u.via(u.Servers()[0]).RemoveMember(u.ctx, removed.Name))
	u.Close()
	start(t, local.Options{Dir: filepath.Dir(removed.Dir)}).awaitHealthy(2)
}

func TestAServerFromBeforeAForcingEndsNoNodeThatWasInvitedSince(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	present, missing, first := u.Servers()[:2], u.Servers()[2], u.Nodes()[3]
	u.check(u.admin.RemoveMember(u.ctx, first.Name))
	u.awaitExit(first, statusRemoved)
	u.eventually("all know of the removal", func() bool { return u.refused(first.Dir, missing.Relay) })
	missing.Stop()
	present[1].Kill()
	u.check(present[1].Start())
	u.eventually("the gate is forced", func() bool {
		gate, err := u.via(present[1]).ForceGate(u.ctx, schema.ForceGate{AcceptLoss: true})
		return err == nil && gate.Open
	})
	invitation := must(u.via(present...).AddMember(u.ctx, schema.NewMember{Name: first.Name, Address: "127.0.0.1", Gateway: true}))(t)
	second := filepath.Join(t.TempDir(), "second")
	u.check(must(setup.ParseInvitation(invitation.Token))(t).Join(second))
	for _, p := range present {
		p.Kill()
	}

	u.check(missing.Start())
	u.eventually("it has read its log", func() bool {
		_, err := u.once(missing, u.Profile.Token).Cluster(u.ctx)
		return err == nil && u.refused(first.Dir, missing.Relay)
	})
	if u.refused(second, missing.Relay) {
		t.Error("a member is told that it has been removed")
	}
}

func TestARefusedRemovalSaysWhyAndStaysRefused(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3})
	u.awaitHealthy(3)
	asked, kept, down := u.Servers()[0], u.Servers()[1], u.Servers()[2]
	down.Kill()
	u.eventually("it is missed", func() bool {
		status, err := u.via(asked).Status(u.ctx)
		return err == nil && slices.Contains(status.Health.Problems, down.Name+" is out of reach")
	})
	removal := u.via(asked).WithRequestID("removal")
	first := removal.RemoveMember(u.ctx, kept.Name)
	if u.expect(schema.Conflict, first); !strings.Contains(first.Error(), "majority") {
		t.Errorf("it was refused with: %v", first)
	}
	u.expect(schema.Conflict, u.via(asked).RemoveMember(u.ctx, kept.Name))
	u.check(down.Start())
	u.awaitHealthy(3)
	if again := removal.RemoveMember(u.ctx, kept.Name); again == nil || again.Error() != first.Error() {
		t.Errorf("its repeat got %v", again)
	}
	u.awaitHealthy(3)
}

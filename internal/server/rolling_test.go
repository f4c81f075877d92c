package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARunningClusterIsUpgradedOneNodeAtATime(t *testing.T) {
	released, this := releasedProgram(t, lastRelease), must(os.Executable())(t)
	t.Parallel()
	u := beginUpgrade(t, local.Options{Servers: 3, Gateways: 1, Binary: released})
	u.extendPatience()
	u.admin = u.via(u.Servers()...)
	u.cutting = must(u.admin.Change(u.ctx, u.cutting.ID, schema.ChangeRequest{ByMin: 60}))(t).Event
	first, second, third, gateway := u.Servers()[0], u.Servers()[1], u.Servers()[2], u.Nodes()[3]
	before, shift := u.kept(), u.startShift()
	// Pebble gives its format in the name of a file.
	storeFormat := func(server *local.Process) string {
		return filepath.Ext(must(filepath.Glob(filepath.Join(server.StoreDir(), "marker.format-version.*")))(t)[0])
	}
	formerFormat := storeFormat(first)

	u.replace(first, this, shift)
	u.leadFrom(first, shift) // the others apply what this release proposes
	u.expectUnfinished(first, second.Name, third.Name, gateway.Name)
	u.replace(second, this, shift)
	u.replace(gateway, this, shift)
	u.leadFrom(third, shift) // and the other way round
	u.replace(third, this, shift)
	u.eventually("an alarm says that the upgrade is unfinished", func() bool { return u.alarmed("upgrade_unfinished") })

	if storeFormat(first) != formerFormat {
		t.Error("the store's format rose before the level")
	}
	u.replace(first, released, shift)
	u.replace(gateway, released, shift)
	u.leadFrom(first, shift) // from this release's checkpoints and saved models
	u.expectUnfinished(second, first.Name, gateway.Name)
	u.replace(first, this, shift)
	u.replace(gateway, this, shift)

	killed := u.killAsTheLevelRises()
	shift.await()
	u.replace(killed, this, shift)
	shift.end()

	for _, server := range u.Servers() {
		u.admin = u.via(server)
		shift.expectAll(u.admin)
		u.expectSettledAsBefore(before)
		u.eventually("the store's format rises", func() bool { return storeFormat(server) > formerFormat })
		if got := must(u.admin.Cluster(u.ctx))(t).Upgrade; got.Level != int(wire.CurrentFormat) {
			t.Errorf("%s has the upgrade at %+v", server.Name, got)
		}
	}
	u.admin = u.via(u.Servers()...)
	if rows := u.settle(u.cutting); len(rows) == 0 {
		t.Error("the event that ran through the upgrade has no rows")
	}
	u.expectPaid(before)
	u.expectOneRecord()

	killed.Stop()
	killed.Binary = released
	u.check(killed.Start())
	u.awaitExit(killed, 1)
	u.awaitLogged(killed, refusedVersion)
}

func TestRowsThatBecomeFinalDuringAnUpgradeOutlastARollback(t *testing.T) {
	released, this := releasedProgram(t, lastRelease), must(os.Executable())(t)
	t.Parallel()
	u := beginUpgrade(t, local.Options{Servers: 1, Binary: released})
	u.Servers()[0].Kill()
	u.run(this)
	final := u.settle(u.cutting)
	for _, program := range []string{released, this} {
		u.Servers()[0].Kill()
		u.run(program)
		rows := u.settlement(u.cutting.ID)
		if changed := lacks(final, rows); changed != "" || len(rows) != len(final) || program == this && !reflect.DeepEqual(rows, final) {
			t.Errorf("%s has other rows: %s", program, changed)
		}
		for i, row := range rows[:min(len(rows), len(final))] {
			if !row.Final || row.ReductionKWh != final[i].ReductionKWh {
				t.Fatalf("%s has %+v in place of %+v", program, row, final[i])
			}
		}
	}
}

func TestAnUpgradeIsFinishedWithoutAnAbsentServerOnlyOnRequest(t *testing.T) {
	released, this := releasedProgram(t, lastRelease), must(os.Executable())(t)
	t.Parallel()
	u := startEarlier(t, local.Options{Servers: 3, Binary: released})
	u.load()
	upgraded, absent := u.Servers()[:2], u.Servers()[2]
	for _, server := range upgraded {
		u.restartOn(server, this)
	}
	absent.Stop()
	u.admin = u.via(upgraded...)
	if _, err := u.once(upgraded[0], u.Profile.Token).FinishUpgrade(u.ctx, schema.FinishUpgrade{}); err == nil || !strings.Contains(err.Error(), absent.Name) {
		t.Fatalf("got %v, want a refusal that names %s", err, absent.Name)
	}
	if verdict := u.verifyBackupWith(released); !strings.Contains(verdict, "whole") {
		t.Errorf("before the level rose, the earlier release said of a backup: %s", verdict)
	}
	must(u.admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{WithoutAbsent: true}))(t)
	u.eventually("the earlier release refuses a backup by its version", func() bool { return strings.Contains(u.verifyBackupWith(released), refusedVersion) })
	must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "ana", Role: schema.RoleViewer}))(t)

	u.check(absent.Start())
	u.eventually("the earlier release stops", func() bool { return !absent.Running() })
	u.awaitLogged(absent, "upgrade this server")
	u.restartOn(absent, this)
	if operators := must(u.via(absent).Operators(u.ctx))(t); len(operators) != 2 {
		t.Errorf("the last server to be upgraded has the operators %+v", operators)
	}
}

// Its groups are too young to have checkpoints of their own.
func TestAServerOfTheLastReleaseGetsANewDiskInMidUpgrade(t *testing.T) {
	released, this := releasedProgram(t, lastRelease), must(os.Executable())(t)
	t.Parallel()
	u := startEarlier(t, local.Options{Servers: 3, Binary: released})
	u.load()
	upgraded, old := u.Servers()[:2], u.Servers()[2]
	for _, server := range upgraded {
		u.restartOn(server, this)
	}
	u.destroy(old)
	u.check(old.Start())
	u.check(old.WaitReady(u.ctx))
	if got, want := must(u.via(old).Status(u.ctx))(t).Homes, must(u.via(upgraded...).Status(u.ctx))(t).Homes; got != want {
		t.Errorf("it has %v homes, and the others %v", got, want)
	}
}

func (u *utility) verifyBackupWith(program string) string {
	backup := must(os.Create(filepath.Join(u.TempDir(), "backup")))(u)
	u.check(errors.Join(u.plainBackup(backup), backup.Close()))
	verdict, _ := exec.Command(program, "backup", "verify", backup.Name()).CombinedOutput() // a refusal is a verdict too
	return string(verdict)
}

// extendPatience is for a test with many restarts.
func (u *utility) extendPatience() {
	ctx, cancel := context.WithTimeout(u.Context(), 3*patience)
	u.Cleanup(cancel)
	u.ctx = ctx
}

// restartOn restarts a node as the manual says.
func (u *utility) restartOn(node *local.Process, program string) {
	u.Helper()
	u.eventually("it is safe to stop "+node.Name, func() bool {
		return node.Role == identity.Gateway || must(u.admin.SafeToStop(u.ctx, node.Name))(u).Safe
	})
	node.Stop()
	node.Binary = program
	u.check(node.Start())
	u.check(node.WaitReady(u.ctx))
}

func (u *upgrade) replace(node *local.Process, program string, s *shift) {
	u.Helper()
	u.restartOn(node, program)
	s.await()
}

// leadFrom has one server own everything for a while.
func (u *upgrade) leadFrom(leader *local.Process, s *shift) {
	u.Helper()
	u.gatherGroupsOn(leader)
	u.member(func(m schema.Member) bool { return m.Name == leader.Name && m.Shards == 3 })
	s.await()
	saved := u.now().Add(6 * time.Minute)
	u.eventually("its owners have saved their totals", func() bool { return u.now().After(saved) })
	for _, code := range []string{"models_lost", "owner_failed"} {
		if u.alarmed(code) {
			u.Errorf("with %s as the owner, there is the alarm %s", leader.Name, code)
		}
	}
	for _, server := range without(u.Servers(), leader) {
		u.check(u.admin.DrainMember(u.ctx, server.Name, false))
	}
}

func (u *upgrade) expectUnfinished(upgraded *local.Process, behind ...string) {
	u.Helper()
	admin := u.via(upgraded)
	u.eventually(fmt.Sprint("the upgrade lacks only ", behind), func() bool {
		return reflect.DeepEqual(must(admin.Cluster(u.ctx))(u).Upgrade, schema.Upgrade{Level: int(wire.CurrentFormat) - 1, Latest: int(wire.CurrentFormat), Behind: behind})
	})
	_, err := admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{WithoutAbsent: true})
	u.expect(schema.Conflict, err)
}

// killAsTheLevelRises kills the control group's leader, which has the request, before all shards have the new level.
func (u *upgrade) killAsTheLevelRises() *local.Process {
	leader := u.member(func(m schema.Member) bool { return m.Control })
	others := without(u.Servers(), leader)
	admin, witness := u.via(append([]*local.Process{leader}, others...)...), u.via(others[0])
	delaySyncs := func(ms float64) {
		for _, server := range others {
			u.check(u.via(server).InjectFault(u.ctx, schema.Fault{FsyncMs: &ms}))
		}
	}
	delaySyncs(100)
	var finishing errgroup.Group
	finishing.Go(func() error {
		_, err := admin.FinishUpgrade(u.ctx, schema.FinishUpgrade{})
		return err
	})
	u.eventually("the level rises", func() bool { return must(witness.Cluster(u.ctx))(u).Upgrade.Level == int(wire.CurrentFormat) })
	leader.Kill()
	delaySyncs(0)
	u.check(finishing.Wait())
	return leader
}

func (u *upgrade) expectSettledAsBefore(before kept) {
	u.Helper()
	after := u.kept()
	if lost := lacks(kept{Settled: after.Settled, Passwords: after.Passwords}, kept{Settled: before.Settled, Passwords: before.Passwords}); lost != "" {
		u.Errorf("the upgrade changed what was final: %s", lost)
	}
	u.expectPaid(before)
	u.expectRecorded(after.Record, before.Record)
}

// expectOneRecord compares the rows that each server has written, under both releases.
func (u *upgrade) expectOneRecord() {
	u.check(u.admin.SetFreeze(u.ctx, schema.Freeze{Frozen: true}))
	u.eventually("all servers have the same record", func() bool {
		var records [][]schema.Entry
		for _, server := range u.Servers() {
			u.admin = u.via(server)
			records = append(records, u.answers().Record)
		}
		return len(slices.CompactFunc(records, func(a, b []schema.Entry) bool { return reflect.DeepEqual(a, b) })) == 1
	})
}

// shift is an operator who calls, cancels and adds colleagues without a pause, through a client that retries.
type shift struct {
	*upgrade
	// working ends with the first request that fails.
	working context.Context
	group   *errgroup.Group
	rounds  atomic.Int64
	over    atomic.Bool
	// cancelled has each round's event.
	cancelled []protocol.EventID
}

func (u *upgrade) startShift() *shift {
	s, desk := &shift{upgrade: u}, u.via(u.Servers()...)
	s.group, s.working = errgroup.WithContext(u.ctx)
	s.group.Go(func() error {
		for n := 0; !s.over.Load(); n++ {
			desk.Prefer(u.Servers()[n%3].URL())
			if err := s.round(desk, n); err != nil {
				return fmt.Errorf("round %d: %w", n, err)
			}
			s.rounds.Add(1)
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
	return s
}

func (s *shift) round(desk *client.Client, n int) error {
	status, err := desk.Status(s.working)
	if err != nil {
		return err
	}
	call := smallCall(fmt.Sprint("call-", n), "f2")
	call.Start = status.Now.Truncate(time.Minute).Add(time.Hour)
	event, err := desk.Call(s.working, call)
	if err != nil {
		return err
	}
	if event.AdmittedKW <= 0 {
		return fmt.Errorf("the call was %s: %s", event.Decision, event.Reason)
	}
	if _, err := desk.Change(s.working, event.ID, schema.ChangeRequest{Cancel: true}); err != nil {
		return err
	}
	s.cancelled = append(s.cancelled, event.ID)
	_, err = desk.PutOperator(s.working, schema.Operator{Name: fmt.Sprint("colleague-", n), Role: schema.RoleViewer})
	return err
}

// await waits for a whole round through each server.
func (s *shift) await() {
	s.Helper()
	enough := s.rounds.Load() + 4
	s.eventually("the operator has been served", func() bool {
		s.Helper()
		s.check(context.Cause(s.working))
		return s.rounds.Load() >= enough
	})
}

func (s *shift) end() {
	s.over.Store(true)
	s.check(s.group.Wait())
}

// expectAll requires each confirmed change to have been made, and once.
func (s *shift) expectAll(via *client.Client) {
	var cancelled []protocol.EventID
	for _, event := range must(via.Events(s.ctx))(s) {
		switch {
		case event.ID <= s.cutting.ID:
		case event.Cancelled:
			cancelled = append(cancelled, event.ID)
		default:
			s.Errorf("event %d is not cancelled", event.ID)
		}
	}
	if slices.Sort(cancelled); !slices.Equal(cancelled, s.cancelled) {
		s.Errorf("the events %v were called and cancelled, and the cluster has %v", s.cancelled, cancelled)
	}
	if got := len(must(via.Operators(s.ctx))(s)); got != 2+len(s.cancelled) {
		s.Errorf("%d operators were added to 2, and there are %d", len(s.cancelled), got)
	}
}

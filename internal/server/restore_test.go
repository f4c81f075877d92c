package server_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/backup"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// run runs a command that needs no server, and returns what it printed.
func (u *utility) run(status int, args ...string) string {
	u.Helper()
	var out strings.Builder
	if got := cli.Run(u.ctx, args, nil, &out, &out); got != status {
		u.Fatalf("rebound %v exited with %d, want %d:\n%s", args, got, status, &out)
	}
	return out.String()
}

// plainBackup takes one through the API, and opens it.
func (u *utility) plainBackup(to io.Writer) error {
	taker := backup.Credential(must(client.LoadConfig(u.ProfilePath()))(u).Token)
	return backup.Seal(u.ctx, to, taker, func() []age.Recipient { return nil }, func(w io.Writer) error { return u.admin.Backup(u.ctx, w) })
}

func (u *utility) saveBackup() string {
	u.Helper()
	var data bytes.Buffer
	path := filepath.Join(u.TempDir(), "backup")
	u.check(u.plainBackup(&data))
	u.check(os.WriteFile(path, data.Bytes(), 0o600))
	return path
}

// restoreAt restores a backup to one server, and returns it with what the command said.
func (u *utility) restoreAt(path, address string) (*utility, string) {
	u.Helper()
	dir := filepath.Join(u.TempDir(), "restored")
	said := u.run(0, "restore", path, "--dir", dir, "--server", "spare="+address)
	return start(u.TB, local.Options{Dir: dir}), said
}

func vacantAddress(t *testing.T) string {
	server := start(t, local.Options{Servers: 1}).Servers()[0]
	server.Kill()
	return server.Peer
}

func TestAnEventThatHadNotBegunWaitsAfterARestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := simulated(t, 1)
	old.load()
	old.vouchForClocks()
	old.connect(old.Servers()...)
	wanted, dropped := old.call(old.admin, smallCall("wanted", "f0")), old.call(old.admin, smallCall("dropped", "f1"))
	old.check(old.admin.SetSettings(old.ctx, schema.Settings{TimeZone: "UTC", AlarmWebhook: old.Servers()[0].URL()}))
	path := old.saveBackup()
	if must(old.admin.Cluster(old.ctx))(t).LastBackup.IsZero() {
		t.Error("the time of the backup was not kept")
	}
	leaked := must(old.admin.ResetDevice(old.ctx, "f2-t0-h0-hp"))(t)
	old.Servers()[0].Kill()

	u, said := old.restoreAt(path, vacantAddress(t)) // where the old devices cannot find it
	for _, want := range []string{"18 Jan 2027 21:0", "admin (admin)", "Event not begun", "event confirm", "webhook is off"} {
		if !strings.Contains(said, want) {
			t.Errorf("restore did not say %q:\n%s", want, said)
		}
	}
	if must(u.admin.Settings(u.ctx))(t).AlarmWebhook != "" || !u.alarmed("webhook_dropped") || !u.alarmed("event_unconfirmed") {
		t.Error("the webhook is still set, or an alarm is missing")
	}
	if shown := must(u.admin.Home(u.ctx, "f0-t0-h0"))(t).Devices[0]; !shown.PlanUnknown || len(shown.Plans) > 0 {
		t.Errorf("a device that has not spoken is shown as %+v", shown)
	}
	if must(u.admin.ResetDevice(u.ctx, leaked.Device))(t) == leaked {
		t.Error("a password was given out twice")
	}
	u.connect(u.Servers()...)
	u.eventually("every device has said what it holds", func() bool { return !u.alarmed("restore_pending") })

	must(u.admin.Change(u.ctx, dropped.ID, schema.ChangeRequest{Cancel: true}))(t)
	_, err := u.admin.Change(u.ctx, dropped.ID, schema.ChangeRequest{Confirm: true})
	u.expect(schema.Conflict, err)
	confirm := schema.ChangeRequest{RequestID: "confirm", Confirm: true}
	next := must(u.admin.Change(u.ctx, wanted.ID, confirm))(t).Event
	if next.AdmittedKW <= 0 || !next.End.Equal(wanted.End) || must(u.admin.Change(u.ctx, wanted.ID, confirm))(t).Event.ID != next.ID {
		t.Errorf("confirming gave %+v, or its retry another event", next)
	}
	u.awaitArmed(next.ID)
	_, err = u.admin.Change(u.ctx, wanted.ID, schema.ChangeRequest{Confirm: true})
	if u.expect(schema.Conflict, err); u.alarmed("event_unconfirmed") {
		t.Error("the alarm outlasts its events")
	}
}

func TestOneDiskOfThreeBecomesABackup(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := simulated(t, 3)
	old.load()
	old.check(old.admin.SetFreeze(old.ctx, schema.Freeze{Frozen: true, Reason: "last words"}))
	last, path := old.member(leadsControl), filepath.Join(t.TempDir(), "backup")
	if said := old.run(1, "backup", "salvage", path, "--dir", last.Dir, "--accept-loss"); !strings.Contains(said, "stop its server") {
		t.Errorf("a running server's disk gave %q", said)
	}
	for _, p := range old.Servers() {
		p.Kill()
	}
	old.run(2, "backup", "salvage", path, "--dir", last.Dir)
	old.run(0, "backup", "salvage", path, "--dir", last.Dir, "--accept-loss", "--plain")
	u, _ := old.restoreAt(path, last.Peer)
	if devices := u.connect(u.Servers()...); len(devices) != 60 || must(u.admin.Status(u.ctx))(t).Freeze.Reason != "last words" {
		t.Errorf("%d devices came back, or the last change did not", len(devices))
	}

	sound := must(os.ReadFile(path))(t)
	for at := bytes.IndexByte(sound, '\n'); at < len(sound); at += len(sound) / 40 {
		flipped := bytes.Clone(sound)
		flipped[at] ^= 4
		for _, damaged := range [][]byte{flipped, sound[:at], slices.Concat(sound, sound[at:])} {
			u.check(os.WriteFile(path, damaged, 0o600))
			if _, err := backup.Verify(path); err == nil || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("damage at byte %d of %d gave %v", at, len(sound), err)
			}
		}
	}
	dir := filepath.Join(t.TempDir(), "refused")
	u.run(1, "restore", path, "--dir", dir)
	if _, err := os.Stat(dir); err == nil {
		t.Error("a refused restore left a directory")
	}
}

func TestARunningGatewayFollowsARestoreToNewAddresses(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	old := start(t, local.Options{Servers: 1, Gateways: 1})
	old.load()
	path, gateway := old.saveBackup(), old.Nodes()[1]
	old.Servers()[0].Kill()

	u, _ := old.restoreAt(path, vacantAddress(t))
	invitation := must(u.admin.AddMember(u.ctx, schema.NewMember{Name: gateway.Name, Address: "127.0.0.1", Gateway: true}))(t)
	u.check(must(setup.ParseInvitation(invitation.Token))(t).Join(gateway.Dir))
	u.connect(gateway)
}

package server_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// refused reports whether the listener at address turns away the certificate in dir.
func (u *utility) refused(dir, address string) bool {
	conn := must(tls.Dial("tcp", address, must(identity.Load(dir))(u).DialTLS()))(u)
	defer conn.Close()
	_ = conn.NetConn().(*net.TCPConn).CloseWrite() // so that one who accepts it hangs up too
	_, err := io.ReadAll(conn)
	return identity.IsRevoked(err)
}

func TestRemovedAndReplacedNodesAreTurnedAway(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	kept, removed, replaced, gateway := u.Nodes()[0], u.Nodes()[1], u.Nodes()[2], u.Nodes()[3]
	if u.refused(removed.Dir, kept.Peer) || u.refused(gateway.Dir, kept.Relay) {
		t.Fatal("a member is refused")
	}
	u.check(u.admin.RemoveMember(u.ctx, gateway.Name))
	u.awaitExit(gateway, statusRemoved)
	u.expect(schema.NotFound, u.admin.RemoveMember(u.ctx, "stranger"))

	// An invitation alone revokes nothing, since it may never be used.
	replaced.Kill()
	u.eventually("the server is missed", func() bool { return must(u.via(kept).Cluster(u.ctx))(t).Health.ServersUp == 2 })
	oldDir := filepath.Join(t.TempDir(), "old")
	u.check(os.Rename(replaced.Dir, oldDir))
	invitation := must(u.via(kept).AddMember(u.ctx, schema.NewMember{Name: replaced.Name, Address: replaced.Peer}))(t)
	if u.refused(oldDir, kept.Peer) {
		t.Error("a server was refused before its replacement had joined")
	}
	u.check(must(setup.ParseInvitation(invitation.Token))(t).Join(replaced.Dir))
	u.check(replaced.Start())
	u.eventually("the old certificate is refused", func() bool { return u.refused(oldDir, kept.Peer) })
	u.awaitHealthy(3)

	// One that was off when it was removed finds out, also from servers that have restarted since.
	removed.Kill()
	u.check(u.admin.RemoveMember(u.ctx, removed.Name))
	kept.Stop()
	u.check(kept.Start())
	u.check(kept.WaitReady(u.ctx))
	if !u.refused(removed.Dir, kept.Peer) || !u.refused(removed.Dir, kept.Relay) {
		t.Error("a removed server is let in")
	}
	u.check(removed.Start())
	u.awaitExit(removed, statusRemoved)

	// A restored cluster may use any name again.
	backup := must(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	u.check(u.plainBackup(backup))
	u.check(backup.Close())
	kept.Kill()
	replaced.Kill()
	dir := filepath.Join(t.TempDir(), "restored")
	u.run(0, "restore", backup.Name(), "--dir", dir, "--server", removed.Name+"="+removed.Peer, "--server", replaced.Name+"="+replaced.Peer)
	restored := start(t, local.Options{Dir: dir})
	if restored.awaitHealthy(2); !restored.refused(gateway.Dir, removed.Relay) || !restored.refused(removed.Dir, replaced.Peer) {
		t.Error("the restore let a removed gateway or server back in")
	}
}

func TestWhoeverHasAServersDirectoryCanBecomeAnAdmin(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	server, path := u.Servers()[0], filepath.Join(t.TempDir(), "ana.json")
	var out strings.Builder
	if cli.Run(u.ctx, []string{"operator", "recover", "ana", "--dir", server.Dir, "--out", path}, nil, &out, &out) != 0 {
		t.Fatal(out.String())
	}
	u.admin = must(client.New(must(client.LoadConfig(path))(t)))(t)
	u.check(u.admin.RemoveOperator(u.ctx, "admin"))
	byRecovery := func(e schema.Entry) bool { return e.Action.Operator == "recovery on server server1" }
	if !slices.ContainsFunc(u.record(schema.RecordQuery{})[schema.EntryAction], byRecovery) {
		t.Error("the record does not show the recovery")
	}

	// Neither a finished recovery nor a copy of the directory is a way in.
	finished, end, err := setup.BeginRecovery(server.Dir)
	u.check(err)
	u.check(end())
	copied := t.TempDir()
	u.check(os.CopyFS(copied, os.DirFS(server.Dir)))
	elsewhere, _, err := setup.BeginRecovery(copied)
	u.check(err)
	for _, token := range []string{finished.Token, elsewhere.Token} {
		_, err := u.once(server, token).Me(u.ctx)
		u.expect(schema.Unauthenticated, err)
	}
}

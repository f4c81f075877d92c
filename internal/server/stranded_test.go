package server_test

import (
	"os"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestNodesFromBeforeARotationExitAndSayWhy(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	must(u.Add(u.ctx, "w", identity.Worker))(t)
	snapshots := map[*local.Process]string{}
	for _, node := range u.Nodes()[2:] {
		node.Kill()
		snapshots[node] = t.TempDir()
		u.check(os.CopyFS(snapshots[node], os.DirFS(node.Dir)))
		u.check(node.Start())
	}
	u.check(u.WaitReady(u.ctx))
	for _, step := range []string{schema.StepBegin, schema.StepSwitch, schema.StepFinish} {
		u.check(u.stepAuthority(step))
		u.awaitKeys()
	}
	for node, snapshot := range snapshots {
		node.Kill()
		u.check(os.RemoveAll(node.Dir))
		u.check(os.Rename(snapshot, node.Dir))
		u.check(node.Start())
	}
	for node := range snapshots {
		u.awaitExit(node, statusRemoved)
		if !strings.Contains(string(must(os.ReadFile(node.LogPath()))(t)), "from before a rotation") {
			t.Errorf("%s did not say why", node.Name)
		}
	}
	for _, server := range u.Servers()[:2] {
		if !server.Running() {
			t.Errorf("%s stopped too", server.Name)
		}
	}
}

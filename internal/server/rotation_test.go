package server_test

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// admits reports whether a node takes a device's password, from a device that trusts some authorities.
func (u *utility) admits(node *local.Process, c schema.Credential) bool {
	dialer := must(link.NewDialer(link.Config{TLS: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u), Gateways: []string{node.MQTT}}))(u)
	defer dialer.Close()
	d, refused := open(dialer, c), false
	u.eventually("the device is answered", func() bool {
		d.send(func() { d.report.AskTime, refused = 1, d.refused })
		return refused || d.told.Load()
	})
	return !refused
}

func (u *utility) trustedBy(node *local.Process, authorities string) bool {
	conn, err := (&tls.Dialer{Config: must(identity.TrustTLS([]byte(authorities), identity.GatewayName))(u)}).DialContext(u.ctx, "tcp", node.MQTT)
	return err == nil && conn.Close() == nil
}

func TestTheAuthorityIsReplacedWhileNodesComeAndGo(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	u.load()
	old, oldKey := u.Profile.CAPEM, must(setup.LoadSecrets(u.Servers()[0].Dir))(t).Authority
	// step goes through the command line, which keeps its profile's trust up to date.
	step := func(name string) string {
		var said bytes.Buffer
		cli.Run(u.ctx, []string{"cluster", "rotate", "authority", name, "--yes", "--profile", u.ProfilePath()}, nil, &said, &said)
		u.Profile = must(client.LoadConfig(u.ProfilePath()))(t)
		u.admin = u.via(u.Servers()...)
		return said.String()
	}
	settle := func() {
		u.eventually("every node follows", func() bool { return len(must(u.admin.Keys(u.ctx))(t).NodesBehind) == 0 })
	}
	expect := func(said, want string) {
		if t.Helper(); !strings.Contains(said, want) {
			t.Fatalf("it said %q, want %q", said, want)
		}
	}
	expect(step("finish"), "does not follow")
	absent := u.Servers()[2]
	absent.Kill()
	expect(step("begin"), "trusting both")
	expect(step("switch"), absent.Name)
	u.check(absent.Start())
	settle()
	if !u.trustedBy(absent, old) {
		t.Error("before the switch, a device that has only the old authority is cut off")
	}

	expect(step("switch"), "the new one signs")
	u.Servers()[1].Kill() // perhaps between its files
	u.check(u.Servers()[1].Start())
	must(u.Add(u.ctx, "late", identity.Gateway))(t)
	settle()
	expect(step("finish"), "just the present authority")
	settle()

	for _, node := range u.Nodes() {
		node.Kill()
	}
	for _, node := range u.Nodes() {
		u.check(node.Start())
	}
	u.check(u.WaitReady(u.ctx))
	u.connect(u.Nodes()...)
	var backup bytes.Buffer
	u.check(u.plainBackup(&backup))
	header, _, _ := bytes.Cut(backup.Bytes(), []byte("\n"))
	if bytes.Contains(header, []byte(base64.StdEncoding.EncodeToString(oldKey))) || bytes.Equal(must(setup.LoadSecrets(absent.Dir))(t).Authority, oldKey) {
		t.Error("a backup or a server still goes by the old key")
	}
	for _, node := range u.Nodes() {
		if u.trustedBy(node, old) || must(identity.ParseAuthority(oldKey))(t).Is(must(os.ReadFile(filepath.Join(node.Dir, identity.AuthorityFile)))(t)) {
			t.Errorf("%s still has the old authority", node.Name)
		}
	}
}

func TestOldPasswordsWorkUntilTheSecretsRotationIsFinished(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	passwords := func() (all []schema.Credential) {
		u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{}, func(c schema.Credential) error { all = append(all, c); return nil }))
		return all
	}
	step := func(name string, force bool) error {
		return u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyDevices, Step: name, Force: force})
	}
	old, node := passwords(), u.Servers()[1]
	u.check(step(schema.StepBegin, false))
	fresh := passwords()
	if fresh[0] == old[0] || !u.admits(node, old[0]) || !u.admits(node, fresh[1]) {
		t.Fatal("in the overlap, the old and the new passwords are not both good")
	}
	for _, c := range fresh[2:] {
		u.admits(u.Servers()[2], c)
	}
	u.eventually("only the first device is behind", func() bool {
		return slices.Equal(must(u.admin.Keys(u.ctx))(t).SomeBehind, []string{old[0].Device})
	})
	u.expect(schema.Conflict, step(schema.StepBack, false))
	u.expect(schema.Conflict, step(schema.StepFinish, false))
	u.check(step(schema.StepFinish, true))
	node.Kill()
	u.check(node.Start())
	u.check(u.WaitReady(u.ctx))
	if u.admits(node, old[0]) || u.admits(u.Servers()[0], old[1]) || !u.admits(node, fresh[0]) || !slices.Equal(passwords(), fresh) {
		t.Error("afterwards, it is not the new passwords alone that are good")
	}
}

func (u *utility) stepAuthority(step string) error {
	return u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyAuthority, Step: step})
}

// awaitKeys waits for every node to follow, and has the profile trust what they do.
func (u *utility) awaitKeys() {
	u.eventually("every node follows", func() bool { return len(must(u.admin.Keys(u.ctx))(u).NodesBehind) == 0 })
	u.Profile.CAPEM = must(u.admin.Keys(u.ctx))(u).CAPEM
	u.admin = u.via(u.Servers()...)
}

func TestAServerThatIsDownIsNeverTakenToHaveFollowedAStep(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3})
	u.check(u.stepAuthority(schema.StepBegin))
	u.awaitKeys()
	u.admin = u.via(u.Servers()[0])
	must(u.admin.Keys(u.ctx))(t) // so that this one has heard them all
	u.Servers()[2].Kill()
	u.check(u.stepAuthority(schema.StepSwitch))
	u.check(u.stepAuthority(schema.StepBack))
	u.eventually("the others follow", func() bool {
		return len(slices.DeleteFunc(must(u.admin.Keys(u.ctx))(t).NodesBehind, func(name string) bool { return name == u.Servers()[2].Name })) == 0
	})
	if err := u.stepAuthority(schema.StepBack); schema.CodeOf(err) != schema.Conflict {
		t.Errorf("going back got %v", err)
	}
}

func TestEveryRoleCanFollowARotationAndTheFilesKeepTheSettledSecret(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	u.load()
	before := must(setup.LoadSecrets(u.Servers()[0].Dir))(t).Devices
	u.check(u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyDevices, Step: schema.StepBegin}))
	u.check(u.stepAuthority(schema.StepBegin))
	if u.awaitKeys(); !bytes.Equal(must(setup.LoadSecrets(u.Servers()[0].Dir))(t).Devices, before) {
		t.Error("a server that lost the first step would go by the new secret")
	}
	for _, role := range append([]schema.Role{schema.RoleMetrics}, schema.NarrowRoles...) {
		token := must(u.admin.PutOperator(u.ctx, schema.Operator{Name: string(role), Role: role}))(t).Token
		if keys, err := u.once(u.Servers()[0], token).Keys(u.ctx); err != nil || keys.CAPEM != u.Profile.CAPEM || len(keys.SomeBehind) > 0 && !role.Allows(schema.RoleViewer) {
			t.Errorf("%s got %+v, %v", role, keys, err)
		}
	}
}

func TestAServerThatIsCutOffTakesNoGatewayBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1, Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 1}})
	rest, apart, gateway, old := u.Servers()[:2], u.Servers()[2], u.Nodes()[3], u.Profile.CAPEM
	u.check(u.stepAuthority(schema.StepBegin))
	u.awaitKeys()
	u.admin = u.via(rest[0])
	u.eventually("this one has heard them all", func() bool { return len(must(u.admin.Keys(u.ctx))(t).NodesBehind) == 0 })
	u.check(u.via(apart).InjectFault(u.ctx, schema.Fault{Block: &[]string{rest[0].Name, rest[1].Name}}))
	for _, server := range rest {
		u.check(u.via(server).InjectFault(u.ctx, schema.Fault{Block: &[]string{apart.Name}}))
	}
	u.check(u.stepAuthority(schema.StepSwitch))
	u.eventually("the gateway follows", func() bool { return !u.trustedBy(gateway, old) })
	for range 100 { // it speaks to each server every three seconds
		if time.Sleep(100 * time.Millisecond); u.trustedBy(gateway, old) {
			t.Fatal("the gateway has gone back to the old authority")
		}
	}
}

func TestAGatewayWithANewKeyFollowsARotation(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Gateways: 1})
	gateway := u.Nodes()[1]
	u.check(gateway.WaitReady(u.ctx))
	authority := must(identity.ParseAuthority(must(setup.LoadSecrets(u.Servers()[0].Dir))(t).Authority))(t)
	u.check(must(authority.IssueUntil(must(setup.LoadConfig(gateway.Dir))(t).Subject(), time.Now().AddDate(1, 0, 0)))(t).Save(gateway.Dir))
	u.check(u.stepAuthority(schema.StepBegin))
	u.awaitKeys()
}

func TestAGatewayThatTheBackupLacksIsListedOnceItServes(t *testing.T) {
	t.Parallel()
	old := simulated(t, 1)
	path := old.saveBackup()
	must(old.Add(old.ctx, "late", identity.Gateway))(t)
	old.Servers()[0].Kill()
	u, _ := old.restoreAt(path, old.Servers()[0].Peer)
	u.eventually("it is listed", func() bool { return len(must(u.admin.Cluster(u.ctx))(t).Gateways) == 1 })
}

func TestAGatewayStartsAgainAfterTheServersOfItsInvitationHaveGone(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1, Gateways: 1})
	first, gateway := u.Nodes()[0], u.Nodes()[1]
	var last *local.Process
	for _, name := range []string{"b", "c"} {
		last = must(u.Add(u.ctx, name, identity.Server))(t)
	}
	u.awaitHealthy(3)
	u.eventually("the gateway has learned of them", func() bool {
		known, _ := os.ReadFile(filepath.Join(gateway.Dir, "servers.txt"))
		return bytes.Contains(known, []byte(last.Relay))
	})
	first.Kill()
	gateway.Kill()
	u.check(gateway.Start())
	u.check(gateway.WaitReady(u.ctx))
}

func TestFinishingARotationEndsTheSessionsOfOldPasswords(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	u.load()
	gateway := u.Nodes()[3]
	u.check(gateway.WaitReady(u.ctx))
	logIn := func(node *local.Process, nth int) (downs *atomic.Int32) {
		var all []schema.Credential
		u.check(u.admin.Credentials(u.ctx, schema.CredentialsRequest{}, func(c schema.Credential) error { all = append(all, c); return nil }))
		dialer := must(link.NewDialer(link.Config{TLS: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t), Gateways: []string{node.MQTT}}))(t)
		t.Cleanup(dialer.Close)
		var up atomic.Int32
		downs = new(atomic.Int32)
		u.eventually("it is admitted", func() bool { return u.admits(node, all[nth]) })
		dialer.Open(all[nth].Device, all[nth].Password, link.Handler{Up: func() { up.Store(1) }, Receive: func([]byte) {}, Down: func(error) { downs.Add(up.Load()) }})
		u.eventually("it is connected", func() bool { return up.Load() > 0 })
		return downs
	}
	atServer, atGateway := logIn(u.Servers()[1], 0), logIn(gateway, 1)
	u.check(u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyDevices, Step: schema.StepBegin}))
	for _, server := range u.Servers() {
		must(u.via(server).Keys(u.ctx))(t) // it now has the new secret
	}
	moved := logIn(gateway, 2)
	if atServer.Load()+atGateway.Load() > 0 {
		t.Error("a session ended in the overlap")
	}
	u.check(u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyDevices, Step: schema.StepFinish, Force: true}))
	u.eventually("the old passwords' sessions end", func() bool { return atServer.Load() > 0 && atGateway.Load() > 0 })
	if moved.Load() > 0 {
		t.Error("a session with a new password ended too")
	}
}

func TestFinishingARotationEndsTheLinksOfOldCertificates(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	server, copied := u.Servers()[0], t.TempDir()
	config, authority := must(setup.LoadConfig(server.Dir))(t), must(identity.ParseAuthority(must(setup.LoadSecrets(server.Dir))(t).Authority))(t)
	u.check(must(authority.IssueUntil(config.Subject(), time.Now().AddDate(1, 0, 0)))(t).Save(copied))
	left := relay.Dial(relay.Upstream{Servers: []string{config.Relay}, TLS: must(identity.Load(copied))(t).DialTLS()}, nil, new(relay.Drops))
	defer left.Close()
	u.eventually("the copy is served", func() bool { return left.Servers() > 0 })
	for _, step := range []string{schema.StepBegin, schema.StepSwitch, schema.StepFinish} {
		u.check(u.stepAuthority(step))
		u.awaitKeys()
	}
	u.eventually("the copy's link ends", func() bool { return left.Servers() == 0 })
}

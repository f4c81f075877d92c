package server_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func (u *utility) forceSecret(step string) {
	u.check(u.admin.RotateKey(u.ctx, schema.KeyStep{Key: schema.KeyDevices, Step: step, Force: true}))
}

func (u *utility) exportPasswords(via *client.Client, devices ...string) (all []schema.Credential, _ error) {
	err := via.Credentials(u.ctx, schema.CredentialsRequest{Devices: devices}, func(c schema.Credential) error { all = append(all, c); return nil })
	return all, err
}

// stayConnected logs devices in at a node, and counts how often they are disconnected afterwards.
func (u *utility) stayConnected(node *local.Process, devices ...schema.Credential) (downs *atomic.Int32) {
	dialer := must(link.NewDialer(link.Config{TLS: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u), Gateways: []string{node.MQTT}}))(u)
	u.Cleanup(dialer.Close)
	var ups atomic.Int32
	downs = new(atomic.Int32)
	for _, c := range devices {
		var up atomic.Int32
		dialer.Open(c.Device, c.Password, link.Handler{Up: func() { ups.Add(1 - up.Swap(1)) }, Receive: func([]byte) {}, Down: func(error) { downs.Add(up.Load()) }})
	}
	u.eventually("they are connected", func() bool { return int(ups.Load()) == len(devices) })
	return downs
}

func TestNoRepeatGivesAPasswordOfAnotherSecret(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	u.load()
	devices := must(u.exportPasswords(u.admin))(t)
	ask := func(id string, want schema.Code) []schema.Credential {
		t.Helper()
		one, resetErr := u.admin.WithRequestID("reset-"+id).ResetDevice(u.ctx, devices[0].Device)
		all, err := u.exportPasswords(u.admin.WithRequestID("export-"+id), devices[1].Device)
		if schema.CodeOf(resetErr) != want || schema.CodeOf(err) != want {
			t.Errorf("%s: the reset got %v and the export %v, want %q", id, resetErr, err, want)
		}
		return append(all, one)
	}
	ask("before", "")
	u.forceSecret(schema.StepBegin)
	ask("before", schema.Conflict)
	first := ask("during", "")
	u.forceSecret(schema.StepFinish)
	ask("before", schema.Conflict)
	if !slices.Equal(first, ask("during", "")) {
		t.Error("finishing changes no password, but the repeat has another answer")
	}
	u.forceSecret(schema.StepBegin)
	u.forceSecret(schema.StepBack)
	if !slices.Equal(first, ask("during", "")) {
		t.Error("the passwords are as they were, but the repeat has another answer")
	}
	u.forceSecret(schema.StepBegin)
	ask("discarded", "")
	u.forceSecret(schema.StepBack)
	ask("discarded", schema.Conflict)
}

func TestTakingARotationBackEndsTheSessionsOfItsPasswords(t *testing.T) {
	t.Parallel()
	u := start(t, local.Options{Servers: 1})
	u.load()
	kept := u.stayConnected(u.Servers()[0], must(u.exportPasswords(u.admin))(t)[0])
	u.forceSecret(schema.StepBegin)
	u.check(u.stepAuthority(schema.StepBegin))
	u.awaitKeys() // so the server has followed the secret's step too
	discarded := u.stayConnected(u.Servers()[0], must(u.exportPasswords(u.admin))(t)[1])
	u.forceSecret(schema.StepBack)
	u.eventually("the discarded password's session ends", func() bool { return discarded.Load() > 0 })
	if kept.Load() > 0 {
		t.Error("a session with an old password ended too")
	}
}

func TestLoginsWithNewPasswordsOutliveTheServersThatSawThem(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Gateways: 1})
	u.load()
	u.forceSecret(schema.StepBegin)
	u.check(u.stepAuthority(schema.StepBegin))
	u.awaitKeys() // so every server has followed the secret's step too
	downs := u.stayConnected(u.Nodes()[3], must(u.exportPasswords(u.admin))(t)...)
	for _, server := range u.Servers() {
		server.Kill()
	}
	for _, server := range u.Servers() {
		u.check(server.Start())
	}
	u.eventually("no device is behind", func() bool {
		keys, err := u.admin.Keys(u.ctx)
		return err == nil && keys.DevicesBehind == 0
	})
	if downs.Load() > 0 {
		t.Errorf("%d sessions ended", downs.Load())
	}
}

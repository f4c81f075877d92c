package gateway

import (
	"bytes"
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/protocol"
)

// stockClient prepares mosquitto_sub or mosquitto_pub, logged in as a device.
func (r *rig) stockClient(program string, device int, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil {
		r.Skipf("%s is not installed", program)
	}
	ctx, cancel := context.WithTimeout(r.Context(), hang)
	r.Cleanup(cancel)
	host, port, _ := net.SplitHostPort(r.Addr())
	return exec.CommandContext(ctx, program, append([]string{
		"-V", "5", "-h", host, "-p", port, "--cafile", filepath.Join(r.dir, identity.AuthorityFile),
		"-u", gatewaytest.DeviceID(device), "-P", gatewaytest.Password(device, 0), "-q", "1",
	}, arguments...)...)
}

func (r *rig) mosquittoAcknowledge(as int, topic string, held protocol.Version) []byte {
	publish := r.stockClient("mosquitto_pub", as, "-t", topic, "-s")
	publish.Stdin = bytes.NewReader(protocol.AppendReport(nil, &protocol.Report{Held: held}))
	output, err := publish.CombinedOutput()
	r.check(err)
	return output
}

func TestStockClientsActAsADeviceAndOnlyAsThatDevice(t *testing.T) {
	r := newRig(t, 0)
	const device, intruder = 1, 2
	up, down := protocol.UpTopic(gatewaytest.DeviceID(device)), protocol.DownTopic(gatewaytest.DeviceID(device))
	owner := r.servers[0]

	var received bytes.Buffer
	subscribe := r.stockClient("mosquitto_sub", device, "-t", down, "-C", "1", "-N")
	subscribe.Stdout = &received
	r.check(subscribe.Start())
	expect(r, owner.subscribed, device)

	output, _ := r.stockClient("mosquitto_sub", intruder, "-t", down, "-C", "1").CombinedOutput()
	if !bytes.Contains(output, []byte("denied")) {
		t.Errorf("another device's subscription gave %q", output)
	}
	if output := r.mosquittoAcknowledge(intruder, up, 9); !bytes.Contains(output, []byte("Not authorized")) {
		t.Errorf("another device's acknowledgement gave %q", output)
	}

	// The publisher comes and goes while the subscriber stays.
	r.mosquittoAcknowledge(device, up, 1)
	expect(r, owner.reports, heard{device: device, held: 1, urgent: true})

	plan := &protocol.Plan{
		Version: 2, AdoptBy: 100, CutEnd: 160, Restart: 170,
		Caps: protocol.Schedule{{From: 100}, {From: 170, Watts: 3000}, {From: 300, Watts: protocol.Free}},
	}
	owner.Send(gatewaytest.Route(device), &protocol.Downlink{Plan: plan})
	owner.Flush()
	r.check(subscribe.Wait())
	downlink, err := protocol.DecodeDownlink(received.Bytes())
	if err != nil || !reflect.DeepEqual(downlink.Plan, plan) {
		t.Fatalf("mosquitto_sub got %+v, %v; want %+v", downlink.Plan, err, plan)
	}
	r.mosquittoAcknowledge(device, up, downlink.Plan.Version)
	expect(r, owner.reports, heard{device: device, held: 2, urgent: true})
}

func TestStockClientsWorkOnTheirDefaultsWithAWillAndRetain(t *testing.T) {
	r := newRig(t, 0)
	for i, version := range []string{"31", "311", "5"} {
		device := 3 + 2*i
		up, down := protocol.UpTopic(gatewaytest.DeviceID(device)), protocol.DownTopic(gatewaytest.DeviceID(device))
		owner, received := r.servers[0], new(bytes.Buffer)
		habits := []string{"-V", version, "--will-topic", "status", "--will-payload", "gone", "--will-retain", "--will-qos", "1"}
		subscribe := r.stockClient("mosquitto_sub", device, append(habits, "-t", down, "-U", "other", "-C", "1", "-N")...)
		subscribe.Stdout = received
		r.check(subscribe.Start())
		expect(r, owner.subscribed, device)

		publish := r.stockClient("mosquitto_pub", device, append(habits, "-t", up, "-r", "-s")...)
		publish.Stdin = bytes.NewReader(protocol.AppendReport(nil, &protocol.Report{Held: 1}))
		r.check(publish.Run())
		expect(r, owner.reports, heard{device: device, held: 1, urgent: true})

		owner.Send(gatewaytest.Route(device), &protocol.Downlink{Recorded: 7})
		owner.Flush()
		r.check(subscribe.Wait())
		if downlink, err := protocol.DecodeDownlink(received.Bytes()); err != nil || downlink.Recorded != 7 {
			t.Errorf("version %s got %+v, %v", version, downlink, err)
		}
		if output, _ := r.stockClient("mosquitto_sub", 2, "-V", version, "-t", down).CombinedOutput(); !bytes.Contains(output, []byte("denied")) {
			t.Errorf("version %s: another device's subscription gave %q", version, output)
		}
		if output, _ := r.stockClient("mosquitto_pub", device, "-V", version, "-P", "wrong", "-t", up, "-n").CombinedOutput(); !bytes.Contains(bytes.ToLower(output), []byte("bad user name")) {
			t.Errorf("version %s: a wrong password gave %q", version, output)
		}
	}
}

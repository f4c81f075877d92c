//go:build linux

package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"northmere.example/rebound/experiments/edge/rig"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/protocol"
)

const (
	servers    = 5
	ownersUser = "owners"
)

// runOwners stands behind the edge. It decodes and counts reports, and pushes plans when asked.
func runOwners(dir, broker string) {
	credentials := rig.Must(identity.Load(dir))
	var reports, version atomic.Int64
	count := func(r *protocol.Report) {
		if int64(r.Held) == version.Load() { // a wrong answer is not counted
			reports.Add(1)
		}
	}
	var push func(*protocol.Downlink)
	setSpeed := func(float64) {}
	if broker == "" {
		push, setSpeed = behindGateway(credentials, count)
	} else {
		push = behindBroker(credentials, broker, count)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println(reports.Load()) {
		var command string
		var n int64
		rig.Must(fmt.Sscan(lines.Text(), &command, &n))
		switch command {
		case "push":
			version.Store(n)
			push(&protocol.Downlink{Plan: rig.Plan(protocol.Version(n))})
		case "speed":
			setSpeed(float64(n))
		case "await":
			for giveUp := time.Now().Add(time.Minute); reports.Load() < n && time.Now().Before(giveUp); {
				time.Sleep(5 * time.Millisecond)
			}
		}
	}
}

func behindGateway(credentials *identity.Credentials, count func(*protocol.Report)) (push func(*protocol.Downlink), setSpeed func(float64)) {
	var hubs []*gatewaytest.Server
	var addresses []string
	for i := range servers {
		hubs = append(hubs, rig.Must(gatewaytest.NewServer(credentials, gatewaytest.Owner{Report: func(_ int, r *protocol.Report, _ bool) { count(r) }})))
		addresses = append(addresses, hubs[i].Address)
	}
	ownerOf := func(device int) *gatewaytest.Server { return hubs[device%gatewaytest.Shards%servers] }
	for n := range gatewaytest.Shards {
		ownerOf(n).Own(gatewaytest.Route(n).Shard, 1)
	}
	setSpeed = func(speed float64) {
		for _, hub := range hubs {
			hub.SetCluster(addresses, speed)
		}
	}
	setSpeed(1)
	fmt.Println(addresses[0])
	return func(downlink *protocol.Downlink) {
		for n := range *devices {
			ownerOf(n).Send(gatewaytest.Route(n), downlink)
		}
		for _, hub := range hubs {
			hub.Flush()
		}
	}, setSpeed
}

func behindBroker(credentials *identity.Credentials, broker string, count func(*protocol.Report)) (push func(*protocol.Downlink)) {
	conn := rig.Must(tls.Dial("tcp", broker, credentials.DialTLS()))
	rig.Must(conn.Write(mqtt.AppendSubscribe(mqtt.AppendConnect(nil, mqtt.Connect{UserName: ownersUser, Password: ownersUser}), 1, protocol.UpTopic("+"))))
	go func() {
		var report protocol.Report
		for packets := bufio.NewReader(conn); ; {
			switch p := rig.Must(mqtt.Read(packets)); p.Type {
			case mqtt.TypeSuback:
				fmt.Println()
			case mqtt.TypePublish:
				rig.Check(protocol.DecodeReport(rig.Must(mqtt.ParsePublish(p)).Payload, &report))
				count(&report)
			}
		}
	}()
	return func(downlink *protocol.Downlink) {
		var packets []byte
		for n := range *devices {
			packets = mqtt.V5.AppendPublish(packets, protocol.DownTopic(gatewaytest.DeviceID(n)), 0, protocol.AppendDownlink(nil, downlink))
		}
		rig.Must(conn.Write(packets))
	}
}

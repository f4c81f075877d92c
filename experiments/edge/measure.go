//go:build linux

package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/experiments/edge/rig"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/protocol"
)

const (
	reportInterval = 10 * time.Second
	busySpeed      = 25 // times the usual rate of reports
	plans          = 5
)

// cost is microseconds of CPU for each of something, by process.
type cost struct{ edge, owners, devices float64 }

type result struct {
	connect, steady, busy, plan cost
	kib                         float64
	armed                       time.Duration // from a push until every acknowledgement is in
}

// trial is one run of one design.
type trial struct {
	edge, owners *rig.Process
	links        []atomic.Pointer[link.Link]
	sent         int
}

func measure(design string) (r result) {
	dir := rig.Must(os.MkdirTemp("", "edge"))
	defer os.RemoveAll(dir)
	rig.Must(gatewaytest.NewCredentials(dir))
	t := &trial{links: make([]atomic.Pointer[link.Link], *devices)}
	address := t.startEdge(design, dir)
	defer t.edge.Stop()
	defer t.owners.Stop()
	trust := rig.Must(identity.TrustTLS(rig.Must(os.ReadFile(filepath.Join(dir, identity.AuthorityFile))), ""))
	dialer := rig.Must(link.NewDialer(link.Config{Gateways: []string{address}, TLS: trust}))
	defer dialer.Close()

	empty := rig.ResidentKiB(t.edge.Process.Pid)
	if *profiles != "" {
		rig.Check(pprof.StartCPUProfile(rig.Must(os.Create(filepath.Join(*profiles, "devices-connecting.cpu")))))
	}
	r.connect = t.cost(*devices, func() { t.connect(dialer) })
	pprof.StopCPUProfile()
	log.Printf("a connect cost the device %.0f µs", r.connect.devices)
	t.report(1, 1) // so that nothing of the handshakes is left to pay for
	profile := *profiles != "" && design != "broker"
	if profile {
		t.edge.Ask("profile " + filepath.Join(*profiles, design))
	}
	r.steady = t.cost(2**devices, func() { t.report(2, 1) })
	if profile {
		t.edge.Ask("done")
	}
	r.kib = (rig.ResidentKiB(t.edge.Process.Pid) - empty) / float64(*devices)
	r.plan = t.cost(plans**devices, func() { r.armed = t.push() })
	t.owners.Ask(fmt.Sprint("speed ", busySpeed)) // to lift the rate limit
	r.busy = t.cost(10**devices, func() { t.report(10, busySpeed) })
	return r
}

func (t *trial) cost(operations int, work func()) cost {
	pids := [3]int{t.edge.Process.Pid, t.owners.Process.Pid, os.Getpid()}
	var before [3]time.Duration
	for i, pid := range pids {
		before[i] = rig.CPU(pid)
	}
	work()
	each := func(i int) float64 {
		return float64((rig.CPU(pids[i]) - before[i]).Microseconds()) / float64(operations)
	}
	return cost{each(0), each(1), each(2)}
}

func (t *trial) connect(dialer *link.Dialer) {
	// A few hundred at a time, as a surge would bring them, so that no design is charged for refusals.
	window := make(chan struct{}, 200)
	var up sync.WaitGroup
	up.Add(len(t.links))
	for n := range t.links {
		window <- struct{}{}
		t.links[n].Store(dialer.Open(gatewaytest.DeviceID(n), gatewaytest.Password(n, 0), link.Handler{
			Up:      sync.OnceFunc(func() { <-window; up.Done() }),
			Receive: func(payload []byte) { t.send(n, rig.Must(protocol.DecodeDownlink(payload)).Plan.Version) },
		}))
	}
	up.Wait()
}

func (t *trial) send(n int, held protocol.Version) {
	var room [128]byte
	rig.Check(t.links[n].Load().Send(rig.AppendReport(room[:0], held)))
}

// report has every device report some times, evenly spread, and waits until the owners have them all.
func (t *trial) report(rounds, speed int) {
	total := rounds * len(t.links)
	gap := reportInterval / time.Duration(speed*len(t.links))
	held := protocol.Version(0)
	if speed > 1 {
		held = plans
	}
	rig.Spread(total, gap, func(i int) { t.send(i%len(t.links), held) })
	t.await(total)
}

func (t *trial) push() (mean time.Duration) {
	for version := 1; version <= plans; version++ {
		began := time.Now()
		t.owners.Ask(fmt.Sprint("push ", version))
		t.await(len(t.links))
		mean += time.Since(began) / plans
	}
	return mean
}

func (t *trial) await(more int) {
	t.sent += more
	if got := t.owners.Ask(fmt.Sprint("await ", t.sent)); got != fmt.Sprint(t.sent) {
		log.Panicf("the owners got %s reports of %d", got, t.sent)
	}
}

//go:build linux

// Command coap measures CoAP over DTLS 1.2 with connection ids, on the reports,
// plans and certificates that experiments/edge uses. It is a module of its own,
// so that the product does not depend on its libraries. From this directory:
//
//	go run -C experiments ./coap
//
// The server only decodes and counts. It has no login, relay, rate limit or
// retransmission, so its figures are a floor for a gateway built this way.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/plgd-dev/go-coap/v3/message"
	"github.com/plgd-dev/go-coap/v3/message/codes"
	"github.com/plgd-dev/go-coap/v3/udp/coder"

	"northmere.example/rebound/experiments/edge/rig"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/edge/gateway/gatewaytest"
	"northmere.example/rebound/protocol"
)

var (
	devices = flag.Int("devices", 15000, "associations")
	serveIn = flag.String("serve", "", "set on the child process")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *serveIn != "" {
		serve(*serveIn)
		return
	}
	dir := rig.Must(os.MkdirTemp("", "coap"))
	defer os.RemoveAll(dir)
	credentials := rig.Must(gatewaytest.NewCredentials(dir))
	server := rig.Start(1, rig.Must(os.Executable()), "-serve", dir)
	defer server.Stop()
	f := &fleet{server: server, address: rig.Must(net.ResolveUDPAddr("udp", server.Line())), devices: make([]*device, *devices)}

	empty := rig.ResidentKiB(server.Process.Pid)
	f.phase("connect", *devices, false, func() { f.connect(credentials.DialTLS()) })
	f.phase("report, steady", 2**devices, true, func() { f.report(2, 10*time.Second) })
	fmt.Printf("%.1f KiB a device\n", (rig.ResidentKiB(server.Process.Pid)-empty)/float64(*devices))
	f.phase("report, busy", 10**devices, true, func() { f.report(10, 400*time.Millisecond) })
	f.phase("plan", *devices, true, func() { server.Ask("push") })
	f.phase("report from a new port", 100, true, func() {
		for _, d := range f.devices[:100] {
			d.socket.rebind()
			d.report(0)
			time.Sleep(time.Millisecond)
		}
	})
}

// post encodes a non-confirmable POST. The association already says who is speaking.
func post(path string, payload []byte) []byte {
	b := make([]byte, len(payload)+32)
	return b[:rig.Must(coder.DefaultCoder.Encode(message.Message{
		Code: codes.POST, Type: message.NonConfirmable, MessageID: message.GetMID(), Payload: payload,
		Options: message.Options{{ID: message.URIPath, Value: []byte(path)}},
	}, b))]
}

// readEach passes on the payload of every message until the association ends.
func readEach(conn net.Conn, handle func(payload []byte)) {
	room, m := make([]byte, 512), message.Message{Options: make(message.Options, 0, 2)}
	for {
		n, err := conn.Read(room)
		if err != nil {
			return
		}
		m.Options = m.Options[:0]
		rig.Must(coder.DefaultCoder.Decode(room[:n], &m))
		handle(m.Payload)
	}
}

func serve(dir string) {
	certificate := rig.Must(rig.Must(identity.Load(dir)).PublicTLS().GetCertificate(nil))
	listener := rig.Must(dtls.ListenWithOptions("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, dtls.WithCertificates(*certificate),
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256), dtls.WithConnectionIDGenerator(dtls.RandomCIDGenerator(8))))
	fmt.Println(listener.Addr())
	var conns sync.Map
	var reports atomic.Int64
	go func() {
		for {
			conn := rig.Must(listener.Accept())
			conns.Store(conn, nil)
			go func() {
				if conn.(*dtls.Conn).Handshake() != nil {
					return
				}
				var report protocol.Report
				go readEach(conn, func(payload []byte) { // on a fresh stack
					rig.Check(protocol.DecodeReport(payload, &report))
					reports.Add(1)
				})
			}()
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == "count" {
			fmt.Println(reports.Swap(0))
			continue
		}
		downlink := protocol.AppendDownlink(nil, &protocol.Downlink{Plan: rig.Plan(1)})
		for conn := range conns.Range {
			_, _ = conn.(net.Conn).Write(post("down", downlink)) // a loss shows in the count
		}
		fmt.Println()
	}
}

type fleet struct {
	server  *rig.Process
	address *net.UDPAddr
	devices []*device
	bytes   atomic.Int64 // both ways, with IPv4 and UDP headers
}

// phase prints what some work cost the server. Datagrams get lost, so the cost is for each that arrived.
func (f *fleet) phase(name string, operations int, counted bool, work func()) {
	before := rig.CPU(f.server.Process.Pid)
	f.bytes.Store(0)
	work()
	time.Sleep(time.Second)
	arrived := operations
	if counted {
		rig.Must(fmt.Sscan(f.server.Ask("count"), &arrived))
	}
	spent := rig.CPU(f.server.Process.Pid) - before
	fmt.Printf("%s: %.1f µs and %d bytes each; %d of %d arrived\n",
		name, float64(spent.Microseconds())/float64(arrived), f.bytes.Load()/int64(operations), arrived, operations)
}

func (f *fleet) connect(trust *tls.Config) {
	var group sync.WaitGroup
	window := make(chan struct{}, 32)
	for n := range f.devices {
		window <- struct{}{}
		group.Go(func() {
			d := &device{socket: &socket{bytes: &f.bytes}}
			d.socket.rebind()
			d.conn = rig.Must(dtls.ClientWithOptions(d.socket, f.address, dtls.WithRootCAs(trust.RootCAs),
				dtls.WithServerName(identity.GatewayName), dtls.WithConnectionIDGenerator(dtls.OnlySendCIDGenerator())))
			rig.Check(d.conn.HandshakeContext(context.Background()))
			f.devices[n] = d
			go readEach(d.conn, func(payload []byte) { d.report(rig.Must(protocol.DecodeDownlink(payload)).Plan.Version) })
			<-window
		})
	}
	group.Wait()
}

func (f *fleet) report(rounds int, interval time.Duration) {
	rig.Spread(rounds*len(f.devices), interval/time.Duration(len(f.devices)), func(i int) { f.devices[i%len(f.devices)].report(0) })
}

type device struct {
	socket *socket
	conn   *dtls.Conn
}

func (d *device) report(held protocol.Version) {
	rig.Must(d.conn.Write(post("up", rig.AppendReport(nil, held))))
}

// socket counts bytes, and can change the port it sends from, as a carrier's NAT does.
type socket struct {
	net.PacketConn // the first, which it keeps reading
	sender         net.PacketConn
	bytes          *atomic.Int64
}

const headerBytes = 28

func (s *socket) rebind() {
	s.sender = rig.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	if s.PacketConn == nil {
		s.PacketConn = s.sender
	}
}

func (s *socket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.bytes.Add(int64(len(b) + headerBytes))
	return s.sender.WriteTo(b, to)
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := s.PacketConn.ReadFrom(b)
	if err == nil {
		s.bytes.Add(int64(n + headerBytes))
	}
	return n, from, err
}

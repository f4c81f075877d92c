package live

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// pace is how often a street catches up with the clock. Its lag counts against the dispatcher.
	pace = 4 * time.Millisecond
	// maxUnsent bounds the reports that wait for a connection. The oldest go first.
	maxUnsent      = 32
	connectTimeout = 5 * time.Minute
)

// street puts one partition of the world behind real connections. One goroutine runs it.
type street struct {
	part         *part
	transformers []int
	homes        *world.Partition
	dialer       *link.Dialer
	lines        []line // by port
	log          []judge.Entry
	payload      []byte

	mu    sync.Mutex
	inbox []func() // what other goroutines want done, in order
	// listening is set once the part's clock may be read.
	listening atomic.Bool
	// failure is why a link last failed.
	failure atomic.Pointer[error]
}

// line is one device's connection.
type line struct {
	password string
	// spare is an earlier connection that a device left open.
	link, spare *link.Link
	unsent      [][]byte
	// arrived holds each plan that came down the line, when it first did.
	arrived []arrival
}

type arrival struct {
	at   protocol.Instant
	plan *protocol.Plan
}

func newStreet(p *part, transformers []int, dialer *link.Dialer) *street {
	s := &street{part: p, transformers: transformers, dialer: dialer}
	grain := min(max(ClockFor(p.world).Scaled(pace), 10), protocol.Second)
	s.homes = p.world.NewPartition(transformers, world.Host{
		Network: s, Log: func(e judge.Entry) { s.log = append(s.log, e) }, Grain: grain,
	})
	s.lines = make([]line, s.homes.Ports())
	return s
}

func (s *street) connect(ctx context.Context) error {
	if len(s.lines) == 0 {
		return nil // naming no devices would ask for every credential
	}
	ids := make([]string, len(s.lines))
	for port := range ids {
		ids[port] = s.homes.Device(world.Port(port)).ID()
	}
	credentials, err := whole(ctx, s.part.admin.Credentials, schema.CredentialsRequest{Devices: ids})
	if err != nil {
		return fmt.Errorf("getting device credentials; has the scenario's fleet been loaded? %w", err)
	}
	for _, c := range credentials {
		if port, ok := s.portOf(c.Device); ok {
			s.lines[port].password = c.Password
		}
	}
	for port := range s.lines {
		if s.homes.Connected(world.Port(port)) {
			s.open(world.Port(port))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for port := range s.lines {
		for l := s.lines[port].link; l != nil && !l.Connected(); {
			var cause error
			if last := s.failure.Load(); last != nil {
				cause = *last
			}
			if errors.Is(cause, syscall.EADDRNOTAVAIL) || errors.Is(cause, syscall.EADDRINUSE) {
				return fmt.Errorf("this machine is out of local ports; add gateways or machines, or widen net.ipv4.ip_local_port_range: %w", cause)
			}
			if !clock.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("%s could not connect to a gateway: %w", ids[port], errors.Join(ctx.Err(), cause))
			}
		}
	}
	return nil
}

func (s *street) portOf(id string) (world.Port, bool) {
	if d, ok := world.ParseDevice(id); ok {
		return s.homes.PortOf(d)
	}
	return 0, false
}

func (s *street) open(port world.Port) {
	l := &s.lines[port]
	l.link = s.dialer.Open(s.homes.Device(port).ID(), l.password, link.Handler{
		Up:      func() { s.post(func() { s.flush(port) }) },
		Receive: func(payload []byte) { s.receive(port, payload) },
		Down:    func(cause error) { s.failure.Store(&cause) },
	})
}

// receive runs on a link's goroutine.
func (s *street) receive(port world.Port, payload []byte) {
	downlink, err := protocol.DecodeDownlink(payload)
	if err != nil || !s.listening.Load() {
		return // a device ignores it too, and the judge sees that it was never armed
	}
	at := s.part.clock.Now()
	s.post(func() {
		if l := &s.lines[port]; downlink.Plan != nil && l.find(downlink.Plan.Version) == nil {
			l.arrived = append(l.arrived, arrival{at, downlink.Plan})
		}
		s.homes.Send(at, port, downlink)
	})
}

func (l *line) find(v protocol.Version) *arrival {
	for i := range l.arrived {
		if l.arrived[i].plan.Version == v {
			return &l.arrived[i]
		}
	}
	return nil
}

func (s *street) post(task func()) {
	s.mu.Lock()
	s.inbox = append(s.inbox, task)
	s.mu.Unlock()
}

// apply has the street perform its share of a timeline step.
func (s *street) apply(due protocol.Instant, step int) {
	s.post(func() {
		s.homes.Advance(due)
		s.homes.Apply(due, step)
	})
}

func (s *street) run(ctx context.Context) {
	s.listening.Store(true)
	clock.Sleep(ctx, time.Until(s.part.clock.Origin))
	var tasks []func()
	for now := s.part.world.Start; now < s.part.world.End && clock.Sleep(ctx, pace); {
		now = s.part.clock.Now()
		s.mu.Lock()
		tasks, s.inbox = s.inbox, tasks[:0]
		s.mu.Unlock()
		for _, task := range tasks {
			task()
		}
		clear(tasks)
		s.homes.Advance(now)
	}
	s.listening.Store(false)
}

// Uplink implements world.Network.
func (s *street) Uplink(_ protocol.Instant, from world.Port, report *protocol.Report) bool {
	l := &s.lines[from]
	if l.link == nil {
		return false
	}
	s.payload = protocol.AppendReport(s.payload[:0], report)
	if len(l.unsent) == 0 && l.link.Send(s.payload) == nil {
		return true
	}
	l.unsent = append(l.unsent[max(len(l.unsent)-maxUnsent+1, 0):], append([]byte(nil), s.payload...))
	s.flush(from)
	return false
}

func (s *street) flush(port world.Port) {
	l := &s.lines[port]
	for l.link != nil && len(l.unsent) > 0 && l.link.Send(l.unsent[0]) == nil {
		l.unsent = l.unsent[1:]
	}
}

// Connection implements world.Network. A silent link keeps its socket, and the
// world drops its messages. When it returns, the device makes a new connection.
func (s *street) Connection(_ protocol.Instant, of world.Port, change world.Change) {
	l := &s.lines[of]
	if change == world.FallSilent {
		l.unsent = nil
		return
	}
	closing := []*link.Link{l.spare, l.link}
	l.spare = nil
	if change == world.ConnectAgain {
		l.spare, closing = l.link, closing[:1]
	}
	for _, old := range closing {
		if old != nil {
			old.Close()
		}
	}
	l.link = nil
	if change != world.Reset {
		s.open(of)
	}
}

// Meters implements world.Network.
func (s *street) Meters(_ protocol.Instant, readings []grid.MeterReading) {
	s.part.meters.add(readings)
}

// HouseMeters implements world.BillingNetwork.
func (s *street) HouseMeters(_ protocol.Instant, readings []grid.HouseReadings) {
	s.part.meters.addHouses(readings)
}

package hub

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/protocol"
)

const (
	stepEvery, readEvery, reportEvery = protocol.Second, 2 * protocol.Second, 10 * protocol.Second
	// leaveWithin is how long a stopping hub tries to give a device back.
	leaveWithin = 2 * driver.Patience
	// lingerFor is the longest that it then waits to see that stand.
	lingerFor = 20 * protocol.Second
)

var errUntried = errors.New("it has yet to answer")

// unit is one paired device. A slow device must not delay its reports, so it is read apart from them.
type unit struct {
	Pairing
	machine *Machine
	port    driver.Port
	link    *link.Link // once it converses
	log     *slog.Logger

	mu      sync.Mutex
	steward *steward.Steward
	last    *protocol.Report
	// trouble is with the device, and offline with the dispatcher.
	trouble, offline error
}

func newUnit(dir Dir, p Pairing, machine *Machine, log *slog.Logger) (*unit, error) {
	u := &unit{Pairing: p, machine: machine, log: log.With("device", p.ID)}
	u.trouble, u.offline = errUntried, errUntried
	store, keptPath := device.FileStore(dir.devicePath(p.ID, ".memory")), dir.devicePath(p.ID, ".kept")
	durable.RemoveUnfinished(keptPath)
	memory, memoryErr := store.Load()
	kept, keptErr := dir.kept(p.ID)
	if err := errors.Join(memoryErr, keptErr); err != nil {
		u.log.Error("storage has failed", "cause", err) // the home still needs heat
	}
	kept.Equipment = p.equipment()
	start := steward.Start{
		Boot: machine.Boot, Timer: machine.timer(), Memory: memory, Store: store, Kept: kept, KeptLost: keptErr != nil,
		Keep: func(k *steward.Kept) error { return durable.WriteTwice(keptPath, k) },
	}
	if bound, ok := machine.Synchronised(); ok {
		start.Clock, start.ClockError = machine.Clock.Now(), protocol.Millis(bound.Milliseconds())+protocol.Second
	}
	var err error
	u.steward, err = steward.New(p.Spec, start)
	return u, err
}

// with lends the steward, and the time.
func (u *unit) with(use func(s *steward.Steward, timer protocol.Millis)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	use(u.steward, u.machine.timer())
}

// tell records how something stands, and logs it when it breaks or mends.
func (u *unit) tell(state *error, what string, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if before := *state; err == nil && before != nil {
		u.log.Info("reached " + what)
	} else if err != nil && (before == nil || errors.Is(before, errUntried)) {
		u.log.Warn("cannot reach "+what, "cause", err)
	}
	*state = err
}

// exchange reads the device, and gives it any order that is due.
func (u *unit) exchange(ctx context.Context) {
	limited, cancel := context.WithTimeout(ctx, 2*driver.Patience)
	defer cancel()
	reading, err := u.port.Read(limited)
	if err == nil {
		var order driver.Order
		var due bool
		u.with(func(s *steward.Steward, timer protocol.Millis) { order, due = s.Observe(timer, reading) })
		if due {
			err = u.port.Write(limited, order)
		}
	}
	if ctx.Err() == nil {
		u.tell(&u.trouble, "the device", err)
	}
}

func (u *unit) drive(ctx context.Context) {
	for u.exchange(ctx); clock.Sleep(ctx, u.machine.Clock.Real(readEvery)); {
		u.exchange(ctx)
	}
}

// converse follows the plan, and deals with the dispatcher.
func (u *unit) converse(ctx context.Context, dialer *link.Dialer) {
	// The link must never wait. The dispatcher repeats whatever matters.
	downlinks := make(chan protocol.Downlink, 16)
	offer := func(d protocol.Downlink) {
		select {
		case downlinks <- d:
		default:
		}
	}
	up := make(chan struct{}, 1)
	u.link = dialer.Open(u.ID, u.Password, link.Handler{
		Up: func() {
			if u.tell(&u.offline, "the dispatcher", nil); len(up) == 0 {
				up <- struct{}{}
			}
		},
		Down: func(cause error) { u.tell(&u.offline, "the dispatcher", cause) },
		Receive: func(payload []byte) {
			if d, err := protocol.DecodeDownlink(payload); err == nil {
				offer(d)
			}
		},
	})
	steps := time.Tick(u.machine.Clock.Real(stepEvery))
	for due := protocol.Millis(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-steps:
		case <-up:
			due = 0
		case d := <-downlinks:
			u.with(func(s *steward.Steward, timer protocol.Millis) { s.Receive(timer, d) })
		}
		u.with(func(s *steward.Steward, timer protocol.Millis) {
			if s.Step(timer) || timer >= due {
				due = timer + reportEvery - stepEvery/2
				u.report(s, timer)
			}
		})
	}
}

func (u *unit) report(s *steward.Steward, timer protocol.Millis) {
	if u.last = s.Report(timer); u.last != nil && u.link != nil {
		_ = u.link.Send(protocol.AppendReport(nil, u.last)) // offline, the plan goes on and the next report says it all
	}
}

// leave gives the device back to its resident. Only commands may be using the unit.
func (u *unit) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveWithin)
	defer cancel()
	u.with(func(s *steward.Steward, _ protocol.Millis) { s.Leave() })
	for !u.has((*steward.Steward).Left) && clock.Sleep(ctx, 100*time.Millisecond) {
		u.exchange(ctx)
	}
	u.with(func(s *steward.Steward, timer protocol.Millis) {
		u.report(s, timer) // so that its home is not taken to be left held
		s.Stop()
	})
	if !u.has((*steward.Steward).Left) {
		u.log.Error("it could not be given back its resident's setting", "cause", u.trouble)
	}
}

// linger watches a device that has just been given back. Otherwise the next start could not tell a lost order from a resident who has chosen the held setting.
func (u *unit) linger() {
	if !u.has((*steward.Steward).Left) || u.has((*steward.Steward).Settled) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), u.machine.Clock.Real(lingerFor))
	defer cancel()
	for !u.has((*steward.Steward).Settled) && clock.Sleep(ctx, u.machine.Clock.Real(stepEvery)) {
		u.exchange(ctx)
	}
	u.with(func(s *steward.Steward, _ protocol.Millis) { s.Stop() })
}

func (u *unit) has(ask func(*steward.Steward) bool) (answer bool) {
	u.with(func(s *steward.Steward, _ protocol.Millis) { answer = ask(s) })
	return answer
}

// is reports whether a pairing is this unit's, but for what can change while it runs.
func (u *unit) is(p Pairing) bool {
	if p.ReadyBy, p.Access = u.ReadyBy, u.Access; p.Driver == SunSpec {
		p.Address = u.Address
	}
	return p == u.Pairing
}

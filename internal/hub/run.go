package hub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/protocol"
)

// ErrRunning means that another hub has the folder.
var ErrRunning = errors.New("a hub is already running there")

// lock keeps two hubs from driving the same devices, each taking the other's orders for a resident's.
func (d Dir) lock() (unlock func(), _ error) {
	file, err := os.OpenFile(d.path("lock"), os.O_CREATE|os.O_RDONLY, 0o600) // the card may have gone read-only
	if err != nil {
		return nil, err
	}
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", d, ErrRunning)
	}
	return func() {
		// Closing is not enough while a child process that is being started has a copy of the file.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
		file.Close()
	}, nil
}

// Run drives the paired devices until ctx ends, and then gives each back to its resident. It takes up new settings as they are saved.
func Run(ctx context.Context, dir Dir, machine Machine, log *slog.Logger) error {
	config, err := dir.Load()
	if err != nil {
		return err
	}
	unlock, err := dir.lock()
	if err != nil {
		return err
	}
	defer unlock()
	var present atomic.Pointer[shift]
	switch server, err := serve(dir, &present); {
	case err == nil:
		defer server.Close()
	case errors.Is(err, unix.EINVAL):
		return err
	default:
		log.Error("storage has failed, so no command can reach this hub", "cause", err) // the home still needs heat
	}
	s, err := newShift(dir, config, nil, &machine, log)
	for err == nil {
		present.Store(s)
		config = s.run(ctx, dir, config, log)
		staying := s.keep(config.Devices)
		if ctx.Err() != nil {
			(&shift{units: staying}).keep(nil)
			s.linger()
			s.close()
			break
		}
		s.close()
		before := s.config
		if s, err = newShift(dir, config, staying, &machine, log); err != nil {
			log.Error("the new settings cannot work, so the old ones stay", "cause", err)
			s, err = newShift(dir, before, staying, &machine, log)
		}
	}
	return err
}

// shift is a hub's work under one version of its settings.
type shift struct {
	config  Config
	drivers Drivers
	dialer  *link.Dialer
	units   []*unit
}

// newShift takes over the units that stay. Their stewards live on, so nothing that one knows or is told meanwhile is lost.
func newShift(dir Dir, config Config, staying []*unit, machine *Machine, log *slog.Logger) (s *shift, err error) {
	s = &shift{config: config}
	if s.dialer, err = config.Dialer(); err != nil {
		return nil, err
	}
	if s.drivers, err = config.Connect(machine.steady); err != nil {
		s.close()
		return nil, err
	}
	household := new(steward.Household)
	for _, p := range config.Devices {
		var u *unit
		if i := slices.IndexFunc(staying, func(u *unit) bool { return u.is(p) }); i >= 0 {
			u = staying[i]
		} else if u, err = newUnit(dir, p, machine, log); err != nil {
			s.close()
			return nil, fmt.Errorf("device %s: %w", p.ID, err)
		}
		u.with(func(s *steward.Steward, _ protocol.Millis) {
			s.SetReadyBy(p.ReadyBy)
			s.Join(household)
			u.Access, p.Learned, p.Settable = p.Access, s.Learned(), s.Settable()
		})
		u.port, s.units = s.drivers[p.Driver].Open(p.Target), append(s.units, u)
	}
	return s, nil
}

func (s *shift) close() {
	s.dialer.Close()
	s.drivers.Close()
}

// run works until ctx ends or the settings change, and returns the new ones.
func (s *shift) run(ctx context.Context, dir Dir, last Config, log *slog.Logger) (next Config) {
	log.Info("running", "devices", len(s.units))
	working, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, u := range s.units {
		tasks.Go(func() { u.drive(working) })
		tasks.Go(func() { u.converse(working, s.dialer) })
	}
	for clock.Sleep(ctx, time.Second) {
		// Settings that cannot be read are no reason to stop following plans.
		if config, err := dir.Load(); err == nil && !reflect.DeepEqual(config, last) {
			next = config
			break
		}
	}
	stop()
	tasks.Wait()
	return next
}

// keep returns the units that are among some pairings, and gives the others back.
func (s *shift) keep(pairings []Pairing) (staying []*unit) {
	var tasks sync.WaitGroup
	for _, u := range s.units {
		if slices.ContainsFunc(pairings, u.is) {
			staying = append(staying, u)
		} else {
			tasks.Go(u.leave)
		}
	}
	tasks.Wait()
	return staying
}

// linger waits until what has been given back is seen to stay so.
func (s *shift) linger() {
	var tasks sync.WaitGroup
	for _, u := range s.units {
		tasks.Go(u.linger)
	}
	tasks.Wait()
}

// Unpair takes a device out of the settings, and reports whether it is as its resident had it.
func Unpair(ctx context.Context, dir Dir, id string) (givenBack bool, err error) {
	config, done, err := dir.Edit()
	defer done()
	if err != nil {
		return false, err
	}
	i := slices.IndexFunc(config.Devices, func(p Pairing) bool { return p.ID == id })
	if i < 0 {
		return false, fmt.Errorf("no device is paired as %q", id)
	}
	unlock, err := dir.lock()
	if err == nil {
		defer unlock()
		err = leaveAlone(dir, config, config.Devices[i])
	}
	if err != nil && !errors.Is(err, ErrRunning) {
		return false, err
	}
	config.Devices = slices.Delete(config.Devices, i, i+1)
	if err := dir.Save(&config); err != nil {
		return false, err
	}
	for unlock == nil && clock.Sleep(ctx, 200*time.Millisecond) {
		if all, _ := dir.Status(ctx); !slices.ContainsFunc(all, func(s Status) bool { return s.ID == id }) {
			break
		}
	}
	kept, err := dir.kept(id)
	return !kept.Altered(), err
}

// leaveAlone gives one device back while no hub runs.
func leaveAlone(dir Dir, config Config, p Pairing) error {
	if kept, _ := dir.kept(p.ID); !kept.Altered() {
		return nil
	}
	config.Devices = []Pairing{p}
	s, err := newShift(dir, config, nil, new(ThisMachine()), slog.New(slog.DiscardHandler))
	if err == nil {
		s.units[0].leave()
		s.close()
	}
	return err
}

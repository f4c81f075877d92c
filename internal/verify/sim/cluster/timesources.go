package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// timeServices is what the hosts of a run say of their clocks.
type timeServices struct {
	// lying means that a wrong clock may claim to be synchronised.
	lying bool
	// lost has the machines whose service is not running, though their clocks may be right.
	lost map[*machine]bool
}

// synchronised is a machine's answer to the keeper. With no services, no clock ever is.
func (c *clocks) synchronised(m *machine) (time.Duration, bool) {
	s := c.services
	return time.Millisecond, s != nil && !s.lost[m] && (c.ahead[m] == 0 || s.lying)
}

// RunTimeSources is RunClocks on hosts that have a time service, which comes and goes. In half of the seeds a wrong clock
// may claim to be synchronised. In the others none does, a power cut may take every device's clock, and no server may
// ever be sure of a wrong time. At the end the services return, or else an administrator gives the time and the clocks stay wrong.
func RunTimeSources(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		services, file := &timeServices{lying: s.chance(0.5), lost: map[*machine]bool{}}, fleetScenario
		if services.lying {
			s.note("lying clocks")
		} else if s.chance(0.5) {
			s.note("homes' power cut")
			file = fmt.Appendf(slices.Clip(file), "- {at: d1 18:%02d, do: reboot_devices, scope: all, pct_of_devices: 100, down_s: 60, clock: lost}\n", s.random.IntN(60))
		}
		c := newClocks(s, file)
		c.services = services
		c.demand("the end of the trust in hosts", c.onlySynchronisedCount)
		end := c.start()
		c.every(3*second, func() {
			if m := pick(s, c.machines...); !c.faults.stopped && s.now < end {
				services.lost[m] = s.chance(0.4)
			}
		})
		if !services.lying {
			c.every(second/10, c.requireNoneMisled)
		}
		s.runUntil(func() bool { return s.now >= end })
		if c.deafUntil = 0; s.chance(0.3) {
			c.giveWord()
			return
		}
		s.note("clocks corrected")
		clear(c.ahead)
		clear(services.lost)
	})
}

func (c *clocks) onlySynchronisedCount() (only bool) {
	for _, p := range c.processes() {
		p.server.host.PeekControl(func(s *control.State) { only = only || s.ClockTrust() == schema.TrustSynchronised })
	}
	return only
}

// requireNoneMisled allows for the delay in taking the time from a peer, or from a word.
func (c *clocks) requireNoneMisled() {
	for _, p := range c.processes() {
		kept := p.server.host.Clock
		if off := kept.Now().Sub(c.truth()); p.server.host.Ready() && kept.Trusted() && max(off, -off) > 2*protocol.ClockTolerance {
			fail("%s is sure of a time that is %v off, though no clock has lied", p.name, off.Duration())
		}
	}
}

// giveWord restarts every server with no time service, so that nothing else can give the time.
func (c *clocks) giveWord() {
	c.faults.stopped = true
	for _, m := range c.machines {
		c.services.lost[m] = true
	}
	c.restartAll()
	c.note("word")
	c.office.submit("the word", func(_ context.Context, b *backend.Backend) error {
		word := schema.TimeWord{Now: c.truth().Time()} // before the request arrives
		return b.SetTime(b.Receive(context.Background()), operatorName, word)
	}, must)
}

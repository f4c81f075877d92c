package backend

import (
	"context"
	"fmt"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// serverClock is what a server says of its clock. The zero value is a sound one.
type serverClock struct {
	ahead                   protocol.Millis
	doubted, unsynchronised bool
	trust                   schema.ClockTrust
}

func (b *Backend) clockOf(m replica.MemberStatus) (c serverClock) {
	if !m.Ready || !b.Host.Ready() {
		return c
	}
	b.Host.PeekControl(func(s *control.State) { c.trust = s.ClockTrust() })
	if m.ID == b.Host.Node.ID() {
		return serverClock{b.Host.WallError(), !b.Host.Clock.Trusted(), b.Host.ClockUnsynchronised(), c.trust}
	}
	said := b.Host.Description(m.ID)
	return serverClock{said.ClockAhead, said.ClockDoubted, said.ClockUnsynchronised, c.trust}
}

// fault says what is wrong with a server's clock, or is empty.
func (c serverClock) fault(server string) string {
	const doubted = "is not sure of the time, so it grants nothing ('rebound cluster show' says why)"
	var fault string
	switch {
	case c.ahead != 0:
		fault = fmt.Sprintf("the clock of server %s is %s the cluster's time", server, aheadOf(c.ahead))
	case c.unsynchronised && c.trust == schema.TrustSynchronised:
		fault = fmt.Sprintf("the clock of server %s is not synchronised", server)
	case c.doubted:
		return fmt.Sprintf("server %s %s", server, doubted)
	}
	if c.doubted {
		fault += ", and it " + doubted
	}
	return fault
}

func aheadOf(by protocol.Millis) string {
	if by < 0 {
		return roughly(-by) + " behind"
	}
	return roughly(by) + " ahead of"
}

// meterClockAlarms is all that meters can do about the time, since their own clocks may be what is wrong.
func (b *Backend) meterClockAlarms() []schema.Alarm {
	ahead := b.Host.MetersAhead()
	if ahead == 0 {
		return nil
	}
	return []schema.Alarm{{
		ID: "time_disputed", Code: "time_disputed", Severity: schema.Warning,
		Message: fmt.Sprintf("Most meters' readings are dated %s the cluster's time, which no device has verified. Check the servers' clocks and the feed's.",
			aheadOf(ahead/protocol.OneMinute*protocol.OneMinute)),
	}}
}

// SetTime implements api.Cluster.
func (b *Backend) SetTime(ctx context.Context, by string, said schema.TimeWord) error {
	const firstYear, lastYear = 2000, 2100
	word := b.Host.WordThatItWas(ctx, protocol.InstantOf(said.Now))
	switch {
	case said.Now.IsZero() == (said.Server == ""):
		return schema.Errorf(schema.Invalid, "give either now, or a server whose clock is right")
	case said.Server != "":
		m, err := member(b.Host.Node.Status(), said.Server)
		if err != nil {
			return err
		}
		if word, err = b.Host.WordOf(ctx, m.ID); err != nil {
			return err
		}
	}
	if year := word.Time.Time().Year(); year < firstYear || year > lastYear {
		return schema.Errorf(schema.Invalid, "that time is in the year %d, and must be from %d to %d", year, firstYear, lastYear)
	}
	ctx = api.AsStep(ctx, "", said)
	command := control.Command{By: by, Change: &word}
	if err := b.checkWord(word.Time, said.Force); err != nil {
		return b.refuse(ctx, command, err)
	}
	if _, err := b.submit(ctx, command); err != nil {
		return err
	}
	return b.Host.TakeWord(ctx)
}

// checkWord keeps a slip of the finger from freeing every home at once.
func (b *Backend) checkWord(at protocol.Instant, force bool) (err error) {
	now, sure, calendar := b.Host.Clock.Now(), b.Host.Unwitnessed() == 0, b.Config.Cluster.Clock
	b.Host.PeekControl(func(s *control.State) {
		switch step := at.Sub(now); {
		case calendar.Simulated() && (s.ClockOrigin() == 0 && calendar.Origin.IsZero() || at <= calendar.Start):
			err = schema.Errorf(schema.Conflict, "a simulation's clock can be set only once it runs, and to a time after its start")
		case sure && !force && s.Busy(now) && max(step, -step) > protocol.OneMinute:
			err = schema.Errorf(schema.Conflict, "that is %s the cluster's time, and plans are in force, so homes would take their turns at other times; check it, or force it", aheadOf(step))
		}
	})
	return err
}

// TrustClocks implements api.Cluster.
func (b *Backend) TrustClocks(ctx context.Context, by string, choice schema.TimeTrust) error {
	return b.change(ctx, by, &control.TrustClocks{SynchronisedOnly: choice.Trust == schema.TrustSynchronised})
}

func roughly(d protocol.Millis) string {
	const day = 24 * protocol.Hour
	if d >= 2*day {
		return fmt.Sprint(int64((d+day/2)/day), " days")
	}
	return d.Duration().Round(time.Second).String()
}

func (b *Backend) gatewayCertificateAlarms() (alarms []schema.Alarm) {
	if b.GatewayCertificates == nil {
		return nil
	}
	for name, expires := range b.GatewayCertificates() {
		alarm := schema.Alarm{
			ID: "certificate_expiring:" + name, Code: "certificate_expiring", Severity: schema.Warning,
			Message: fmt.Sprintf("Gateway %s has not saved its renewed certificate, and devices cannot connect to it from %s. See its log.", name, expires.UTC().Format(time.DateOnly)),
		}
		if expires.Sub(b.Host.MachineTime()) < certificateWarning {
			alarm.Severity = schema.Critical
		}
		alarms = append(alarms, alarm)
	}
	return alarms
}

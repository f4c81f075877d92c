package backend

import (
	"fmt"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// serverClock is what a server says of its clock. The zero value is a sound one.
type serverClock struct {
	ahead   protocol.Millis
	doubted bool
}

func (b *Backend) clockOf(m replica.MemberStatus) serverClock {
	switch {
	case !m.Ready || !b.Host.Ready():
		return serverClock{}
	case m.ID == b.Host.Node.ID():
		return serverClock{b.Host.WallError(), !b.Host.Clock.Trusted()}
	}
	said := b.Host.Description(m.ID)
	return serverClock{said.ClockAhead, said.ClockDoubted}
}

// fault says what is wrong with a server's clock, or is empty.
func (c serverClock) fault(server string) string {
	const doubted = "is not sure of the time, so it grants nothing"
	switch {
	case c.ahead == 0 && !c.doubted:
		return ""
	case c.ahead == 0:
		return fmt.Sprintf("server %s %s", server, doubted)
	}
	fault := fmt.Sprintf("the clock of server %s is %s ahead of the cluster's time", server, roughly(c.ahead))
	if c.ahead < 0 {
		fault = fmt.Sprintf("the clock of server %s is %s behind the cluster's time", server, roughly(-c.ahead))
	}
	if c.doubted {
		fault += ", and it " + doubted
	}
	return fault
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

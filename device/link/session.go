package link

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/poll"
)

const reportInterval = 10 * time.Second

var errSilent = errors.New("link: the gateway stopped answering")

// session is one connection. It implements poll.Handler, and its times count from began.
type session struct {
	link  *Link
	conn  *poll.Conn
	began time.Time
	up    atomic.Bool

	dialled             time.Time
	keepAlive, patience time.Duration
	// answered is when the gateway last answered a ping or the subscription, which proves both directions.
	answered time.Duration
	// wantPing is set a little before a ping is due, so that it can share a write with a report.
	wantPing atomic.Bool
	asked    bool
	// pinged is when it last did so while waiting for the subscription.
	pinged time.Duration
}

func newSession(l *Link, conn *poll.Conn, dialled time.Time) *session {
	return &session{link: l, conn: conn, began: time.Now(), dialled: dialled, keepAlive: l.dialer.config.KeepAlive, patience: l.patience()}
}

var packetBuffers = sync.Pool{New: func() any { return new([mqtt.MaxPacketBytes]byte) }}

func (s *session) publish(payload []byte) error {
	room := packetBuffers.Get().(*[mqtt.MaxPacketBytes]byte)
	defer packetBuffers.Put(room)
	packets := mqtt.V5.AppendPublish(room[:0], s.link.upTopic, 0, payload)
	if s.wantPing.CompareAndSwap(true, false) {
		packets = mqtt.AppendEmpty(packets, mqtt.TypePingreq)
	}
	return s.conn.Send(packets)
}

func (s *session) Receive(data []byte, now time.Time) (int, error) {
	return mqtt.Each(data, func(p mqtt.Packet) error { return s.handle(p, now) })
}

func (s *session) handle(p mqtt.Packet, now time.Time) error {
	switch p.Type {
	case mqtt.TypePublish:
		publish, err := mqtt.ParsePublish(p)
		if receive := s.link.handler.Receive; err == nil && receive != nil && s.current() {
			receive(publish.Payload)
		}
		return err
	case mqtt.TypePingresp:
		s.answered, s.asked = now.Sub(s.began), false
		return nil
	case mqtt.TypeConnack:
		return s.connack(p)
	case mqtt.TypeSuback:
		// The first ping comes at a random moment, so that devices which returned together do not ping together.
		s.answered = now.Sub(s.began) - rand.N(s.pingAfter())
		// How long this attempt took is the measure for its pings, and for the next attempt.
		s.link.timeout = min(2*now.Sub(s.dialled), longestTimeout)
		s.patience = s.link.timeout
		return s.suback(p)
	case mqtt.TypeDisconnect:
		reason, _ := mqtt.ParseDisconnect(p)
		return fmt.Errorf("link: the gateway closed the connection: %w", reason)
	}
	return fmt.Errorf("link: the gateway sent an unexpected packet of type %d", p.Type)
}

func (s *session) current() bool { return s.link.present() == s }

func (s *session) connack(p mqtt.Packet) error {
	connack, err := mqtt.ParseConnack(p)
	switch {
	case err != nil:
		return err
	case connack.Reason == mqtt.BadCredentials, connack.Reason == mqtt.NotAuthorized:
		return ErrRefused
	case connack.Reason.Failed():
		return fmt.Errorf("link: the gateway refused the connection: %w", connack.Reason)
	case connack.KeepAliveSeconds != 0:
		s.keepAlive = min(s.keepAlive, time.Duration(connack.KeepAliveSeconds)*time.Second)
	}
	return nil
}

func (s *session) suback(p mqtt.Packet) error {
	reason, err := mqtt.ParseSuback(p)
	switch {
	case err != nil:
		return err
	case reason.Failed():
		return fmt.Errorf("link: the gateway refused the subscription: %w", reason)
	}
	if !s.up.Swap(true) && s.link.handler.Up != nil && s.current() {
		s.link.handler.Up()
	}
	return nil
}

// pingAfter is the silence after which the next report takes a ping along.
func (s *session) pingAfter() time.Duration { return s.keepAlive - min(s.keepAlive/4, reportInterval) }

// answerWithin need be no longer than a new connection is given, which takes three round trips.
func (s *session) answerWithin() time.Duration {
	return max(min(s.keepAlive/2, connectTimeout), s.patience)
}

func (s *session) Tick(now time.Time) time.Duration {
	quiet := now.Sub(s.began) - s.answered
	switch {
	case !s.up.Load():
		if quiet > s.patience {
			s.conn.Close(errSilent)
		} else if age := now.Sub(s.began); age-s.pinged >= s.keepAlive/2 {
			// The gateway counts silence from the login, and its answer may take longer than it waits.
			s.pinged = age
			_ = s.conn.Send(mqtt.AppendEmpty(nil, mqtt.TypePingreq)) // a failure comes back through Closed
		}
	case quiet < s.pingAfter():
		return s.pingAfter() - quiet
	case !s.asked:
		s.asked = true
		s.wantPing.Store(true)
		return s.keepAlive - quiet
	case s.wantPing.CompareAndSwap(true, false):
		_ = s.conn.Send(mqtt.AppendEmpty(nil, mqtt.TypePingreq)) // a failure comes back through Closed
		return s.answerWithin()
	case quiet >= s.keepAlive+s.answerWithin():
		s.conn.Close(errSilent)
	}
	return poll.TickInterval
}

func (s *session) Closed(cause error) {
	lasted := time.Duration(0)
	if s.up.Swap(false) {
		lasted = time.Since(s.began)
	}
	s.link.lost(cause, lasted)
}

package relay

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/identity"
)

const (
	maxWaitingLogins = 8192 // for each server
	loginTimeout     = 3 * time.Second
)

// serverStream is a client's stream to one server. The client's lock guards its fields.
type serverStream struct {
	*stream
	client   *Client
	address  string
	detoured bool
	// worker means that the other end is one, and so checks no password and renews no certificate.
	worker bool

	status                status
	hasUrgent, hasRoutine bool
	logins                []login                 // not yet sent
	waiting               map[uint64]chan verdict // not yet answered
	toldBuild             bool
	toldTerm              time.Time
}

// Authenticate has a server check a device's password. Concurrent calls share
// frames. Its errors are ErrRefused, ErrUnavailable and ErrBusy.
func (c *Client) Authenticate(device, password string) (Grant, error) {
	answer := make(chan verdict, 1)
	if err := c.ask(device, password, answer); err != nil {
		return Grant{}, err
	}
	select {
	case v := <-answer:
		switch v.Outcome {
		case accepted:
			return v.Grant, nil
		case refused:
			return Grant{}, ErrRefused
		}
		return Grant{}, ErrUnavailable
	case <-time.After(loginTimeout):
		return Grant{}, ErrBusy
	}
}

func (c *Client) ask(device, password string, answer chan verdict) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	server := c.authenticator()
	switch {
	case server == nil:
		return ErrUnavailable
	case len(server.waiting) >= maxWaitingLogins:
		return ErrBusy
	}
	c.lastLogin++
	server.logins = append(server.logins, login{c.lastLogin, device, password})
	server.waiting[c.lastLogin] = answer
	// In a surge, logins gather until the server answers those before them, and then share a frame.
	if len(server.waiting) == len(server.logins) {
		server.flush()
	}
	return nil
}

// authenticator picks a server for a login. One that owns a shard, or is ready and has workers, is in touch
// with a majority, and of those the least behind with its answers is not paused.
func (c *Client) authenticator() *serverStream {
	var best *serverStream
	cost := func(s *serverStream) int {
		if len(s.status.Claims) == 0 && (s.status.Unready || len(s.status.Workers) == 0) {
			return maxWaitingLogins + len(s.waiting)
		}
		return len(s.waiting)
	}
	first := rand.IntN(len(c.servers) + 1)
	for i := range c.servers {
		if s := c.servers[(first+i)%len(c.servers)]; !s.worker && (best == nil || cost(s) < cost(best)) {
			best = s
		}
	}
	return best
}

func (s *serverStream) abandonLogins() {
	for _, answer := range s.waiting {
		answer <- verdict{Outcome: undecided}
	}
	s.waiting = nil
}

func (s *serverStream) collect(b []byte) []byte {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	first := upward{Logins: s.logins, Certificate: s.termDue(), Detoured: s.detoured}
	if !s.toldBuild {
		first.Build, first.Post, s.toldBuild = new(build.This()), &s.client.upstream.Post, true
	}
	b = appendFrame(b, &first)
	s.logins, s.hasUrgent, s.hasRoutine = nil, false, false
	for _, claim := range s.status.Claims {
		if queue := s.client.shards[claim.Shard]; queue.owner.server == s {
			b = queue.appendFrame(b)
		}
	}
	return b
}

func (s *serverStream) receive(frame []byte) error {
	var message downward
	if err := wire.Decode(frame, &message); err != nil {
		return err
	}
	if s.worker {
		message.Certificate = nil
	}
	if learned := s.client.upstream.Learned; message.Status != nil && s.client.setStatus(s, message.Status) && learned != nil {
		learned(message.Status.Servers)
	}
	if err := s.client.acceptCertificate(message.Certificate); errors.Is(err, identity.ErrOtherKey) {
		return err // servers sign the key that a connection was made with
	} else if err != nil {
		slog.Error("could not save the renewed certificate", "error", err)
	}
	s.answer(message.Verdicts)
	for _, route := range message.Kicks {
		s.client.devices.Kick(route)
	}
	for grant, payload := range message.Downlinks.all {
		s.client.devices.Deliver(grant.Route, payload)
	}
	return nil
}

func (s *serverStream) answer(verdicts []verdict) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	for _, v := range verdicts {
		if answer, ok := s.waiting[v.Number]; ok {
			delete(s.waiting, v.Number)
			answer <- v
		}
	}
	if len(s.logins) > 0 {
		s.flush()
	}
}

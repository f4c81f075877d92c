package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// mixedFaults are dealt while the servers run different releases, one after each restart.
var mixedFaults = []string{"kill", "pause", "isolate", "move-shards", "empty-disk", "old-disk"}

// upgrade follows the manual while operators work. The first server also goes back once.
func (c *cluster) upgrade(ctx context.Context, until time.Time) error {
	r, random, first, last := c.run, c.run.random("upgrade"), c.servers[0], c.servers[serverCount-1]
	seen := &audit.Upgrade{}
	defer r.note(func(h *audit.History) { h.Upgrade = seen })
	finish := func(ctx context.Context) error {
		_, err := first.api().FinishUpgrade(ctx, schema.FinishUpgrade{})
		return err
	}
	steps := []struct {
		server  *server
		program string
	}{{first, c.binary}, {c.servers[1], c.binary}, {first, r.upgradeFrom}, {c.servers[2], c.binary}, {first, c.binary}, {c.servers[3], c.binary}, {last, c.binary}}
	deck := random.Perm(len(mixedFaults))
	for i, step := range steps {
		if step.server == last {
			seen.EarlyFinish = definitely(ctx, finish)
		}
		from := r.clock.now()
		if err := step.server.restartOn(ctx, step.program); err != nil {
			return err
		}
		if i < len(deck) {
			if err := c.round(ctx, random, []string{mixedFaults[deck[i]]}, between(random, 5*time.Second, 10*time.Second)); err != nil {
				return err
			}
		} else {
			sleep(ctx, 5*time.Second)
		}
		seen.Restarts = append(seen.Restarts, audit.Span{From: from, Until: r.clock.now()})
	}
	if time.Now().After(until) {
		return errors.New("the operators stopped before it was done; give a greater -length")
	}
	r.fault("finish the upgrade")
	seen.Finish = definitely(ctx, finish)

	first.end(syscall.SIGTERM)
	first.program = r.upgradeFrom
	if err := first.start(); err != nil {
		return err
	}
	seen.OldExited = first.awaitExit("it is of the old release") == nil
	first.end(syscall.SIGKILL)
	first.program = c.binary
	return errors.Join(first.start(), r.awaitWhole(ctx))
}

func (s *server) restartOn(ctx context.Context, program string) error {
	err := eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		answer, err := s.run.admin.SafeToStop(ctx, s.name)
		if err == nil && !answer.Safe {
			return fmt.Errorf("%s is not safe to stop: %s", s.name, answer.Reason)
		}
		return err
	})
	if err != nil {
		return err
	}
	s.run.fault("restart %s on %s", s.name, program)
	s.end(syscall.SIGTERM)
	s.program = program
	return errors.Join(s.start(), s.run.awaitWhole(ctx))
}

// definitely repeats a request until it succeeds or is refused, and returns the code of any refusal.
func definitely(ctx context.Context, request func(context.Context) error) (code schema.Code) {
	_ = eventually(ctx, recoveryLimit, func(ctx context.Context) error { // the code tells of any error
		err := request(ctx)
		if code = codeOf(err); code == schema.Unavailable {
			return err
		}
		return nil
	})
	return code
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"northmere.example/rebound/schema"
)

// upgradedBy is the share of the storm over which upgrades are spread, so that
// faults meet every mix of versions, and then the new one alone.
const upgradedBy = 0.75

// upgrade moves servers to this build one at a time, as the manual says, as far as is due at that share of the storm.
func (c *cluster) upgrade(ctx context.Context, stormPassed float64) error {
	due := min(serverCount, int(serverCount*stormPassed/upgradedBy))
	for _, s := range c.servers[:due] {
		if s.program == c.binary {
			continue
		}
		if err := s.awaitSafeToStop(ctx); err != nil {
			return fmt.Errorf("upgrade %s: %w", s.name, err)
		}
		c.run.fault("upgrade %s", s.name)
		s.end(syscall.SIGTERM)
		s.program = c.binary
		if err := s.start(); err != nil {
			return err
		}
	}
	return c.run.awaitWhole(ctx)
}

func (s *server) awaitSafeToStop(ctx context.Context) error {
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		answer, err := s.run.admin.SafeToStop(ctx, s.name)
		if err == nil && !answer.Safe {
			return errors.New(answer.Reason)
		}
		return err
	})
}

// finishUpgrade upgrades any servers that are left, and requires the cluster to see that it is done.
func (c *cluster) finishUpgrade(ctx context.Context) error {
	if err := c.upgrade(ctx, 1); err != nil {
		return err
	}
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		alarms, err := c.run.admin.Alarms(ctx)
		if slices.ContainsFunc(alarms, func(a schema.Alarm) bool { return a.Code == "upgrade_unfinished" }) {
			return errors.New("every server is upgraded, and an alarm says otherwise")
		}
		return err
	})
}

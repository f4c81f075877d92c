package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"syscall"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// becomeDeputy has the run use an admin of its own, whose token outlasts a restore.
func (r *run) becomeDeputy(ctx context.Context) error {
	deputy, err := r.admin.PutOperator(ctx, schema.Operator{Name: r.prefix + "deputy", Role: schema.RoleAdmin})
	if err != nil {
		return err
	}
	r.config.Token = deputy.Token
	return r.connect(ctx)
}

// loseEverything takes a backup under load, lets the cluster go on, and then puts the backup in its place.
// The devices stay up, and hold plans that the restored cluster never saw.
func (c *cluster) loseEverything(ctx context.Context) error {
	r, dir := c.run, filepath.Join(c.run.out, "rolled-back")
	sleep(ctx, r.length/10)
	loss := audit.Loss{From: r.clock.now()}
	r.fault("backup")
	if err := c.backUp(ctx, dir); err != nil {
		return err
	}
	sleep(ctx, r.length/10)
	r.fault("lose every disk, and restore")
	if err := errors.Join(c.restore(ctx, dir), r.awaitWhole(ctx)); err != nil {
		return err
	}
	loss.Until = r.clock.now()
	r.note(func(h *audit.History) { h.Loss = &loss })
	return nil
}

// readRestored reads what a backup of the final account brings back.
func (c *cluster) readRestored(ctx context.Context) error {
	log.Print("restoring a backup")
	dir := filepath.Join(c.run.out, "restored")
	if err := c.backUp(ctx, dir); err != nil {
		return err
	}
	if err := c.restore(ctx, dir); err != nil {
		return err
	}
	if err := c.run.signIn(ctx); err != nil {
		return err
	}
	return c.run.readCopy(ctx, "the restored cluster")
}

// backUp saves a backup beside the directory that it will be restored to.
func (c *cluster) backUp(ctx context.Context, dir string) error {
	return execute(ctx, c.binary, "cluster", "backup", dir+".backup", "--profile", c.run.profile)
}

// restore follows the runbook for the loss of a majority of disks.
func (c *cluster) restore(ctx context.Context, dir string) error {
	for _, s := range c.servers {
		s.end(syscall.SIGKILL)
		if err := errors.Join(os.RemoveAll(s.dir), os.RemoveAll(s.oldStore())); err != nil {
			return fmt.Errorf("wipe %s: %w", s.name, err)
		}
	}
	return c.create(ctx, c.binary, dir, "restore", dir+".backup")
}

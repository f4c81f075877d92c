package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"northmere.example/rebound/schema"
)

// These faults are an administrator's own doing, by the runbooks.

// persist repeats an administrator's request, which may fail at first beside another fault.
func (b blow) persist(request func(context.Context) error) error {
	return eventually(b.ctx, recoveryLimit, request)
}

func (b blow) drain() (func() error, error) {
	set := func(drained bool) error {
		return b.persist(func(ctx context.Context) error { return b.run.admin.DrainMember(ctx, b.name, drained) })
	}
	return func() error { return set(false) }, set(true)
}

// backUp makes changes wait for a moment. It may fail beside another fault.
func (b blow) backUp() (func() error, error) {
	_ = b.api().Backup(b.ctx, io.Discard)
	return func() error { return nil }, nil
}

// rotateCertificates has every server change its certificate while it runs.
func (b blow) rotateCertificates() (func() error, error) {
	return func() error { return nil }, b.persist(b.run.admin.RotateCertificates)
}

// remove takes a server out of the cluster, and later adds a new one with its name and address.
func (b blow) remove() (func() error, error) {
	err := b.persist(func(ctx context.Context) error { return b.run.admin.RemoveMember(ctx, b.name) })
	if err != nil {
		return b.rejoin, err
	}
	return b.rejoin, b.awaitExit("it was removed")
}

func (b blow) rejoin() error {
	b.end(syscall.SIGKILL)
	var invitation schema.Invitation
	err := b.persist(func(ctx context.Context) (err error) {
		invitation, err = b.run.admin.AddMember(ctx, schema.NewMember{Name: b.name, Address: b.address(peerPort)})
		return err
	})
	file := b.dir + ".invitation"
	if err := errors.Join(err, os.RemoveAll(b.dir), os.RemoveAll(b.oldStore()), os.WriteFile(file, []byte(invitation.Token), 0o600)); err != nil {
		return err
	}
	join := []string{"join", file, "--dir", b.dir, "--listen", b.host(), "--site", b.site()}
	return errors.Join(execute(b.ctx, b.binary, join...), b.start())
}

// forceGate cuts all power, starts a bare majority, and has them go on without the others.
func (b blow) forceGate() (func() error, error) {
	for _, s := range b.servers {
		s.signal(syscall.SIGKILL)
	}
	var present, missing []*server
	for i := range b.servers {
		s := b.next(i)
		if i <= serverCount/2 {
			present = append(present, s)
		} else {
			missing = append(missing, s)
		}
	}
	err := errors.Join(restart(present), b.persist(func(ctx context.Context) error {
		if _, err := b.api().ForceGate(ctx, schema.ForceGate{AcceptLoss: true}); err != nil {
			return fmt.Errorf("force the gate: %w", err)
		}
		_, err := b.api().Health(ctx)
		return err
	}))
	return func() error { return restart(missing) }, err
}

// restart starts servers that have been killed.
func restart(servers []*server) error {
	var errs []error
	for _, s := range servers {
		<-s.exited
		errs = append(errs, s.start())
	}
	return errors.Join(errs...)
}

package main

import (
	"context"
	"errors"
	"slices"

	"northmere.example/rebound/schema"
)

// split leaves the server and one other in touch with each other alone.
func (b blow) split() (func() error, error) {
	return b.sever([]*server{b.server, b.next(4)}, []*server{b.next(1), b.next(2), b.next(3)})
}

// bridge parts two pairs of servers, which both still reach the fifth.
func (b blow) bridge() (func() error, error) {
	return b.sever([]*server{b.server, b.next(4)}, []*server{b.next(2), b.next(3)})
}

// sever stops all that passes between two sides.
func (b blow) sever(left, right []*server) (func() error, error) {
	block := func(blocked bool) error {
		var errs []error
		for _, one := range left {
			for _, other := range right {
				errs = append(errs, one.block(b.ctx, other, blocked), other.block(b.ctx, one, blocked))
			}
		}
		return errors.Join(errs...)
	}
	return func() error { return block(false) }, block(true)
}

// partition stops what the server sends to the others, what they send to it, or both.
func (b blow) partition(outward, inward bool) (func() error, error) {
	block := func(blocked bool) error {
		var errs []error
		for _, other := range b.servers {
			if other != b.server && outward {
				errs = append(errs, b.block(b.ctx, other, blocked))
			}
			if other != b.server && inward {
				errs = append(errs, other.block(b.ctx, b.server, blocked))
			}
		}
		return errors.Join(errs...)
	}
	return func() error { return block(false) }, block(true)
}

// block starts or stops dropping what s sends to another server.
func (s *server) block(ctx context.Context, to *server, blocked bool) error {
	s.blocked = slices.DeleteFunc(s.blocked, func(name string) bool { return name == to.name })
	if blocked {
		s.blocked = append(s.blocked, to.name)
	}
	names := append([]string{}, s.blocked...)
	return s.inject(ctx, schema.Fault{Block: &names})
}

package replica

import (
	"errors"
	"fmt"
	"io"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/frame"
)

func (n *Node) ship(shipment *core.Shipment) error {
	err := shipment.Err
	if err == nil {
		err = n.upload(shipment)
	}
	if err != nil && n.Err() == nil {
		n.config.Log.Warn("could not send a snapshot; will retry", "group", shipment.Header.Group, "to", shipment.Address, "error", err)
	}
	return n.post(func(c *core.Core) { c.Shipped(shipment.Header, err == nil) })
}

func (n *Node) upload(shipment *core.Shipment) error {
	defer shipment.Image.Close()
	address := shipment.Address
	if to, err := n.member(shipment.Header.To); err == nil && to.Via != 0 {
		if third, err := n.member(to.Via); err == nil {
			address = third.Address
		}
	}
	return n.transport.Upload(n.ctx, address, callSnapshot, func(w io.Writer) error {
		if err := frame.Write(w, &shipment.Header); err != nil {
			return err
		}
		return shipment.Image.Stream(w)
	})
}

// passSnapshot sends one on, for a leader that has no link to its follower.
func (n *Node) passSnapshot(header *core.SnapshotHeader, image io.Reader) error {
	to, err := n.member(header.To)
	if err != nil || !to.Reachable || to.Via != 0 {
		return fmt.Errorf("this is server %d, which has no link to server %d", n.ID(), header.To)
	}
	return n.transport.Upload(n.ctx, to.Address, callSnapshot, func(w io.Writer) error {
		if err := frame.Write(w, header); err != nil {
			return err
		}
		_, err := io.Copy(w, image)
		return err
	})
}

// receiveSnapshot stages an image and offers it to the core.
func (n *Node) receiveSnapshot(stream io.Reader) error {
	var header core.SnapshotHeader
	if err := errors.Join(n.usable(), frame.Read(stream, &header)); err != nil {
		return err
	}
	if header.To != n.ID() {
		return n.passSnapshot(&header, stream)
	}
	if int(header.Group) >= len(n.appliers) {
		return fmt.Errorf("there is no group %d", header.Group)
	}
	staged, err := n.disk.Stage(header.Group, stream)
	if err != nil {
		return err
	}
	// The sender's going away must not end this wait: the rows may already be in use.
	taken, err := request(n.ctx, n, func(c *core.Core, reply func(bool, error)) { reply(c.Install(header, staged), nil) })
	if err != nil || taken {
		return err
	}
	return n.disk.Unstage(header.Group, staged)
}

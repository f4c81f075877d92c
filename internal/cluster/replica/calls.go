package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/peer"
)

// The kinds of call between servers.
const (
	callHost      = "host"
	callSnapshot  = "snapshot"
	callIntroduce = "introduce"
	callJoin      = "join"
	callAmend     = "amend"
	callTransfer  = "transfer"
	callForce     = "force"
)

func (n *Node) handlers() map[string]peer.Handler {
	return map[string]peer.Handler{
		callHost: func(ctx context.Context, body io.Reader) ([]byte, error) {
			request, err := peer.ReadAll(body)
			if err != nil {
				return nil, err
			}
			return n.config.Handle(ctx, request)
		},
		callSnapshot:  func(_ context.Context, body io.Reader) ([]byte, error) { return nil, n.receiveSnapshot(body) },
		callIntroduce: handler(n.serveIntroduce),
		callJoin:      handler(n.serveJoin),
		callAmend:     handler(n.serveAmend),
		callTransfer:  handler(n.serveTransfer),
		callForce:     handler(n.serveForce),
	}
}

// Call has Config.Handle answer a request on any member, this one included.
// After ErrUnreachable the request may still have been carried out.
func (n *Node) Call(ctx context.Context, to ServerID, request []byte) ([]byte, error) {
	if to != 0 && to == n.ID() {
		return n.config.Handle(ctx, request)
	}
	address, err := n.addressOf(to)
	if err != nil {
		return nil, err
	}
	return n.transport.Call(ctx, address, callHost, bytes.NewReader(request))
}

func (n *Node) addressOf(id ServerID) (string, error) {
	for _, m := range n.picture.Load().Members {
		if m.ID == id {
			return m.Address, nil
		}
	}
	return "", fmt.Errorf("%w: server %d is not a known member", ErrUnreachable, id)
}

// handler adapts a function of decoded values to the transport.
func handler[T any, P interface {
	*T
	wire.Message
}](serve func(context.Context, P) (wire.Message, error)) peer.Handler {
	return func(ctx context.Context, body io.Reader) ([]byte, error) {
		encoded, err := peer.ReadAll(body)
		request := P(new(T))
		if err = errors.Join(err, wire.Decode(encoded, request)); err != nil {
			return nil, err
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return wire.Append(nil, reply), nil
	}
}

// call is the other side of handler.
func (n *Node) call(ctx context.Context, address, kind string, request, reply wire.Message) error {
	encoded, err := n.transport.Call(ctx, address, kind, bytes.NewReader(wire.Append(nil, request)))
	if err != nil {
		return err
	}
	return wire.Decode(encoded, reply)
}

// nothing is an empty request or reply.
//
//wire:message
type nothing struct{}

package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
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
	callErrand    = "errand"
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
		callErrand:    handler(n.serveErrand),
	}
}

// Call has Config.Handle answer a request on any member, this one included.
// After ErrUnreachable the request may still have been carried out.
func (n *Node) Call(ctx context.Context, to ServerID, request []byte) ([]byte, error) {
	if to != 0 && to == n.ID() {
		return n.config.Handle(ctx, request)
	}
	m, err := n.member(to)
	if err != nil {
		return nil, err
	}
	return n.transport.Call(ctx, m.Address, callHost, bytes.NewReader(request))
}

func (n *Node) member(id ServerID) (core.MemberStatus, error) {
	for _, m := range n.picture.Load().Members {
		if m.ID == id {
			return m, nil
		}
	}
	return core.MemberStatus{}, fmt.Errorf("%w: server %d is not a known member", ErrUnreachable, id)
}

// errand is a call that a third server makes for one that has no link to the member.
type errand struct {
	To      ServerID `wire:"1"`
	Kind    string   `wire:"2"`
	Request []byte   `wire:"3"`
}

// errandResult has the member's reply, unless it gave none.
type errandResult struct {
	Reply       []byte `wire:"1"`
	Unreachable bool   `wire:"2"`
}

func (n *Node) serveErrand(ctx context.Context, e *errand) (wire.Message, error) {
	m, err := n.member(e.To)
	var reply []byte
	if err == nil {
		reply, err = n.transport.Call(ctx, m.Address, e.Kind, bytes.NewReader(e.Request))
	}
	if errors.Is(err, ErrUnreachable) {
		return &errandResult{Unreachable: true}, nil
	}
	return &errandResult{Reply: reply}, err
}

// callMember is call for a member, through a third server if the link is down.
func (n *Node) callMember(ctx context.Context, id ServerID, kind string, request, reply wire.Message) error {
	m, err := n.member(id)
	if err != nil {
		return err
	}
	third, err := n.member(m.Via)
	if err != nil {
		return n.call(ctx, m.Address, kind, request, reply)
	}
	var result errandResult
	if err := n.call(ctx, third.Address, callErrand, &errand{id, kind, wire.Append(nil, request)}, &result); err != nil {
		return err
	}
	if result.Unreachable {
		return fmt.Errorf("%w %s, through %s", ErrUnreachable, m.Name, third.Name)
	}
	return wire.Decode(result.Reply, reply)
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

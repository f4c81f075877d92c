package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

const (
	// behindWires is where servers listen when wires stand at their addresses, as a NAT would.
	behindWires = "127.0.0.2"

	lossRate       = 0.01
	retransmission = 200 * time.Millisecond // the least that Linux waits
	segmentBytes   = 32 << 10
	segmentsInWire = 128
)

// wire carries TCP connections to one port of a server, as a distant and lossy network would.
type wire struct {
	from, to string
	delay    time.Duration // each way, with up to half as much again of jitter
}

type segment struct {
	due   time.Time
	bytes []byte
}

// lay accepts connections until the run ends.
func (w wire) lay(ctx context.Context) error {
	listener, err := net.Listen("tcp", w.from)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go w.connect(caller)
		}
	}()
	return nil
}

func (w wire) connect(caller net.Conn) {
	called, err := net.Dial("tcp", w.to)
	if err != nil {
		caller.Close()
		return
	}
	go w.carry(caller, called)
	w.carry(called, caller)
}

// carry copies one direction. TCP hides a lost packet, so loss is a wait that holds up all behind it.
func (w wire) carry(source, sink net.Conn) {
	inFlight := make(chan segment, segmentsInWire)
	defer close(inFlight)
	go func() {
		defer sink.Close()
		for s := range inFlight {
			time.Sleep(time.Until(s.due))
			_, _ = sink.Write(s.bytes) // if it is broken, the other direction closes the source
		}
	}()
	buffer := make([]byte, segmentBytes)
	for {
		n, err := source.Read(buffer)
		if err != nil {
			return
		}
		wait := w.delay + rand.N(w.delay/2+1)
		if rand.Float64() < lossRate {
			wait += retransmission
		}
		inFlight <- segment{time.Now().Add(wait), slices.Clone(buffer[:n])}
	}
}

package main

import (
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

// wire carries TCP connections to one port of a node. With a delay, it does so as a distant and lossy network would.
type wire struct {
	name     string // of the node
	barrier  *barrier
	from, to string
	delay    time.Duration // each way, with up to half as much again of jitter
}

type segment struct {
	due   time.Time
	bytes []byte
}

// layAll accepts connections until the wires are taken up. Callers are then refused, as they would be by the node's host.
func layAll(wires []wire) (takeUp func(), err error) {
	var listeners []net.Listener
	takeUp = func() {
		for _, listener := range listeners {
			listener.Close()
		}
	}
	for _, w := range wires {
		listener, err := net.Listen("tcp", w.from)
		if err != nil {
			takeUp()
			return nil, err
		}
		listeners = append(listeners, listener)
		go w.accept(listener)
	}
	return takeUp, nil
}

func (w wire) accept(listener net.Listener) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go w.connect(caller)
	}
}

func (w wire) connect(caller net.Conn) {
	c := call{w.name, ports{caller.RemoteAddr().(*net.TCPAddr).Port, caller.LocalAddr().(*net.TCPAddr).Port}, time.Now()}
	w.barrier.pass(c)
	called, err := net.Dial("tcp", w.to)
	if err != nil {
		caller.Close()
		return
	}
	go w.carry(c, caller, called)
	w.carry(c, called, caller)
}

// carry copies one direction. TCP hides a lost packet, so loss is a wait that holds up all behind it.
func (w wire) carry(c call, source, sink net.Conn) {
	inFlight := make(chan segment, segmentsInWire)
	defer close(inFlight)
	go func() {
		defer sink.Close()
		defer w.barrier.pass(c)
		for s := range inFlight {
			time.Sleep(time.Until(s.due))
			w.barrier.pass(c)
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
		if w.delay > 0 && rand.Float64() < lossRate {
			wait += retransmission
		}
		inFlight <- segment{time.Now().Add(wait), slices.Clone(buffer[:n])}
	}
}

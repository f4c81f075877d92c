package peer

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
)

// A stream goes one way, so its sender cannot tell that its connection has died while the others work, as when
// a firewall forgets it. Each probe therefore asks how many bytes of each stream have been read, as 8-byte numbers.

// stuckProbes in a row must find a stream standing still with bytes on their way. They take three seconds or more.
const stuckProbes = 6

// outflow is one stream, at its sender. Only the link's prober uses read and stuck.
type outflow struct {
	id   uint64
	end  context.CancelFunc
	sent atomic.Uint64

	read  uint64
	stuck int
}

// arrivals holds how much has been read of each stream that is coming in, by its id.
type arrivals struct{ streams sync.Map }

type countingReader struct {
	io.Reader
	count func(n int)
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count(n)
	return n, err
}

func (a *arrivals) count(id uint64, stream io.Reader) (counted io.Reader, done func()) {
	read := new(atomic.Uint64)
	a.streams.Store(id, read)
	return &countingReader{stream, func(n int) { read.Add(uint64(n)) }}, func() { a.streams.Delete(id) }
}

func (a *arrivals) answerProbe(_ context.Context, question io.Reader) (answer []byte, err error) {
	ids, err := ReadAll(question)
	for ; len(ids) >= 8; ids = ids[8:] {
		var read uint64
		if counter, open := a.streams.Load(binary.BigEndian.Uint64(ids)); open {
			read = counter.(*atomic.Uint64).Load()
		}
		answer = binary.BigEndian.AppendUint64(answer, read)
	}
	return answer, err
}

func (l *link) askAfterStreams() (flows []*outflow, question []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, flow := range l.outflows {
		if flow != nil {
			flows, question = append(flows, flow), binary.BigEndian.AppendUint64(question, flow.id)
		}
	}
	return flows, question
}

// judgeStreams ends those that are stuck. Their lanes then open new ones.
func (l *link) judgeStreams(flows []*outflow, answer []byte) {
	for i, flow := range flows[:min(len(flows), len(answer)/8)] {
		read := binary.BigEndian.Uint64(answer[8*i:])
		if flow.stuck++; read > flow.read || read > 0 && read == flow.sent.Load() {
			flow.read, flow.stuck = read, 0
		}
		if flow.stuck >= stuckProbes {
			l.transport.config.Log.Warn("a connection to another server has stopped carrying data; opening a new one", "address", l.address)
			l.transport.client.CloseIdleConnections()
			flow.end()
		}
	}
}

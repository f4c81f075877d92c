package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/base/quiet"
	"northmere.example/rebound/internal/base/wire"
)

const (
	// A stream that stays silent for several heartbeats has a paused or unreachable peer.
	heartbeat    = time.Second
	silenceLimit = 5 * heartbeat
	// A peer that speaks may take longer to make room for a write, since a full socket wakes its writer only once much has left.
	stallLimit = 30 * heartbeat
	// TLS hands over nothing of a write until all of it has come, and a piece must cross a narrow link within silenceLimit.
	pieceBytes = 4 << 10
	// No heartbeat is sent this soon after other traffic.
	shortestIdle = heartbeat * 3 / 4

	// A frame is version (1) | length (4) | message. The version is that of this framing, and stays as messages gain fields.
	frameVersion  = 4
	frameHeader   = 5
	maxFrameBytes = 64 << 20
	// A burst's buffer is not kept for the quiet hours that follow.
	keptBufferBytes = 256 << 10
)

var errOtherRelease = errors.New("gateways and servers must run the same release")

// stream is either end of a connection between a gateway and a server. Senders
// never touch the socket: they queue their work and call flush, and one writer
// takes all that has gathered.
type stream struct {
	conn  net.Conn
	ready chan struct{}
}

func newStream(conn net.Conn) *stream { return &stream{conn, make(chan struct{}, 1)} }

func (s *stream) flush() {
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

// run passes frames both ways until ctx ends or the connection fails, and closes it.
// collect appends at least one frame; receive must not keep its argument.
func (s *stream) run(ctx context.Context, collect func([]byte) []byte, receive func([]byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.write(ctx, collect) })
	group.Go(func() error { return s.read(receive) })
	<-ctx.Done()
	s.conn.Close()
	return group.Wait()
}

func (s *stream) write(ctx context.Context, collect func([]byte) []byte) error {
	idle := time.NewTimer(heartbeat)
	defer idle.Stop()
	var frames []byte
	for {
		frames = collect(frames[:0])
		if err := s.writePieces(frames); err != nil {
			return err
		}
		if cap(frames) > keptBufferBytes {
			frames = nil
		}
		idle.Reset(shortestIdle + quiet.UntilBeat(time.Now().Add(shortestIdle), heartbeat))
		select {
		case <-s.ready:
		case <-idle.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *stream) writePieces(frames []byte) error {
	for piece := range slices.Chunk(frames, pieceBytes) {
		if err := s.conn.SetWriteDeadline(time.Now().Add(stallLimit)); err != nil {
			return err
		}
		if _, err := s.conn.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// patient counts a peer's silence from its last byte, however long a frame takes.
type patient struct{ conn net.Conn }

func (p patient) Read(b []byte) (int, error) {
	if err := p.conn.SetReadDeadline(time.Now().Add(silenceLimit)); err != nil {
		return 0, err
	}
	return p.conn.Read(b)
}

func (s *stream) read(receive func([]byte) error) error {
	var header [frameHeader]byte
	var body bytes.Buffer // grows with what arrives, not with what a header claims
	for {
		if _, err := io.ReadFull(patient{s.conn}, header[:]); err != nil {
			return err
		}
		length := int64(binary.BigEndian.Uint32(header[1:]))
		if header[0] != frameVersion {
			return fmt.Errorf("the peer sends frames of version %d, not %d; %w", header[0], frameVersion, errOtherRelease)
		}
		if length > maxFrameBytes {
			return fmt.Errorf("got a frame of %d bytes, and the limit is %d", length, maxFrameBytes)
		}
		if _, err := io.CopyN(&body, patient{s.conn}, length); err != nil {
			return err
		}
		if err := receive(body.Bytes()); err != nil {
			return err
		}
		body.Reset()
		if body.Cap() > keptBufferBytes {
			body = bytes.Buffer{}
		}
	}
}

func appendFrame(b []byte, message wire.Message) []byte {
	start := len(b)
	b = wire.Append(append(b, frameVersion, 0, 0, 0, 0), message)
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-frameHeader))
	return b
}

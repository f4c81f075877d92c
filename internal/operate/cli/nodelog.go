package cli

import (
	"bytes"
	"fmt"
	"io"
	"time"
)

// logPatience is how long a line may take to be written.
const logPatience = 250 * time.Millisecond

// impatientLog drops a node's lines while their reader stalls, since some are written under a shard's lock.
// Until then it waits for each, so that a crash loses none. A slog handler gives it one at a time.
type impatientLog struct {
	to io.Writer
	// pending, unless nil, is closed when a write that was given up on ends.
	pending chan struct{}
	dropped int
}

func (l *impatientLog) Write(line []byte) (int, error) {
	if l.pending != nil {
		select {
		case <-l.pending:
		default:
			l.dropped++
			return len(line), nil
		}
	}
	text, written := bytes.Clone(line), make(chan struct{})
	if l.dropped > 0 {
		text, l.dropped = fmt.Appendf(nil, "%d lines were dropped while the log's reader stalled\n%s", l.dropped, line), 0
	}
	go func() {
		defer close(written)
		_, _ = l.to.Write(text) // there is nowhere to report a failure
	}()
	select {
	case <-written:
		l.pending = nil
	case <-time.After(logPatience):
		l.pending = written
	}
	return len(line), nil
}

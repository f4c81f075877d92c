// Package nodelog keeps a program going while the reader of its log stalls.
package nodelog

import (
	"bytes"
	"io"
	"log/slog"
	"time"
)

const (
	// linePatience is how long a line may take to be written, and lastPatience the error with which a program ends.
	linePatience = 250 * time.Millisecond
	lastPatience = 5 * time.Second
)

// New returns a log that drops lines while their reader stalls, since some are written under locks that all work needs.
// Until then it waits for each, so that a crash loses none.
func New(to io.Writer, level slog.Leveler, asJSON bool) *slog.Logger {
	w := &impatient{to: to, logTo: func(w io.Writer) *slog.Logger {
		options := &slog.HandlerOptions{Level: level}
		if asJSON {
			return slog.New(slog.NewJSONHandler(w, options))
		}
		return slog.New(slog.NewTextHandler(w, options))
	}}
	return w.logTo(w)
}

// WriteLast writes the line with which a program ends. It gives up after a while, so that the program does end.
func WriteLast(to io.Writer, line string) { write(to, []byte(line+"\n"), lastPatience) }

// impatient is given one line at a time, by a handler.
type impatient struct {
	to    io.Writer
	logTo func(io.Writer) *slog.Logger
	// pending, unless nil, is closed when a write that was given up on ends.
	pending chan struct{}
	dropped int
}

func (w *impatient) Write(line []byte) (int, error) {
	if w.pending != nil {
		select {
		case <-w.pending:
		default:
			w.dropped++
			return len(line), nil
		}
	}
	var text bytes.Buffer
	if w.dropped > 0 {
		w.logTo(&text).Error("lines were dropped while the log's reader stalled", "lines", w.dropped)
	}
	text.Write(line)
	w.pending, w.dropped = write(w.to, text.Bytes(), linePatience), 0
	return len(line), nil
}

// write returns nil if it has ended in time, or else a channel that is closed when it does.
func write(to io.Writer, text []byte, patience time.Duration) chan struct{} {
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = to.Write(text) // there is nowhere to report a failure
	}()
	select {
	case <-written:
		return nil
	case <-time.After(patience):
		return written
	}
}

// Package screen keeps what commands print from steering a terminal.
package screen

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Writer is standard output or standard error. All that a command prints passes through one, so that
// nobody's text can steer a terminal, now or when a saved copy is shown. Controls other than tab
// and newline are written as JSON escapes them, which leaves JSON with the same meaning.
type Writer struct {
	mu      sync.Mutex
	To      io.Writer
	partial []byte // of a character that the next write completes
}

func (t *Writer) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := slices.Concat(t.partial, p)
	shown := make([]byte, 0, len(text))
	for utf8.FullRune(text) {
		c, size := utf8.DecodeRune(text)
		if text = text[size:]; steers(c) {
			for _, unit := range utf16.AppendRune(nil, c) {
				shown = fmt.Appendf(shown, `\u%04x`, unit)
			}
		} else {
			shown = utf8.AppendRune(shown, c)
		}
	}
	t.partial = bytes.Clone(text)
	if _, err := t.To.Write(shown); err != nil {
		return 0, err
	}
	return len(p), nil
}

func steers(c rune) bool {
	if c < utf8.RuneSelf {
		return unicode.IsControl(c) && c != '\n' && c != '\t'
	}
	return unicode.In(c, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

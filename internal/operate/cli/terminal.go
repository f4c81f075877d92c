package cli

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// terminal is standard output or standard error. All that a command prints passes through one, so that
// nobody's text can steer a terminal, now or when a saved copy is shown. Controls other than tab
// and newline are written as JSON escapes them, which leaves JSON with the same meaning.
type terminal struct {
	mu      sync.Mutex
	to      io.Writer
	partial []byte // of a character that the next write completes
}

func (t *terminal) Write(p []byte) (int, error) {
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
	if _, err := t.to.Write(shown); err != nil {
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

// fileBehind returns the file that w prints to and its mode, or nil.
func fileBehind(w io.Writer) (*os.File, fs.FileMode) {
	if t, ok := w.(*terminal); ok {
		w = t.to
	}
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err == nil {
			return file, info.Mode()
		}
	}
	return nil, 0
}

// keepPrivate comes before printing a secret. If the shell has sent the output to a file, only its owner can read that from now on.
func (s *session) keepPrivate() error {
	if file, mode := fileBehind(s.out); file != nil && mode.IsRegular() && mode&0o077 != 0 {
		if err := file.Chmod(mode &^ 0o077); err != nil {
			return fmt.Errorf("others can read the file that this secret would go to; use --out: %w", err)
		}
	}
	return nil
}

// oneLineRows shows CSV with each row on one line, so that a line break in a cell cannot pass for a row.
type oneLineRows struct {
	to     io.Writer
	quoted bool
}

func (o *oneLineRows) Write(p []byte) (int, error) {
	shown := make([]byte, 0, len(p))
	for _, c := range p {
		if o.quoted = o.quoted != (c == '"'); o.quoted && c == '\n' {
			shown = append(shown, `\n`...)
		} else {
			shown = append(shown, c)
		}
	}
	if _, err := o.to.Write(shown); err != nil {
		return 0, err
	}
	return len(p), nil
}

package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"northmere.example/rebound/internal/operate/screen"
)

// fileBehind returns the file that w prints to and its mode, or nil.
func fileBehind(w io.Writer) (*os.File, fs.FileMode) {
	if t, ok := w.(*screen.Writer); ok {
		w = t.To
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

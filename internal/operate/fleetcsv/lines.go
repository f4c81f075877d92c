package fleetcsv

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/transform"
)

// lineFeeds turns a carriage return that ends a line by itself into a line feed. encoding/csv knows only LF and CRLF.
type lineFeeds struct{ afterReturn bool }

func (l *lineFeeds) Reset() { *l = lineFeeds{} }

func (l *lineFeeds) Transform(to, from []byte, _ bool) (written, read int, err error) {
	for ; read < len(from); read++ {
		if written == len(to) {
			return written, read, transform.ErrShortDst
		}
		c := from[read]
		if c != '\n' || !l.afterReturn {
			if to[written] = c; c == '\r' {
				to[written] = '\n'
			}
			written++
		}
		l.afterReturn = c == '\r'
	}
	return written, read, nil
}

// maxRowBytes bounds a row, since encoding/csv takes some 40 bytes for each cell of one, however empty.
const maxRowBytes = 64 << 10

// rowBound stops reading once a row is too long. Line feeds are not counted, so any number of blank lines may precede it.
type rowBound struct {
	text io.Reader
	// taken is set to zero before each row.
	taken int
}

func (b *rowBound) Read(p []byte) (int, error) {
	if b.taken > maxRowBytes {
		return 0, io.ErrShortBuffer
	}
	n, err := b.text.Read(p)
	b.taken += n - bytes.Count(p[:n], []byte{'\n'})
	return n, err
}

// unitsRow reports whether the row below a header gives its columns' units.
func unitsRow(cells []string) bool {
	return !strings.ContainsAny(strings.Join(cells, ""), "0123456789") && fold(cells[0]) == "" &&
		slices.ContainsFunc(cells, func(cell string) bool { return unitWords[fold(cell)] != "" })
}

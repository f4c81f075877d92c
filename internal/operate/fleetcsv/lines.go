package fleetcsv

import (
	"bytes"
	"io"
	"regexp"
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

// summaryLabel is what reports write in a row that sums others up.
var summaryLabel = regexp.MustCompile(`(?i)^((grand |sub-? ?|daily |monthly )?(totals?|sum|summary|average)|(row|record) count|end of (report|file)|\(?\d+ (rows?|records?))([ :)].*)?$`)

// summary returns the label of a row that sums up others, or "". It stands for the time of a reading,
// or else comes first in a row that is not complete.
func (r *row) summary(width int) string {
	if when := r.text(r.timeColumn); when != "" && when[0] > '9' && summaryLabel.MatchString(when) {
		return when
	}
	first, filled := "", 0
	for _, cell := range r.cells {
		if cell = strings.TrimSpace(cell); cell != "" {
			if filled++; filled == 1 {
				first = cell
			}
		}
	}
	// Only the id's cell can tell it from a home whose first cell is a name such as Total Care.
	if id := r.text(r.key); filled < width && (id == "" || id == first) && mayBeLabel(first) && summaryLabel.MatchString(first) {
		return first
	}
	return ""
}

// mayBeLabel spares most ids the pattern: a label has a space, or else no digit.
func mayBeLabel(text string) bool {
	return strings.ContainsAny(text, " :") || !strings.ContainsAny(text, "0123456789")
}

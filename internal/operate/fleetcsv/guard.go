package fleetcsv

import (
	"bytes"
	"strings"

	"golang.org/x/text/transform"
)

// Exports write a long number as ="541", so that no spreadsheet rounds it.

// textFormulas drops the sign before such a cell, which encoding/csv would fault for its quotes.
type textFormulas struct {
	separator      byte
	quoted, inCell bool
}

func (t *textFormulas) Reset() { t.quoted, t.inCell = false, false }

func (t *textFormulas) Transform(to, from []byte, atEOF bool) (written, read int, err error) {
	for read < len(from) {
		if written == len(to) {
			return written, read, transform.ErrShortDst
		}
		rest := from[read:]
		if rest[0] == '=' && !t.quoted && !t.inCell {
			if len(rest) == 1 && !atEOF {
				return written, read, transform.ErrShortSrc
			}
			if bytes.HasPrefix(rest, []byte(`="`)) {
				read++
				continue
			}
		}
		if next := bytes.IndexAny(rest[1:], `="`); next >= 0 {
			rest = rest[:next+1]
		}
		n := copy(to[written:], rest)
		t.quoted = t.quoted != (rest[0] == '"')
		t.inCell = rest[n-1] != t.separator && rest[n-1] != '\n' && rest[n-1] != ' '
		written, read = written+n, read+n
	}
	return written, read, nil
}

// formulaText returns the text of such a cell that was itself put in quotes.
func formulaText(cell string) string {
	if len(cell) > 2 && strings.HasPrefix(cell, `="`) && strings.IndexByte(cell[2:], '"') == len(cell)-3 {
		return cell[2 : len(cell)-1]
	}
	return cell
}

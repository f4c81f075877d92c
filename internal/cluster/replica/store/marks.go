package store

import (
	"encoding/binary"

	"northmere.example/rebound/internal/base/wire"
)

// markSpan is the marks that must be there: [first, next).
//
// Data from the first release has no chain through it. That release left a numbered
// mark every 64 KiB of writes, and those still vouch for that part of the history.
type markSpan struct{ first, next uint64 }

func (s *markSpan) Code(c *wire.Codec) {
	wire.Int(c, &s.first)
	wire.Int(c, &s.next)
}

func markKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{tagMark}, n) }

// verifyMarks checks the marks, if there are any, and returns their span.
func verifyMarks(view View) (span markSpan, err error) {
	if _, err := get(view, []byte{tagMarkSpan}, &span); err != nil {
		return span, err
	}
	found := span.first
	err = view.Scan(markKey(span.first), markKey(span.next), func(_, _ []byte) bool {
		found++
		return true
	})
	if err == nil && found != span.next {
		err = errHole
	}
	return span, err
}

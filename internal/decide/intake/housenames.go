package intake

import (
	"hash/fnv"
	"strings"
)

// One file may name a meter, the next only its home, and a third may have been through a spreadsheet.
// A street's sums and a home's pay both go by these rules, so that they take the same readings for one meter's.

// Mark returns what stands for the id of a meter or a home.
func Mark(id string) uint32 {
	h := fnv.New32a()
	h.Write([]byte(id))
	return h.Sum32()
}

// Respelt returns the mark of an id if another mark is of that id with more or fewer leading zeros. Otherwise it returns the other.
func Respelt(mark uint32, id string) uint32 {
	const longestNumber = 24
	own := Mark(id)
	for id = strings.TrimLeft(id, "0"); mark != own && len(id) <= longestNumber; id = "0" + id {
		if Mark(id) == mark {
			return own
		}
	}
	return mark
}

// MayBeOne reports whether two marks can stand for one meter of a home. The home's own stands for any.
func MayBeOne(a, b, home uint32) bool { return a == b || a == home || b == home }

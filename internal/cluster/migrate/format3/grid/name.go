package grid

import (
	"strings"

	"golang.org/x/text/unicode/norm"
)

// FoldName returns one text for all spellings of a name that differ only in case, spacing, Unicode form or a final full stop.
func FoldName(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(strings.TrimSuffix(norm.NFKC.String(name), ".")), " "))
}

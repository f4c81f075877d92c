package season

import (
	"iter"
	"slices"

	"northmere.example/rebound/protocol"
)

// Holding is the homes that have, or once had, one account.
type Holding struct {
	Account    string
	Homes      []Payee
	byPosition map[int32]int
}

// Add enters a home, with its position in the directory.
func (h *Holding) Add(home Payee, position int32) {
	if h.byPosition == nil {
		h.byPosition = map[int32]int{}
	}
	h.byPosition[position], h.Homes = len(h.Homes), append(h.Homes, home)
}

// Pages returns those of a book that have any of the homes, in order.
func (h *Holding) Pages() (pages []int) {
	for position := range h.byPosition {
		pages = append(pages, PageOf(position))
	}
	slices.Sort(pages)
	return slices.Compact(pages)
}

// Rows yields those of an event's page that the account is paid for, each with its place in Homes. A home that moved under an early release has two.
func (h *Holding) Rows(page *Page, start protocol.Minute) iter.Seq2[int, Row] {
	return func(yield func(int, Row) bool) {
		for _, row := range page.Rows {
			if i, held := h.byPosition[row.Home]; held && h.Homes[i].At(start) == h.Account && !yield(i, row) {
				return
			}
		}
	}
}

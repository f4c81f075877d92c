package record

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestNothingOfADroppedEventShowsInADayThatIsKept(t *testing.T) {
	block := Block{Entries: []Entry{
		{Kind: Acknowledged, Version: 1, Events: []protocol.EventID{1}},
		{Kind: Acknowledged, Version: 2, Events: []protocol.EventID{1, 2}},
		{Kind: Acknowledged, Version: 3},
	}}
	var shown []protocol.Version
	err := (&Selection{FirstEvent: 2}).Expand(&block, func(e schema.Entry) error {
		shown = append(shown, e.Version)
		return nil
	})
	if err != nil || !slices.Equal(shown, []protocol.Version{2, 3}) {
		t.Errorf("got plans %v (error: %v)", shown, err)
	}
}

package backend

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// mostMatches bounds each list of a search's answer.
const mostMatches = 20

// Search implements api.Fleet.
func (b *Backend) Search(ctx context.Context, text string) (schema.Matches, error) {
	found, text := schema.Matches{Homes: []string{}, Transformers: []string{}}, strings.ToLower(strings.TrimSpace(text))
	// Of the ids that contain the text, the shortest has the least besides.
	closer := func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
	keepIn := func(ids *[]string) func(string) error {
		return func(id string) error {
			if strings.Contains(strings.ToLower(id), text) {
				at, _ := slices.BinarySearchFunc(*ids, id, closer)
				*ids = slices.Insert(*ids, at, id)[:min(len(*ids)+1, mostMatches)]
			}
			return ctx.Err()
		}
	}
	if err := listRows(ctx, b, (*control.Directory).HomeIDs, keepIn(&found.Homes)); err != nil {
		return found, err
	}
	err := listRows(ctx, b, (*control.Directory).TransformerIDs, keepIn(&found.Transformers))
	return found, err
}

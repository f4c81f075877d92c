package backend

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/season"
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
	keepIn := func(ids *[]string, more *bool) func(string) error {
		return func(id string) error {
			if strings.Contains(strings.ToLower(id), text) {
				if at, listed := slices.BinarySearchFunc(*ids, id, closer); !listed && id != "" {
					*more = *more || len(*ids) == mostMatches
					*ids = slices.Insert(*ids, at, id)[:min(len(*ids)+1, mostMatches)]
				}
			}
			return ctx.Err()
		}
	}
	keepHome, keepAccount := keepIn(&found.Homes, &found.MoreHomes), keepIn(&found.Accounts, &found.MoreAccounts)
	err := listRows(ctx, b, (*control.Directory).Payees, func(p season.Payee) error {
		err := cmp.Or(keepHome(p.Home), keepAccount(p.Account))
		for _, former := range p.Former {
			if season.Had(p.Former, former.Account) {
				err = cmp.Or(err, keepAccount(former.Account))
			}
		}
		return err
	})
	if err != nil {
		return found, err
	}
	err = listRows(ctx, b, (*control.Directory).TransformerIDs, keepIn(&found.Transformers, &found.MoreTransformers))
	return found, err
}

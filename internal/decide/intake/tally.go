package intake

import (
	"cmp"
	"slices"

	"northmere.example/rebound/schema"
)

// Tally counts sources by kind, and lists those that are doubted. The zero value is empty.
type Tally struct {
	Kinds   []schema.KindQuality
	Sources []schema.Source
}

func (t *Tally) kind(kind schema.SourceKind) *schema.KindQuality {
	i := slices.IndexFunc(t.Kinds, func(k schema.KindQuality) bool { return k.Kind == kind })
	if i < 0 {
		i, t.Kinds = len(t.Kinds), append(t.Kinds, schema.KindQuality{Kind: kind})
	}
	return &t.Kinds[i]
}

// Add counts a source, which has no state if it is trusted. It is listed unless only another kind is wanted.
func (t *Tally) Add(s schema.Source, wanted schema.SourceKind) {
	k := t.kind(s.Kind)
	switch s.State {
	case schema.SourceSuspect:
		k.Suspect++
	case schema.SourceSetAside:
		k.SetAside++
	default:
		k.Trusted++
		return
	}
	if k.CostKW += s.CostKW; wanted == "" || wanted == s.Kind {
		t.Sources = append(t.Sources, s)
	}
}

// Merge adds a tally of other sources.
func (t *Tally) Merge(other Tally) {
	for _, o := range other.Kinds {
		k := t.kind(o.Kind)
		k.Trusted, k.Suspect, k.SetAside, k.CostKW = k.Trusted+o.Trusted, k.Suspect+o.Suspect, k.SetAside+o.SetAside, k.CostKW+o.CostKW
	}
	t.Sources = append(t.Sources, other.Sources...)
}

// Trim sorts the list, the costliest first, and keeps so many.
func (t *Tally) Trim(most int) {
	slices.SortFunc(t.Kinds, func(a, b schema.KindQuality) int { return cmp.Compare(a.Kind, b.Kind) })
	slices.SortFunc(t.Sources, func(a, b schema.Source) int {
		return cmp.Or(cmp.Compare(b.CostKW, a.CostKW), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	t.Sources = t.Sources[:min(most, len(t.Sources))]
}

// MergeZones makes one source of each weather zone. A zone is as doubted as in its worst section, and costs what it does in all.
func MergeZones(views []schema.Source) (zones []schema.Source) {
	rank := map[schema.SourceState]int{schema.SourceSuspect: 1, schema.SourceSetAside: 2}
	slices.SortStableFunc(views, func(a, b schema.Source) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), rank[b.State]-rank[a.State], a.Since.Compare(b.Since))
	})
	for _, view := range views {
		if last := len(zones) - 1; last >= 0 && zones[last].ID == view.ID {
			zones[last].CostKW += view.CostKW
		} else {
			view.Feeder = ""
			zones = append(zones, view)
		}
	}
	return zones
}

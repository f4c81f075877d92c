package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Imports and operators never write the same value. Each has its own, and the value in force is derived from both,
// so that neither can undo the other. Where an import's own value changes, the safer of the two holds.

// maxOptOuts bounds a home's opt-outs from imports, and those from operators.
const maxOptOuts = 100

// homeSources is what imports and operators have said of a home.
type homeSources struct {
	imported grid.Home `wire:"1"`

	// transformer overrules the imported one until an import agrees with it.
	transformer string `wire:"2"`
	// medical outlasts an import that agrees with it, since the next might lose the flag again.
	medical bool       `wire:"3"`
	optOuts grid.Spans `wire:"4"`
	// ended are imported opt-outs that an operator has ended. One whose times change is a new one.
	ended grid.Spans `wire:"5"`
}

func (h *homeSources) corrected() bool {
	return h.transformer != "" || h.medical || len(h.optOuts) > 0 || len(h.ended) > 0
}

func (h *homeSources) inForce() grid.Home {
	home := h.imported
	if h.transformer != "" {
		home.Transformer = h.transformer
	}
	home.Medical = home.Medical || h.medical
	home.OptOuts = home.OptOuts.Without(h.wasEnded).With(h.optOuts...)
	return home
}

func (h *homeSources) wasEnded(optOut grid.Span) bool { return slices.Contains(h.ended, optOut) }

// withImport returns the sources after a row is imported. Its opt-outs replace the imported ones that they overlap, and leave the others.
func (h homeSources) withImport(row grid.Home) homeSources {
	if listed := row.OptOuts; slices.Equal(listed, grid.NoOptOuts) {
		row.OptOuts = nil
	} else {
		row.OptOuts = h.imported.OptOuts.Without(func(old grid.Span) bool { return listed.Overlaps(old.From, old.Until) }).With(listed...)
	}
	h.imported = row
	h.ended = h.ended.Without(func(old grid.Span) bool { return !slices.Contains(row.OptOuts, old) })
	if h.transformer == row.Transformer {
		h.transformer = ""
	}
	return h
}

// endOptOuts ends those that overlap a span, whoever made them.
func (h *homeSources) endOptOuts(span grid.Span) {
	h.optOuts = h.optOuts.Without(span.Overlaps)
	h.ended = h.imported.OptOuts.Without(func(optOut grid.Span) bool { return !h.wasEnded(optOut) && !optOut.Overlaps(span) })
}

// sources returns a copy of what a home's row is derived from.
func (h *homeRow) sources() homeSources {
	if h.apart != nil {
		return *h.apart
	}
	return homeSources{imported: h.Home}
}

// setSources follows a change to the value in force. Most homes have no corrections, and keep only that value.
func (h *homeRow) setSources(sources homeSources) {
	if h.apart = nil; sources.corrected() || !sources.imported.Equal(h.Home) {
		h.apart = new(sources)
	}
}

// status returns a home's imported status.
func (h *homeRow) status() schema.RowStatus { return h.statusAfter(&grid.HomeRow{}) }

func (h *homeRow) statusAfter(row *grid.HomeRow) schema.RowStatus {
	if row.Status == grid.Removed || h.removed && row.Status != grid.Active {
		return schema.StatusRemoved
	}
	return schema.StatusActive
}

// imported returns a transformer's row as it was last imported.
func (t *transformerRow) imported() grid.Transformer {
	row := t.Transformer
	row.Limit = t.importedLimit
	return row
}

// withImport returns the imported row and power factor of a transformer, which may be nil, after a row is imported.
func (t *transformerRow) withImport(row *grid.TransformerRow) (grid.Transformer, float64) {
	if t == nil {
		return row.Over(nil, grid.DefaultPowerFactor)
	}
	if t.given.limit && row.Blank.Has(grid.LimitCell) {
		row = new(*row)
		row.Limit, row.Blank = t.importedLimit, row.Blank&^grid.LimitCell
	}
	return row.Over(new(t.imported()), t.powerFactor)
}

// givenAfter returns what has been given of a transformer once a row is imported.
func (t *transformerRow) givenAfter(row *grid.TransformerRow) given {
	if t == nil {
		t = &transformerRow{}
	}
	after := t.given
	if !row.Blank.Has(grid.LimitCell) {
		after.limit = row.Limit != 0
	} else {
		after.limit = t.rated()
	}
	if row.Phases != "" && !row.Blank.Has(grid.KVACell) {
		after.phases = row.Phases
	}
	return after
}

// rated reports whether imports have given a transformer a limit.
func (t *transformerRow) rated() bool { return t.given.limit || t.importedLimit != t.Nameplate }

// limitAfter returns the limit in force once a limit is imported. When the imported one changes, the lower of it and an operator's holds.
func (t *transformerRow) limitAfter(imported protocol.Watts) protocol.Watts {
	switch {
	case t == nil || t.deratedTo == 0:
		return imported
	case imported == t.importedLimit:
		return t.Limit
	}
	return min(imported, t.deratedTo)
}

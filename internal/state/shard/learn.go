package shard

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/patch"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Learn saves what an owner has learned about a section, for the next owner. Only an owner makes one.
//
//wire:kind 17
type Learn struct {
	Section int32 `wire:"1"`
	// Models, if empty, is left as it was. Both are whole, as format 4 has them.
	Models []byte `wire:"2"`
	Totals []byte `wire:"3"`
	// Finals are settlements that will change no more, and move to the record.
	Finals []Final `wire:"4"`
	// At is the time by which the owner measured, and Unproven how much of it may not have passed.
	At       protocol.Instant `wire:"5"`
	Unproven protocol.Millis  `wire:"6"`

	// ModelsPatch takes the place of Models, and goes to a row. It extends the chain After, or begins one if that is zero.
	ModelsPatch *patch.Patch `wire:"1020,needs5"`
	After       record.Chain `wire:"1021,needs5"`
	// TotalsPatch takes the place of Totals, and is from the section's present ones.
	TotalsPatch *patch.Patch `wire:"1022,needs5"`
}

// Final is one event's last figures in a section.
type Final struct {
	Event   protocol.EventID `wire:"1"`
	Figures []byte           `wire:"2"`
}

var errOtherChain = errors.New("the models were saved again after the patch was made")

func (l *Learn) apply(a *applier) (err error) {
	if l.Section < 0 || int(l.Section) >= len(a.Sections) {
		return fmt.Errorf("section %d is unknown", l.Section)
	}
	section, totals := a.Sections[l.Section], l.Totals
	if l.After != (record.Chain{}) && l.After != section.Kept {
		return errOtherChain
	}
	if l.TotalsPatch != nil {
		if totals, err = l.TotalsPatch.Apply(section.Totals); err != nil {
			return fmt.Errorf("the totals: %w", err)
		}
	}
	before := section.chains()
	section.shelve(l, a.Level, slices.ContainsFunc(a.Events, func(e *Event) bool {
		return e.Stage == Admitted && max(e.Start.Start(), section.SavedAt) < min(e.End.Start(), l.At) && e.Commitment(l.Section) != nil
	}))
	l.keepModels(section, &a.result.Record)
	for _, number := range before {
		if !slices.Contains(section.chains(), number) {
			a.result.Record.Spent = append(a.result.Record.Spent, record.SpentChain{Section: uint32(l.Section), Number: number})
		}
	}
	section.Totals, section.SavedAt = totals, l.At
	for _, final := range l.Finals {
		if e := a.Event(final.Event); e != nil && !slices.Contains(e.Settled, l.Section) {
			e.Settled = append(e.Settled, l.Section)
			row := record.Settlement{Day: e.FirstDay, Event: e.Event, Section: uint32(l.Section), Figures: final.Figures}
			a.result.Record.Settlements = append(a.result.Record.Settlements, row)
		}
	}
	return nil
}

func (l *Learn) keepModels(section *Section, rows *record.Writes) {
	switch {
	case l.ModelsPatch != nil:
		if l.After == (record.Chain{}) {
			section.Kept = record.Chain{Number: section.Kept.Number + 1}
		}
		section.Kept.Links++
		section.Models, section.KeptAt = nil, l.At
		rows.Link = &record.Link{Section: uint32(l.Section), Chain: section.Kept, Patch: l.ModelsPatch}
	case len(l.Models) > 0:
		section.Models, section.Kept.Links = l.Models, 0
	}
}

// chains returns the numbers of those that the section still needs.
func (s *Section) chains() (numbers []uint32) {
	if s.Kept.Links > 0 {
		numbers = append(numbers, s.Kept.Number)
	}
	for _, old := range s.Shelf() {
		if old.Kept.Links > 0 {
			numbers = append(numbers, old.Kept.Number)
		}
	}
	return numbers
}

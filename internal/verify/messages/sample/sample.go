// Package sample has a message with a field of every form, for tests of the generated code.
package sample

import (
	"errors"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Everything has a field of every form.
type Everything struct {
	Level   wire.Level        `wire:"1"`
	Watts   protocol.Watts    `wire:"2"`
	Version protocol.Version  `wire:"3"`
	Flag    bool              `wire:"4"`
	Small   float32           `wire:"5"`
	Large   float64           `wire:"6"`
	Name    string            `wire:"7"`
	Raw     []byte            `wire:"8"`
	Hash    [4]byte           `wire:"9"`
	Series  []protocol.Watts  `wire:"10"`
	Pair    [2]float32        `wire:"11"`
	Names   [2]string         `wire:"12"`
	Steps   protocol.Schedule `wire:"13,columns,delta"`
	Notes   []protocol.Note   `wire:"14"`
	Plans   []*protocol.Plan  `wire:"15"`
	When    time.Time         `wire:"16"`
	Wait    time.Duration     `wire:"17"`
	Maybe   *int32            `wire:"18"`
	View    *schema.Freeze    `wire:"19,json"`
	Shape   Shape             `wire:"20"`
	Tree    *Tree             `wire:"21"`
	Index   `wire:"22"`
	_       struct{} `wire:"23"`
	Extra   []Cell   `wire:"24,since5"`
	Asked   []Cell   `wire:"25,needs5"`
	Cells   []Cell   `wire:"26,columns"`
	Scratch int      `wire:"-"`

	Seldom wire.Rare[Cell]    `wire:"27"`
	Few    wire.Rare[[]int32] `wire:"29,since5"`
	Spread wire.Rare[Spread]  `wire:"flat"`
}

// Spread has fields that are written among those of Everything.
type Spread struct {
	Count int32 `wire:"28"`
	Inner Cell  `wire:"30,since5"`
}

// Plainly has the rare fields of Everything, in place.
type Plainly struct {
	Level  wire.Level `wire:"1"`
	Seldom Cell       `wire:"27"`
	Count  int32      `wire:"28"`
	Few    []int32    `wire:"29,since5"`
	Inner  Cell       `wire:"30,since5"`
}

// Cell has gained a field.
type Cell struct {
	Old int32 `wire:"1"`
	New int32 `wire:"2,since5"`
}

// Tree nests without limit.
type Tree struct {
	Branches []*Tree `wire:"1"`
}

// Index has something to rebuild.
type Index struct {
	Words    []string `wire:"1"`
	Rebuilds int      `wire:"-"`
}

func (x *Index) afterDecode() error {
	if x.Rebuilds++; len(x.Words) == 1 && x.Words[0] == "" {
		return errors.New("the only word is empty")
	}
	return nil
}

// Shape is a union.
//
//wire:union
type Shape interface{ isShape() }

// Dot is a kind with no fields.
//
//wire:kind 1
type Dot struct{}

// Line is a kind that is a list.
//
//wire:kind 2
type Line []int32

// Ring is a kind of a later format.
//
//wire:kind 4 needs5
type Ring struct{}

func (*Ring) isShape() {}
func (*Dot) isShape()  {}
func (*Line) isShape() {}

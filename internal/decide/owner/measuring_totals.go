package owner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Settled is a shard's settlement of one event added up, and its report of the same moment.
type Settled struct {
	// Transformers leaves out the homes that have moved, whose rows are joined across shards.
	// Final rows that have kept their feeder are under Feeders instead.
	Transformers map[string]schema.SettledSum
	Feeders      map[string]schema.SettledSum
	Moved        []settle.Part
	// Credits is of all rows but the movers', before they were scaled.
	settle.Credits
	// Held has the rows that are held or were left out, unscaled. They are in no sum, since rulings may change the first, and the others may be secret.
	Held []settle.Row `json:",omitempty"`
	// Strata has every home of the shard's draws, and the credits of all but the movers.
	Strata settle.Strata `json:",omitempty"`
	// Stored says that some section goes by the rules of level 8.
	Stored    bool `json:",omitempty"`
	Reduction *schema.Reduction
}

// SumSettlement adds up an event's rows in a book, each scaled by a factor.
func SumSettlement(book *settle.Book, id protocol.EventID, held forecast.Held, by float64) *Settled {
	rows, moved := book.Rows(id, held)
	settled := &Settled{Transformers: map[string]schema.SettledSum{}, Feeders: map[string]schema.SettledSum{}, Moved: moved, Strata: book.Strata(id), Stored: book.Stores(id)}
	for _, row := range rows {
		settled.Strata.AddRow(&row)
		if settled.Add(&row.Settlement); row.Apart() {
			settled.Held = append(settled.Held, row)
			continue
		}
		switch settle.Scale(&row.Settlement, by); {
		case row.Feeder != "":
			settled.Feeders[row.Feeder] = settled.Feeders[row.Feeder].Plus(row.Sum())
		default:
			settled.Transformers[row.Transformer] = settled.Transformers[row.Transformer].Plus(row.Sum())
		}
	}
	if reduction, ok := book.Reduction(id, schema.ReductionQuery{}, held); ok {
		reduction.Points, settled.Reduction = nil, &reduction
	}
	return settled
}

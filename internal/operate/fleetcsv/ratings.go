package fleetcsv

import "northmere.example/rebound/schema"

// RatingTables lists the tables that Ratings draws on.
var RatingTables = []string{schema.TableFeeders, schema.TableSubstations}

var (
	feederTable = table{
		columns:  []string{"feeder", "limit_kw", "substation"},
		required: []string{"feeder"},
		add: func(r *Reader, row *row) {
			f := schema.FeederRating{Name: row.uniqueID(), LimitKW: row.rating()}
			if row.clears("substation") {
				f.Substation = new("")
			} else if name := row.optionalName("substation", ""); name != "" {
				f.Substation = new(row.group("substation", name))
			}
			r.ratings.Feeders = append(r.ratings.Feeders, f)
		},
	}
	substationTable = table{
		columns:  []string{"substation", "limit_kw"},
		required: []string{"substation", "limit_kw"},
		add: func(r *Reader, row *row) {
			r.ratings.Substations = append(r.ratings.Substations, schema.SubstationRating{Name: row.uniqueID(), LimitKW: row.rating()})
		},
	}
)

// rating returns nil for a blank cell, and zero for one that clears.
func (r *row) rating() *float64 {
	switch {
	case r.text("limit_kw") == "":
		return nil
	case r.clears("limit_kw"):
		return new(0.0)
	}
	return new(r.number("limit_kw", bounds{0.001, schema.MaxFeederKW}))
}

// Ratings returns the feeders and substations read, or the faults in their rows.
func (r *Reader) Ratings() (schema.Ratings, error) { return r.ratings, r.err() }

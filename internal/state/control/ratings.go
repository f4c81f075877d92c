package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	ratingsSubject = "the ratings of feeders and substations"
	maxSubstations = 10_000
)

// rating is a feeder's or a substation's. A limit of zero is none.
type rating struct {
	name       string         `wire:"1"`
	substation string         `wire:"2"`
	limit      protocol.Watts `wire:"3"`
}

func (r *rating) key() string { return r.name }

// ratingRow is a rating as it was given. What it does not give stays.
type ratingRow struct {
	rating          `wire:"1"`
	givesSubstation bool `wire:"2"`
	givesLimit      bool `wire:"3"`
}

func rowOf(name string, substation *string, limitKW *float64) ratingRow {
	row := ratingRow{rating: rating{name: name}, givesSubstation: substation != nil, givesLimit: limitKW != nil}
	if row.givesSubstation {
		row.substation = *substation
	}
	if row.givesLimit && *limitKW > 0 {
		row.limit = limitOf(*limitKW)
	}
	return row
}

func limitOf(kw float64) protocol.Watts { return max(1, protocol.WattsOf(min(kw, schema.MaxFeederKW))) }

// over returns a table's rating before the row, and after it.
func (row *ratingRow) over(ratings *table[rating, *rating]) (before, after rating) {
	before = *cmp.Or(ratings.get(row.name), &rating{name: row.name})
	if after = before; row.givesSubstation {
		after.substation = row.substation
	}
	if row.givesLimit {
		after.limit = row.limit
	}
	return before, after
}

// Rate sets the ratings of feeders and substations, all or nothing. Make it with RateOf.
//
//wire:kind 1240 needs5
type Rate struct {
	substations []ratingRow `wire:"1"`
	feeders     []ratingRow `wire:"2"`
}

// RateOf returns an operator's ratings as a change.
func RateOf(given schema.Ratings) *Rate {
	r := new(Rate)
	for _, s := range given.Substations {
		r.substations = append(r.substations, rowOf(s.Name, nil, s.LimitKW))
	}
	for _, f := range given.Feeders {
		r.feeders = append(r.feeders, rowOf(f.Name, f.Substation, f.LimitKW))
	}
	return r
}

// subject is that of all ratings. From format 6 each has its own, and this one stands for their earlier changes.
func (*Rate) subject() subject { return subject{kind: ratingsSubject} }

// partsOf returns the subjects of a change that has one for each of its rows.
func (s *State) partsOf(change Change) (parts []subject) {
	if r, rates := change.(*Rate); rates && s.Level.Has(wire.Format6) {
		for _, row := range r.substations {
			parts = append(parts, subject{"the rating of substation", row.name})
		}
		for _, row := range r.feeders {
			parts = append(parts, subject{"the rating of feeder", row.name})
		}
	}
	return parts
}

// RateVersion returns the version that a change of ratings would find.
func (s *State) RateVersion(r *Rate) schema.Version { return s.version(s.lastChanged(r.subject(), r)) }

// CheckRate says what a change would do, and what in it looks like a mistake.
func (s *State) CheckRate(r *Rate) (schema.RatingsResult, error) {
	d, result := &s.Directory, schema.RatingsResult{Changes: []schema.RowChange{}}
	refusal := schema.Errorf(schema.Invalid, "no rating was changed")
	nameplates := map[string]map[string]int64{schema.TableFeeders: {}, schema.TableSubstations: {}}
	for i := range d.transformers.rows {
		nameplates[schema.TableFeeders][d.transformers.rows[i].Feeder] += int64(d.transformers.rows[i].Nameplate)
	}
	substationOf, spellings := map[string]string{}, map[string]string{}
	for _, f := range d.feeders.rows {
		substationOf[f.name] = f.substation
	}
	for _, row := range r.feeders {
		_, after := row.over(&d.feeders)
		substationOf[row.name] = after.substation
	}
	for feeder, substation := range substationOf {
		nameplates[schema.TableSubstations][substation] += nameplates[schema.TableFeeders][feeder]
		spellings[grid.FoldName(substation)] = max(spellings[grid.FoldName(substation)], substation)
	}
	check := func(tableName string, rows []ratingRow, ratings *table[rating, *rating], unknown string) {
		seen := map[string]bool{}
		for _, row := range rows {
			say := func(into *[]schema.RowError, format string, args ...any) {
				if len(*into) < schema.MaxRowErrors {
					*into = append(*into, schema.RowError{Table: tableName, ID: row.name, Message: fmt.Sprintf(format, args...)})
				}
			}
			before, after := row.over(ratings)
			switch size, other := nameplates[tableName][row.name], spellings[grid.FoldName(after.substation)]; {
			case seen[row.name]:
				say(&refusal.Rows, "it is listed twice; keep one")
			case size == 0 && after != rating{name: row.name}:
				say(&refusal.Rows, "%s", unknown)
			case after.substation != before.substation && slices.ContainsFunc(d.feeders.rows, func(f rating) bool {
				return substationOf[f.name] != after.substation && strings.EqualFold(substationOf[f.name], after.substation)
			}) || other != after.substation:
				say(&refusal.Rows, "substation %q is spelt in another way for another feeder; use one spelling", after.substation)
			case after.limit == 0 && before.limit != 0:
				say(&result.NeedsConfirming, "it takes a rating away")
			case after.limit != before.limit && (farUnder(after.limit, size) || int64(after.limit) > 100*size):
				say(&result.NeedsConfirming, "%g kW is far from the %d kW of its transformers' nameplates; check the unit", after.limit.KW(), size/1000)
			}
			if seen[row.name] = true; after != before {
				result.Changes = append(result.Changes, schema.RowChange{Table: tableName, ID: row.name, Change: fmt.Sprintf("%v, from %v", after, before)})
			}
		}
	}
	check(schema.TableSubstations, r.substations, &d.substations, "no feeder is in this substation; give its feeders too")
	check(schema.TableFeeders, r.feeders, &d.feeders, "no enrolled transformer is on this feeder; import the fleet first")
	if len(d.substations.rows)+len(r.substations) > 2*maxSubstations || len(r.feeders) > maxSubstations {
		return result, schema.Errorf(schema.TooLarge, "at most %d feeders, and as many substations, can be rated at once", maxSubstations)
	}
	if len(refusal.Rows) > 0 {
		return result, refusal
	}
	return result, nil
}

// AtStake lists the cuts that are not over on feeders which a change would put under a lower rating.
func (s *State) AtStake(r *Rate, now protocol.Instant) (cuts []schema.CutAtStake) {
	d := &s.Directory
	lower := func(before, after rating) bool {
		return after.limit != 0 && (before.limit == 0 || after.limit < before.limit)
	}
	substation := func(name string) (before, after rating) {
		row := ratingRow{rating: rating{name: name}}
		if i := slices.IndexFunc(r.substations, func(given ratingRow) bool { return given.name == name }); i >= 0 {
			row = r.substations[i]
		}
		return row.over(&d.substations)
	}
	given, lowered := map[string]ratingRow{}, map[string]bool{}
	for _, row := range r.feeders {
		given[row.name] = row
	}
	for _, f := range d.Summary().Feeders {
		row := given[f.Name]
		row.name = f.Name
		before, after := row.over(&d.feeders)
		was, will := substation(after.substation)
		if after.substation != before.substation {
			was = rating{}
		}
		if lower(before, after) || lower(was, will) {
			lowered[f.Name] = true
		}
	}
	return s.cutsUnder(lowered, commitment.Span{Until: protection.Standing}, now)
}

// AtStakeUnder lists the cuts that may fall short under an order's limit. There are none unless that is under the limit of any order that it replaces.
func (s *State) AtStakeUnder(order *protection.Order, replaces protection.ID, now protocol.Instant) []schema.CutAtStake {
	if old, err := s.findProtection(replaces); err == nil && old.order.Limit != 0 && len(old.order.Later) == 0 && old.order.Limit <= order.Limit {
		return nil
	}
	lowered := map[string]bool{}
	for _, section := range s.Directory.sections() {
		if order.Scope.Covers(&section.sample) {
			lowered[section.sample.Feeder] = true
		}
	}
	return s.cutsUnder(lowered, order.Span(), now)
}

// cutsUnder lists the booked cuts on some feeders that run or recover in some minutes.
func (s *State) cutsUnder(lowered map[string]bool, span commitment.Span, now protocol.Instant) (cuts []schema.CutAtStake) {
	for _, e := range s.ScopedEvents(now) {
		under := len(e.Feeders) == 0 && len(lowered) > 0 || slices.ContainsFunc(e.Feeders, func(name string) bool { return lowered[name] })
		cut := commitment.Span{From: protocol.InstantOf(e.Call.Start).Minute(), Until: protocol.InstantOf(e.End).Minute()}
		if under && span.Overlaps(commitment.Span{From: cut.From, Until: commitment.FreeBy(cut)}) && (e.Phase == schema.Scheduled || e.Phase == schema.Cutting) && len(cuts) < schema.MaxRowErrors {
			cuts = append(cuts, schema.CutAtStake{Event: e.ID, Name: e.Call.Name, Start: e.Call.Start, End: e.End, AdmittedKW: e.AdmittedKW})
		}
	}
	return cuts
}

// String implements fmt.Stringer.
func (r rating) String() string {
	words := "no rating"
	if r.limit != 0 {
		words = fmt.Sprintf("%g kW", r.limit.KW())
	}
	if r.substation != "" {
		words += " in substation " + r.substation
	}
	return words
}

func (r *Rate) apply(s *State, c *Command) (Outcome, error) {
	result, err := s.CheckRate(r)
	if err != nil || len(result.Changes) == 0 {
		return Outcome{}, err
	}
	for ratings, rows := range map[*table[rating, *rating]][]ratingRow{&s.Directory.substations: r.substations, &s.Directory.feeders: r.feeders} {
		for _, row := range rows {
			if _, after := row.over(ratings); after == (rating{name: row.name}) {
				ratings.remove(row.name)
			} else {
				ratings.put(after)
			}
		}
	}
	s.rebudget(c.At.Minute())
	const recorded = 20
	var details []string
	for _, change := range result.Changes[:min(len(result.Changes), recorded)] {
		details = append(details, fmt.Sprintf("%s %s to %s", strings.TrimSuffix(change.Table, "s"), change.ID, change.Change))
	}
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("changed %s: %s", schema.Count(len(result.Changes), "rating"), strings.Join(details, "; "))})
	return Outcome{}, nil
}

func (d *Directory) substationOf(feeder string) string {
	if f := d.feeders.get(feeder); f != nil {
		return f.substation
	}
	return ""
}

// Ratings lists every feeder and substation, by name.
func (d *Directory) Ratings() schema.Ratings {
	all := schema.Ratings{Substations: []schema.SubstationRating{}, Feeders: []schema.FeederRating{}}
	limitKW := func(r *rating) *float64 {
		if r == nil || r.limit == 0 {
			return nil
		}
		return new(r.limit.KW())
	}
	var substations []string
	for _, f := range d.Summary().Feeders {
		row := schema.FeederRating{Name: f.Name, LimitKW: limitKW(d.feeders.get(f.Name))}
		if f.Substation != "" {
			row.Substation, substations = &f.Substation, append(substations, f.Substation)
		}
		all.Feeders = append(all.Feeders, row)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(substations))) {
		all.Substations = append(all.Substations, schema.SubstationRating{Name: name, LimitKW: limitKW(d.substations.get(name))})
	}
	return all
}

package control

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Each rating, and each order with a limit, has a budget. Which there are follows from those and the fleet, and only their shares are state.

// maxShares bounds the shares of open orders, each of which is a day of quarter hours.
const maxShares = 10_000

// sizedSection is a section, one of its transformers, and the watts of all their nameplates.
type sizedSection struct {
	budget.Section
	sample grid.Transformer
	size   int64
}

// sections lists the fleet's, in order.
func (d *Directory) sections() []*sizedSection {
	all := map[budget.Section]*sizedSection{}
	for i := range d.transformers.rows {
		t := &d.transformers.rows[i]
		key := budget.Section{Feeder: t.Feeder, Shard: t.shard}
		s := all[key]
		if s == nil {
			s = &sizedSection{Section: key, sample: t.Transformer}
			all[key] = s
		}
		s.size, s.sample.Region = s.size+int64(t.Nameplate), cmp.Or(s.sample.Region, t.Region)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *sizedSection) int {
		return cmp.Or(cmp.Compare(a.Feeder, b.Feeder), cmp.Compare(a.Shard, b.Shard))
	})
}

func newBudget(key budget.Key, limit protection.Steps, sections []*sizedSection, version uint64) budget.Budget {
	b := budget.Budget{Key: key, Limit: limit}
	for _, s := range sections {
		b.Shares = append(b.Shares, budget.NewShare(s.Section, s.size/1000+1, version))
	}
	return b
}

func budgetOfOrder(order *protection.Order, sections []*sizedSection, version uint64) budget.Budget {
	sections = slices.DeleteFunc(slices.Clone(sections), func(s *sizedSection) bool { return !order.Scope.Covers(&s.sample) })
	return newBudget(budget.Key{Order: order.ID}, order.Limits(), sections, version)
}

// BudgetOf returns the undivided budget that an order with a limit would have.
func (s *State) BudgetOf(order *protection.Order) budget.Budget {
	return budgetOfOrder(order, s.Directory.sections(), 1)
}

// dueBudgets returns the budgets that there should be, with the shares that they have so far, and whether they are those that there are.
func (s *State) dueBudgets(now protocol.Minute) (due []budget.Budget, same bool) {
	d, version := &s.Directory, uint64(s.Version())+1
	orders := slices.DeleteFunc(s.protectionsOwed(), func(o protection.Order) bool { return o.Limit == 0 || o.Until <= now })
	if len(orders)+len(d.feeders.rows) == 0 {
		return nil, len(s.budgets) == 0
	}
	sections, under := d.sections(), map[budget.Key][]*sizedSection{}
	for _, section := range sections {
		for _, key := range [...]budget.Key{{Feeder: section.Feeder}, {Substation: d.substationOf(section.Feeder)}} {
			under[key] = append(under[key], section)
		}
	}
	rate := func(key budget.Key, limit protocol.Watts) {
		if limit > 0 && under[key] != nil {
			due = append(due, newBudget(key, protection.Steps{{From: 1, Watts: limit}, {From: protection.Standing, Watts: protocol.Free}}, under[key], version))
		}
	}
	for _, r := range d.substations.rows {
		rate(budget.Key{Substation: r.name}, r.limit)
	}
	for _, r := range d.feeders.rows {
		rate(budget.Key{Feeder: r.name}, r.limit)
	}
	for i := range orders {
		due = append(due, budgetOfOrder(&orders[i], sections, version))
	}
	type place struct {
		budget.Key
		budget.Section
	}
	shares := map[place]budget.Share{}
	for _, b := range s.budgets {
		for _, share := range b.Shares {
			shares[place{b.Key, share.Section}] = share
		}
	}
	for _, b := range due {
		for i, fresh := range b.Shares {
			if old, had := shares[place{b.Key, fresh.Section}]; had && len(b.Shares) > 1 {
				b.Shares[i] = old
			}
		}
	}
	return due, slices.EqualFunc(due, s.budgets, func(a, b budget.Budget) bool {
		return a.Key == b.Key && slices.Equal(a.Limit, b.Limit) && slices.EqualFunc(a.Shares, b.Shares, func(x, y budget.Share) bool { return x.Section == y.Section })
	})
}

func (s *State) rebudget(now protocol.Minute) {
	if due, same := s.dueBudgets(now); !same {
		s.budgets = due
		s.settingsChanged()
	}
}

// sharesBeside counts the shares of all open orders but one.
func (s *State) sharesBeside(order protection.ID) (n int) {
	for _, b := range s.budgets {
		if b.Key.Order != 0 && b.Key.Order != order {
			n += len(b.Shares)
		}
	}
	return n
}

// Budgets returns the budgets, which must not be changed.
func (s *State) Budgets() []budget.Budget { return s.budgets }

// BudgetsOutdated reports whether a MoveShares is due, since the fleet has changed or an order has run its time.
func (s *State) BudgetsOutdated(now protocol.Minute) bool {
	_, same := s.dueBudgets(now)
	return !same
}

func (s *State) budgetsOwed(to grid.Shard) (budgets []budget.Budget) {
	for _, b := range s.budgets {
		if own := b.For(to); len(own.Shares) > 0 {
			budgets = append(budgets, own)
		}
	}
	return budgets
}

// doubtBudgets follows going back in history. Devices may hold plans for shares that have been forgotten, so none is raised until its neighbours have spoken again.
func (s *State) doubtBudgets() {
	s.budgets = slices.Clone(s.budgets)
	for i := range s.budgets {
		shares := slices.Clone(s.budgets[i].Shares)
		for n, old := range shares {
			shares[n] = budget.NewShare(old.Section, old.Size, uint64(s.desired.next()))
			shares[n].Allowed = old.Allowed
		}
		s.budgets[i].Shares = shares
	}
}

// MoveShares brings the budgets up to date, and moves their shares as far as is safe. Only the coordinator makes one.
//
//wire:kind 1241 needs5
type MoveShares struct {
	Budgets []BudgetMoves `wire:"1"`
}

// BudgetMoves is the moves in one budget.
type BudgetMoves struct {
	Key   budget.Key    `wire:"1"`
	Moves []budget.Move `wire:"2"`
}

func (m *MoveShares) apply(s *State, c *Command) (Outcome, error) {
	s.rebudget(c.At.Minute())
	s.budgets = slices.Clone(s.budgets)
	for _, moves := range m.Budgets {
		if i := slices.IndexFunc(s.budgets, func(b budget.Budget) bool { return b.Key == moves.Key }); i >= 0 && len(s.budgets[i].Shares) > 1 {
			s.budgets[i] = s.budgets[i].After(moves.Moves, c.At.Minute(), uint64(s.desired.next()))
		}
	}
	if len(m.Budgets) > 0 {
		s.settingsChanged()
	}
	return Outcome{}, nil
}

// withShares adds to the view of an order what each of its feeders is allowed now, or as it starts.
func (s *State) withShares(view schema.Protection, now protocol.Minute) schema.Protection {
	i := slices.IndexFunc(s.budgets, func(b budget.Budget) bool { return b.Key.Order == protection.ID(view.ID) })
	if i < 0 || !s.budgets[i].Divided(now) {
		return view
	}
	b := s.budgets[i]
	now = max(now, b.Limit[0].From)
	for n := 0; n < len(b.Shares) && b.Limit.At(now) != protocol.Free; n++ {
		if n == 0 || b.Shares[n-1].Feeder != b.Shares[n].Feeder {
			view.Shares = append(view.Shares, schema.FeederShare{Feeder: b.Shares[n].Feeder})
		}
		view.Shares[len(view.Shares)-1].LimitKW += min(b.Shares[n].Allowed.At(now), b.Limit.At(now)).KW()
	}
	return view
}

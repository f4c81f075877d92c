package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// Every shard is sent every order that is not over, so both they and their names are bounded.
	maxProtections, maxProtectedNames = 256, 20_000
	// protectionsKept bounds the list of orders. The record keeps who gave and ended the older ones.
	protectionsKept = 1024
	// maxProtectionNotice is how far ahead an order may start.
	maxProtectionNotice = 30 * protocol.Horizon
)

// protectionRow is an order, and who gave it.
type protectionRow struct {
	order protection.Order `wire:"1"`
	// named is its scope as it was given.
	named     schema.Scope     `wire:"2"`
	name      string           `wire:"3"`
	requestID string           `wire:"4"`
	by        string           `wire:"5"`
	at        protocol.Instant `wire:"6"`
	endedBy   string           `wire:"7"`
	// over means that it had ended when an order was last given, so shards need not be told of it.
	over bool `wire:"8"`
	// given is the end that it had until somebody ended it.
	given protocol.Minute `wire:"9"`
	// endedAt is the index of the command that ended it, and successor the order that then took its place.
	endedAt   uint64        `wire:"20,since6"`
	successor protection.ID `wire:"21,since6"`
	// restoredAt is when it last came back from a backup.
	restoredAt protocol.Minute `wire:"22,since6"`
	// fromNow means that it began when it was given.
	fromNow bool `wire:"2902,since6"`
}

// Protect gives an order to keep some transformers under their limits. Make it with ProtectCommand.
//
//wire:kind 980 needs5
type Protect struct {
	Name  string       `wire:"1"`
	Scope schema.Scope `wire:"2"`
	// Start is zero for at once, and Minutes for a standing order.
	Start   protocol.Instant `wire:"3"`
	Minutes int              `wire:"4"`
	// Limit and Later are as in the order.
	Limit protocol.Watts   `wire:"1050,since5"`
	Later protection.Steps `wire:"1240,since5"`
	// Replaces, unless zero, is an order that is ended if this one is given. Nobody else must have ended it.
	Replaces protection.ID `wire:"1241,since5"`
}

// ProtectCommand returns the command for an operator's order. The host sets its time.
func ProtectCommand(by string, order schema.Protect) *Command {
	return &Command{By: by, RequestID: order.RequestID, Change: ProtectOf(order)}
}

// ProtectOf returns an operator's order as a change.
func ProtectOf(order schema.Protect) *Protect {
	p := &Protect{Name: order.Name, Scope: order.Scope, Minutes: order.DurationMin, Replaces: protection.ID(order.Replaces)}
	if order.LimitKW != 0 {
		p.Limit = limitOf(order.LimitKW)
	}
	for _, given := range order.Steps {
		step := protection.Step{From: protocol.InstantOf(schema.NextMinute(given.From)).Minute(), Watts: protocol.Free}
		if given.LimitKW > 0 {
			step.Watts = limitOf(given.LimitKW)
		}
		p.Later = append(p.Later, step)
	}
	if !order.Start.IsZero() {
		p.Start = protocol.InstantOf(schema.NextMinute(order.Start))
	}
	return p
}

// ProtectionFor checks an order, and returns what it would ask of which shards. The result has no id.
func (s *State) ProtectionFor(p *Protect, now protocol.Instant) (protection.Order, Reach, error) {
	scope, reach, err := s.Directory.Select(p.Scope)
	start := cmp.Or(p.Start, now)
	order := protection.Order{Scope: scope, From: max(start, now).Minute(), Until: protection.Standing, Limit: p.Limit, Later: p.Later}
	if p.Minutes > 0 {
		order.Until = start.Minute() + protocol.Minute(p.Minutes)
	}
	switch {
	case err != nil:
	case p.Minutes < 0 || p.Minutes > schema.MaxProtectionMin:
		err = schema.Errorf(schema.Invalid, "a timed order lasts from 1 to %d minutes; give no duration for a standing one", schema.MaxProtectionMin)
	case start > (now.Minute() + maxProtectionNotice).Start():
		err = schema.Errorf(schema.Invalid, "the start is over %d days ahead; give the order nearer the time", maxProtectionNotice/protocol.Horizon)
	case start < (now.Minute()-protocol.Horizon).Start() || order.Until <= order.From:
		err = schema.Errorf(schema.Invalid, "that time has passed; choose a later start, or give none to start now")
	case p.Limit != 0 && len(scope.Transformers) > 0:
		err = schema.Errorf(schema.Invalid, "a limit in kW is for whole feeders; name them, their substation or their region in the scope, and no transformer")
	case len(p.Later) > 0 && (p.Limit == 0 || !rising(p.Later, start.Minute(), order.Until)):
		err = schema.Errorf(schema.Invalid, "steps go with limit_kw, in order of time, a minute or more apart, and between the order's start and its end")
	case reach.Homes == 0:
		err = schema.Errorf(schema.Invalid, "no enrolled home is in scope; import a fleet, or widen the scope")
	case p.Limit != 0:
		err = s.Directory.checkLimits(&order)
	}
	return order, reach, err
}

// checkLimits refuses a limit that is so far under its transformers' nameplates that it must be in MW, or for one home.
func (d *Directory) checkLimits(order *protection.Order) error {
	var nameplates int64
	for _, section := range d.sections() {
		if order.Scope.Covers(&section.sample) {
			nameplates += section.size
		}
	}
	for _, step := range order.Limits() {
		if step.Watts != protocol.Free && farUnder(step.Watts, nameplates) {
			return schema.Errorf(schema.Invalid, "no order could come near a limit of %g kW, on transformers of %d kW in all; give it in kW, for the whole load of the scope",
				step.Watts.KW(), nameplates/1000)
		}
	}
	return nil
}

func farUnder(limit protocol.Watts, nameplates int64) bool { return int64(limit) < nameplates/20 }

func (p *Protect) apply(s *State, c *Command) (Outcome, error) {
	order, _, err := s.ProtectionFor(p, c.At)
	if err != nil {
		return Outcome{}, err
	}
	var replaced *protectionRow
	if p.Replaces != 0 {
		if replaced, err = s.findProtection(p.Replaces); err != nil || replaced.endedBy != "" {
			return Outcome{}, schema.Errorf(schema.Conflict, "order %d has been ended, so nothing takes its place", p.Replaces)
		}
	}
	if order.Limit != 0 && s.sharesBeside(p.Replaces)+len(s.BudgetOf(&order).Shares) > maxShares {
		return Outcome{}, schema.Errorf(schema.Conflict, "the limits of open orders can cover %d feeders in all; end some first", maxShares)
	}
	open, names := 1, len(order.Scope.Transformers)
	for i := range s.protections {
		if other := &s.protections[i].order; other.Until > c.At.Minute() && other.ID != p.Replaces {
			open, names = open+1, names+len(other.Scope.Transformers)
		}
	}
	if open > maxProtections || names > maxProtectedNames {
		return Outcome{}, schema.Errorf(schema.Conflict, "at most %d orders, naming %d transformers in all, can be open at once; end some, or protect whole feeders, which holds homes only where it is needed", maxProtections, maxProtectedNames)
	}
	if replaced != nil {
		_, _ = (&EndProtection{ID: p.Replaces}).apply(s, c) // it has been found
		if s.Level.Has(wire.Format6) {
			replaced.successor = s.lastProtection + 1
		}
	}
	s.retireProtections(c)
	s.lastProtection++
	order.ID = s.lastProtection
	row := protectionRow{order: order, named: distinct(p.Scope), name: p.Name, requestID: c.RequestID, by: c.By, at: c.At}
	row.fromNow = order.From == c.At.Minute() && s.Level.Has(wire.Format6)
	s.protections = append(s.protections, row)
	s.settingsChanged()
	s.rebudget(c.At.Minute())
	lasts := "until it is ended"
	if order.Until != protection.Standing {
		lasts = fmt.Sprint("until ", readable(order.Until))
	}
	if order.Limit > 0 {
		lasts += fmt.Sprintf(", and holds it under %g kW", order.Limit.KW())
	}
	if len(order.Later) > 0 {
		lasts += fmt.Sprintf(" at first, with %s to that", schema.Count(len(order.Later), "change"))
	}
	s.note(c, action{verb: schema.VerbProtect, protection: order.ID, detail: fmt.Sprintf("order %d protects %s from %v %s", order.ID, row.scopeInWords(), readable(order.From), lasts)})
	return Outcome{Protection: order.ID}, nil
}

// rising reports whether some steps come one after another, between two minutes.
func rising(steps protection.Steps, after, before protocol.Minute) bool {
	for _, step := range steps {
		if step.From <= after {
			return false
		}
		after = step.From
	}
	return after < before
}

// protectionOver reports whether an order has been ended, or has run out however wrong the clocks may be.
func (s *State) protectionOver(row *protectionRow, c *Command) bool {
	if !s.Level.Has(wire.Format6) {
		return row.order.Until <= c.At.Minute()
	}
	return row.endedBy != "" || row.order.Until <= c.At.Add(-c.Unproven).Minute()
}

// redateProtections keeps in force the orders that began when they were given, if that time has proved to be ahead.
func (s *State) redateProtections(now protocol.Instant) {
	for i := range s.protections {
		if row := &s.protections[i]; row.fromNow && row.endedBy == "" && row.order.From > now.Minute() {
			row.order.From = now.Minute()
			s.settingsChanged()
			s.rebudget(now.Minute())
		}
	}
}

// retireProtections marks the orders that are over, and drops the oldest of those to leave room for one more.
func (s *State) retireProtections(c *Command) {
	extra := len(s.protections) + 1 - protectionsKept
	for i := range s.protections {
		s.protections[i].over = s.protectionOver(&s.protections[i], c)
	}
	s.protections = slices.DeleteFunc(s.protections, func(row protectionRow) bool {
		if row.over {
			extra--
		}
		return row.over && extra >= 0
	})
}

func (r *protectionRow) scopeInWords() string {
	const shown = 10
	if len(r.named) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(r.named[:shown], ", "), len(r.named)-shown)
	}
	return cmp.Or(strings.Join(r.named, ", "), "the whole fleet")
}

// EndProtection ends an order now, or the one that has taken its place. One that has ended already stays as it is.
//
//wire:kind 981 needs5
type EndProtection struct {
	ID protection.ID `wire:"1"`
}

func (e *EndProtection) apply(s *State, c *Command) (Outcome, error) {
	row, err := s.findProtection(e.ID)
	if err == nil && row.successor != 0 {
		return (&EndProtection{ID: row.successor}).apply(s, c)
	}
	if err != nil || s.protectionOver(row, c) {
		return Outcome{}, err
	}
	if s.Level.Has(wire.Format6) {
		row.endedAt = s.Index()
	}
	row.given = row.order.Until
	row.order.Until, row.endedBy, row.over = min(row.given, c.At.Minute()), c.By, true
	s.settingsChanged()
	s.rebudget(c.At.Minute())
	s.note(c, action{verb: schema.VerbUnprotect, protection: e.ID, detail: fmt.Sprintf("ended order %d, which protected %s", e.ID, row.scopeInWords())})
	return Outcome{}, nil
}

func (s *State) findProtection(id protection.ID) (*protectionRow, error) {
	i, found := slices.BinarySearchFunc(s.protections, id, func(r protectionRow, id protection.ID) int { return cmp.Compare(r.order.ID, id) })
	if !found {
		return nil, schema.Errorf(schema.NotFound, "there is no protection order %d; 'rebound protect list' lists them", id)
	}
	return &s.protections[i], nil
}

// protectionConcerns reports whether an order covers the home or the transformer that a query names, as that is enrolled now.
func (s *State) protectionConcerns(id protection.ID, query schema.RecordQuery) bool {
	if id == 0 || query.Event != 0 {
		return false
	}
	behind := query.Transformer
	if home := s.Directory.homes.get(query.Home); home != nil {
		behind = home.Transformer
	}
	row, err := s.findProtection(id)
	t := s.Directory.transformers.get(behind)
	return err == nil && t != nil && row.order.Scope.Covers(&t.Transformer)
}

// protectionsOwed returns the orders that shards must know of.
func (s *State) protectionsOwed() (orders []protection.Order) {
	for i := range s.protections {
		if !s.protections[i].over {
			orders = append(orders, s.protections[i].order)
		}
	}
	return orders
}

// Protection returns one order.
func (s *State) Protection(id protection.ID, now protocol.Instant) (schema.Protection, error) {
	row, err := s.findProtection(id)
	if err != nil {
		return schema.Protection{}, err
	}
	return s.withShares(row.view(now.Minute()), now.Minute()), nil
}

// ProtectionOrder returns what an order asks, and of which shards.
func (s *State) ProtectionOrder(id protection.ID) (protection.Order, Reach, error) {
	row, err := s.findProtection(id)
	if err != nil {
		return protection.Order{}, Reach{}, err
	}
	return row.order, s.Directory.reachOf(&row.order.Scope), nil
}

// StricterThan returns the orders that hold all of an order's feeders under its limit or less, as the two first overlap.
func (s *State) StricterThan(order *protection.Order, except protection.ID, now protocol.Instant) (stricter []schema.Protection) {
	for i := range s.protections {
		row := &s.protections[i]
		from := max(order.From, row.order.From)
		if row.order.ID == except || from >= min(order.Until, row.order.Until) {
			continue
		}
		limitKW := row.view(from).PresentLimitKW
		if limitKW > 0 && limitKW <= order.Limit.KW() && !slices.ContainsFunc(s.Directory.transformers.rows, func(t transformerRow) bool {
			return order.Scope.Covers(&t.Transformer) && !row.order.Scope.Covers(&t.Transformer)
		}) {
			stricter = append(stricter, row.view(now.Minute()))
		}
	}
	return stricter
}

// ProtectionAsGiven returns an order as it was when it was given, which is the answer to every repeat of that request.
func (s *State) ProtectionAsGiven(id protection.ID) (schema.Protection, error) {
	row, err := s.findProtection(id)
	if err != nil {
		return schema.Protection{}, err
	}
	first := *row
	first.order.Until, first.endedBy = cmp.Or(row.given, row.order.Until), ""
	if row.fromNow {
		first.order.From = row.at.Minute()
	}
	return first.view(row.at.Minute()), nil
}

// Protections lists the orders, newest first.
func (s *State) Protections(now protocol.Instant) []schema.Protection {
	orders := make([]schema.Protection, 0, len(s.protections))
	for i := range slices.Backward(s.protections) {
		orders = append(orders, s.withShares(s.protections[i].view(now.Minute()), now.Minute()))
	}
	return orders
}

// ProtectionSteps counts the steps that Protections lists.
func (s *State) ProtectionSteps() (steps int) {
	for i := range s.protections {
		steps += len(s.protections[i].steps())
	}
	return steps
}

// steps leaves out those that the order did not last until.
func (r *protectionRow) steps() protection.Steps {
	reached, _ := slices.BinarySearchFunc(r.order.Later, r.order.Until, func(s protection.Step, end protocol.Minute) int { return cmp.Compare(s.From, end) })
	return r.order.Later[:reached]
}

func (r *protectionRow) view(now protocol.Minute) schema.Protection {
	view := r.outline(now)
	if r.order.Until < r.order.From {
		view.End, view.NeverBegan = view.Start, !r.fromNow
	}
	view.PresentLimitKW = view.LimitKW
	for _, step := range r.steps() {
		shown := schema.LimitStep{From: step.From.Start().Time(), LimitKW: max(step.Watts, 0).KW()}
		view.Steps = append(view.Steps, shown)
		if step.From <= max(now, r.order.From) {
			view.PresentLimitKW = shown.LimitKW
		} else if view.NextStep == nil {
			view.NextStep = &shown
		}
	}
	return view
}

func (r *protectionRow) outline(now protocol.Minute) schema.Protection {
	view := schema.Protection{
		ID: int(r.order.ID), RequestID: r.requestID, Name: r.name, Scope: r.named, Operator: r.by, GivenAt: r.at.Time(),
		Start: r.order.From.Start().Time(), End: r.order.Until.Start().Time(), EndedBy: r.endedBy, State: schema.ProtectionInForce, LimitKW: r.order.Limit.KW(),
	}
	switch {
	case r.order.Until <= now || r.endedBy != "":
		view.State = schema.ProtectionEnded
	case r.order.From > now:
		view.State = schema.ProtectionScheduled
	}
	if r.order.Until == protection.Standing {
		view.End = time.Time{}
	}
	return view
}

package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// Every shard is sent every order that is not over, so both they and their names are bounded.
	maxProtections, maxProtectedNames = 256, 20_000
	// maxSharers is more feeders than a substation has.
	maxSharers = 64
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
	// Limit and Shares are as in the order. One feeder needs no Shares.
	Limit  protocol.Watts     `wire:"1050,since5"`
	Shares []protection.Share `wire:"1051,since5"`
}

// ProtectCommand returns the command for an operator's order. The host sets its time.
func ProtectCommand(by string, order schema.Protect) *Command {
	return &Command{By: by, RequestID: order.RequestID, Change: ProtectOf(order)}
}

// ProtectOf returns an operator's order as a change.
func ProtectOf(order schema.Protect) *Protect {
	p := &Protect{Name: order.Name, Scope: order.Scope, Minutes: order.DurationMin}
	if order.LimitKW != 0 {
		p.Limit = max(1, protocol.WattsOf(min(order.LimitKW, schema.MaxFeederKW)))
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
	order := protection.Order{Scope: scope, From: max(start, now).Minute(), Until: protection.Standing, Limit: p.Limit, Shares: p.Shares}
	if p.Limit != 0 && len(scope.Feeders) == 1 {
		order.Shares = []protection.Share{{Feeder: scope.Feeders[0], Watts: p.Limit}}
	}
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
	case p.Limit != 0 && (len(p.Scope) == 0 || len(scope.Feeders) > maxSharers || len(scope.Transformers) > 0):
		err = schema.Errorf(schema.Invalid, "a limit in kW is for up to %d whole feeders; name them or their region in the scope, and no transformer", maxSharers)
	case reach.Homes == 0:
		err = schema.Errorf(schema.Invalid, "no enrolled home is in scope; import a fleet, or widen the scope")
	}
	return order, reach, err
}

func (p *Protect) apply(s *State, c *Command) (Outcome, error) {
	order, _, err := s.ProtectionFor(p, c.At)
	if err != nil {
		return Outcome{}, err
	}
	if order.Limit != 0 && !sharesFit(&order) {
		return Outcome{}, schema.Errorf(schema.Conflict, "the feeders in scope changed while the limit was being divided among them; give the order again")
	}
	open, names := 1, len(order.Scope.Transformers)
	for i := range s.protections {
		if other := &s.protections[i].order; other.Until > c.At.Minute() {
			open, names = open+1, names+len(other.Scope.Transformers)
		}
	}
	if open > maxProtections || names > maxProtectedNames {
		return Outcome{}, schema.Errorf(schema.Conflict, "at most %d orders, naming %d transformers in all, can be open at once; end some, or protect whole feeders, which holds homes only where it is needed", maxProtections, maxProtectedNames)
	}
	s.retireProtections(c.At.Minute())
	s.lastProtection++
	order.ID = s.lastProtection
	row := protectionRow{order: order, named: distinct(p.Scope), name: p.Name, requestID: c.RequestID, by: c.By, at: c.At}
	s.protections = append(s.protections, row)
	s.settingsChanged()
	lasts := "until it is ended"
	if order.Until != protection.Standing {
		lasts = fmt.Sprint("until ", readable(order.Until))
	}
	if order.Limit > 0 {
		lasts += fmt.Sprintf(", and holds it under %g kW", order.Limit.KW())
	}
	s.note(c, action{verb: schema.VerbProtect, protection: order.ID, detail: fmt.Sprintf("order %d protects %s from %v %s", order.ID, row.scopeInWords(), readable(order.From), lasts)})
	return Outcome{Protection: order.ID}, nil
}

// sharesFit reports whether each of an order's feeders has a share, and those stay within its limit.
func sharesFit(order *protection.Order) bool {
	left := int64(order.Limit)
	for _, feeder := range order.Scope.Feeders {
		share := order.LimitOn(feeder)
		if left -= int64(share); share <= 0 {
			return false
		}
	}
	return left >= 0 && len(order.Shares) == len(order.Scope.Feeders)
}

// retireProtections marks the orders that are over, and drops the oldest of those to leave room for one more.
func (s *State) retireProtections(now protocol.Minute) {
	extra := len(s.protections) + 1 - protectionsKept
	for i := range s.protections {
		s.protections[i].over = s.protections[i].order.Until <= now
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

// EndProtection ends an order now. One that has ended already stays as it is.
//
//wire:kind 981 needs5
type EndProtection struct {
	ID protection.ID `wire:"1"`
}

func (e *EndProtection) apply(s *State, c *Command) (Outcome, error) {
	row, err := s.findProtection(e.ID)
	if err != nil || row.order.Until <= c.At.Minute() {
		return Outcome{}, err
	}
	row.given = row.order.Until
	row.order.Until, row.endedBy, row.over = c.At.Minute(), c.By, true
	s.settingsChanged()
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
	return row.view(now.Minute()), nil
}

// ProtectionAsGiven returns an order as it was when it was given, which is the answer to every repeat of that request.
func (s *State) ProtectionAsGiven(id protection.ID) (schema.Protection, error) {
	row, err := s.findProtection(id)
	if err != nil {
		return schema.Protection{}, err
	}
	first := *row
	first.order.Until, first.endedBy = cmp.Or(row.given, row.order.Until), ""
	return first.view(row.at.Minute()), nil
}

// Protections lists the orders, newest first.
func (s *State) Protections(now protocol.Instant) []schema.Protection {
	orders := make([]schema.Protection, 0, len(s.protections))
	for i := range slices.Backward(s.protections) {
		orders = append(orders, s.protections[i].view(now.Minute()))
	}
	return orders
}

func (r *protectionRow) view(now protocol.Minute) schema.Protection {
	view := schema.Protection{
		ID: int(r.order.ID), RequestID: r.requestID, Name: r.name, Scope: r.named, Operator: r.by, GivenAt: r.at.Time(),
		Start: r.order.From.Start().Time(), End: r.order.Until.Start().Time(), EndedBy: r.endedBy, State: schema.ProtectionInForce, LimitKW: r.order.Limit.KW(),
	}
	for _, share := range r.order.Shares {
		view.Shares = append(view.Shares, schema.FeederShare{Feeder: share.Feeder, LimitKW: share.Watts.KW()})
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

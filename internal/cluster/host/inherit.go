package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Every server has the rows of a shard's saved models, so a new owner that cannot read its own takes another's.
// They count as lost only once every server has read its rows and found them damaged. Until then nothing is saved over them.

const (
	// modelsPatience is how long a shard goes without an owner for want of its models. A stand-in then serves it on cautious ones.
	modelsPatience = 10 * time.Second
	longestSeekGap = 2 * time.Second
)

// ModelsLostMessage is logged at a takeover that goes ahead without some saved models.
const ModelsLostMessage = "could not read a shard's saved models, so its owner starts from cautious ones"

var errRowsDamaged = errors.New("this server's rows are damaged")

// save names one of a section's models.
type save struct {
	Section uint32       `wire:"1"`
	Chain   record.Chain `wire:"2"`
}

// savedModels is the answer for a save. Damage, unless empty, says what is wrong with rows that were read with no error.
type savedModels struct {
	Models []byte `wire:"1"`
	Damage string `wire:"2"`
}

// estate is what has been read for the owner of one epoch. It is guarded by the shard's mu.
type estate struct {
	epoch uint64
	read  map[save]reading
	// seeking means that a task is asking other servers, and overdue that it has had modelsPatience.
	seeking, overdue bool
	// lacked is how many saves were unread when a stand-in began.
	lacked int
}

type reading struct {
	models []byte
	err    error
}

// unread lists the saves that are neither found nor known to be lost.
func (e *estate) unread() (saves []save) {
	for s, r := range e.read {
		if r.err != nil && !errors.Is(r.err, owner.ErrModelsDamaged) {
			saves = append(saves, s)
		}
	}
	slices.SortFunc(saves, func(a, b save) int {
		return cmp.Or(cmp.Compare(a.Section, b.Section), cmp.Compare(a.Chain.Number, b.Chain.Number), cmp.Compare(a.Chain.Links, b.Chain.Links))
	})
	return saves
}

// relievesStandIn reports whether a save that the owner lacks has turned up.
func (e *estate) relievesStandIn() bool { return e != nil && len(e.unread()) < e.lacked }

// untried lists the saves that an owner would start from, and that have yet to be looked for. The caller holds mu.
func (g *Shard) untried(now protocol.Instant) (saves []save) {
	if g.estate == nil {
		g.estate = &estate{epoch: g.entitlement(), read: map[save]reading{}}
	}
	for i, section := range g.state.Sections {
		s := save{uint32(i), section.Saved(now).Kept}
		if _, tried := g.estate.read[s]; s.Chain.Links > 0 && !tried {
			saves = append(saves, s)
		}
	}
	return saves
}

// readEstate precedes a takeover. It holds no lock while it reads, so the shard goes on applying entries.
func (g *Shard) readEstate() {
	g.mu.Lock()
	saves := g.untried(g.clock.Now())
	e := g.estate
	g.mu.Unlock()
	read := make([]reading, len(saves))
	g.host.with.SideBySide(len(saves), func(i int) { read[i].models, read[i].err = g.readSave(saves[i]) })
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, s := range saves {
		e.read[s] = read[i]
	}
	if !e.seeking && len(e.unread()) > 0 {
		e.seeking = true
		g.seek(e)
	}
}

// readSave reads this node's own rows. If they are readable and not whole, its error is errRowsDamaged.
func (g *Shard) readSave(s save) ([]byte, error) {
	var refused, failed error
	models, err := s.Chain.Read(func(start, end []byte, visit func(key, value []byte) error) error {
		failed = g.host.Node.Scan(replica.GroupID(g.id), start, end, func(key, value []byte) bool {
			refused = visit(key, value)
			return refused == nil
		})
		return cmp.Or(failed, refused)
	}, s.Section)
	if err != nil && failed == nil {
		err = fmt.Errorf("%w: %w", errRowsDamaged, err)
	}
	return models, err
}

// seek looks for an estate's unread saves in the background, for as long as it is wanted. The caller holds mu.
func (g *Shard) seek(e *estate) {
	h := g.host
	ctx, cancel := context.WithCancel(cmp.Or(h.life, context.Background()))
	change := func(do func()) {
		g.mu.Lock()
		defer g.mu.Unlock()
		do()
		signal(g.wake)
	}
	h.Go(func() {
		if h.pause(ctx, modelsPatience, nil) {
			change(func() { e.overdue = true })
		}
	})
	h.Go(func() {
		defer cancel()
		for gap, wanted := retryPause, true; wanted && h.pause(ctx, gap, nil); gap = min(2*gap, longestSeekGap) {
			var saves []save
			change(func() { saves = e.unread() })
			for _, s := range saves {
				var r reading
				switch found, err := g.findSave(ctx, s); {
				case err != nil:
					r.err = err
				case found.Damage != "":
					r.err = fmt.Errorf("%w: %s", owner.ErrModelsDamaged, found.Damage)
				default:
					r.models = found.Models
				}
				change(func() { e.read[s] = r })
			}
			change(func() {
				wanted = g.estate == e && len(e.unread()) > 0
				e.seeking = wanted
			})
		}
	})
}

// findSave asks each server in turn, and reports damage only if all do. A worker has its leader ask, since it knows only those that are up.
func (g *Shard) findSave(ctx context.Context, s save) (*savedModels, error) {
	h := g.host
	ask := func(of func(context.Context, *call) (answer, error)) (*savedModels, error) {
		ctx, cancel := h.WithTimeout(ctx, lendTimeout)
		defer cancel()
		a, err := of(ctx, &call{Shard: g.id, Save: &s})
		if err == nil && a.Saved == nil {
			err = errors.New("it runs an earlier release")
		}
		return a.Saved, err
	}
	if h.isWorker() {
		return ask(g.askLeader)
	}
	damaged, failure := g.ownSave(ctx, s)
	if failure == nil && damaged.Damage == "" {
		return damaged, nil
	}
	for _, m := range h.Node.Status().Members {
		if m.ID == h.Node.ID() {
			continue
		}
		found, err := (*savedModels)(nil), replica.ErrUnreachable
		if m.Reachable {
			found, err = ask(func(ctx context.Context, c *call) (answer, error) { return h.call(ctx, m.ID, c) })
		}
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("server %s: %w", m.Name, err))
		} else if found.Damage == "" {
			return found, nil
		}
	}
	return damaged, failure
}

// ownSave is this server's answer for a save.
func (g *Shard) ownSave(ctx context.Context, s save) (*savedModels, error) {
	models, err := g.readSave(s)
	if !errors.Is(err, errRowsDamaged) {
		return &savedModels{Models: models}, err
	}
	// An entry's rows are stored just after it is applied, and dropped when a later one has replaced them. Neither is damage.
	if err := g.host.Node.Barrier(ctx, replica.GroupID(g.id)); err != nil {
		return nil, err
	}
	if models, err = g.readSave(s); !errors.Is(err, errRowsDamaged) {
		return &savedModels{Models: models}, err
	}
	named := false
	g.host.PeekShard(g.id, func(state *shard.State) { named = slices.Contains(savesOf(state), s) })
	if !named {
		return nil, errNotOwner
	}
	return &savedModels{Damage: err.Error()}, nil
}

// savesOf lists all that an owner may read.
func savesOf(state *shard.State) (saves []save) {
	for i, section := range state.Sections {
		for _, chain := range section.Chains() {
			saves = append(saves, save{uint32(i), chain})
		}
	}
	return saves
}

// inherit returns what earlier owners have learned, and reports whether to take over with it. The caller holds mu.
func (g *Shard) inherit() (from owner.Inheritance, ready bool) {
	now := g.now()
	if len(g.untried(now)) > 0 {
		signal(g.wake)
		return from, false
	}
	e := g.estate
	if e.lacked = len(e.unread()); e.lacked > 0 && !e.overdue {
		return from, false
	}
	from = owner.Inherit(g.state, func(section uint32, chain record.Chain) ([]byte, error) {
		r := e.read[save{section, chain}]
		return r.models, r.err
	}, g.Loans(), now, g.host.with.SideBySide)
	if from.Err != nil {
		g.host.log.Error(ModelsLostMessage, "shard", g.id, "error", from.Err)
	}
	if e.lacked == 0 {
		g.estate = nil
	}
	return from, true
}

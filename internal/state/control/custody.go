package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// custody is a home on its way between shards. A home with none is held by the shard of its transformer.
//
// The directory has only the transformer that the home is wished behind. If shards followed that, two could
// issue plans to one device. So the holder lets the home go, control keeps its handover, the next holder
// takes it in, and only then may another move start. models/custody.pml checks these rules.
type custody struct {
	home string `wire:"1"`
	// behind is the last transformer of the holder's that the home was wished behind.
	behind string `wire:"2"`
	// epoch is the version at which the holder was told to let go, or was given the handover.
	epoch shard.Version `wire:"3"`
	// handover is empty until the home has been let go.
	handover []byte `wire:"4"`
	// changes lists those made to the home since it set out. They are owed to each holder in turn.
	changes []followingChange `wire:"5"`
}

type followingChange struct {
	version shard.Version `wire:"1"`
	lane    Lane          `wire:"2"`
}

func (c *custody) key() string { return c.home }

func (c *custody) arriving() bool { return len(c.handover) > 0 }

// describe makes a home's update say what its holder must do for the move.
func (c *custody) describe(u *shard.HomeUpdate) {
	u.Home.Transformer, u.Handover = c.behind, c.handover
	if !c.arriving() {
		u.Leave = c.epoch
	}
}

// Holder returns the one shard that may issue plans to a home's devices, or zero if the home is unknown.
// Logins, reads and changes go there.
func (s *State) Holder(home string) grid.Shard {
	if move := s.desired.moves.get(home); move != nil {
		return s.shardOf(move.behind)
	}
	_, wished, _ := s.Directory.Home(home)
	return wished
}

// Moving reports whether a home is between shards, so that its holder may not have it at this moment.
func (s *State) Moving(home string) bool { return s.desired.moves.get(home) != nil }

// Moves says whether a home, or with no name any home, is between shards, and when one last set out.
func (s *State) Moves(home string) (moving bool, last shard.Version) {
	return s.Moving(home) || home == "" && len(s.desired.moves.rows) > 0, s.desired.lastMove
}

func (s *State) shardOf(transformer string) grid.Shard {
	_, id, _ := s.Directory.Transformer(transformer)
	return id
}

// homeChanged tells a home's holder of the row, devices and enrolment now in force, and starts a move if one is due.
// wasBehind is the home's transformer before the change, or empty if the home is new.
func (s *State) homeChanged(id, wasBehind string, in Lane) {
	row, holder, _ := s.Directory.Home(id)
	d := &s.desired
	if d.moves.get(id) == nil && wasBehind != "" && s.shardOf(wasBehind) != holder {
		d.moves.put(custody{home: row.ID, behind: wasBehind, epoch: d.next()})
		d.lastMove = d.next()
	}
	if move := d.moves.get(id); move != nil {
		if s.shardOf(move.behind) == holder {
			move.behind = row.Transformer
		}
		holder, move.changes = s.shardOf(move.behind), append(move.changes, followingChange{d.next(), in})
	}
	d.owe(holder, in, mark{kind: HomeKey, id: row.ID})
}

// handOver gives a home that has been let go to the shard that it is now wished in.
func (s *State) handOver(departure shard.Departure, now protocol.Minute) {
	move := s.desired.moves.get(departure.Home)
	if move == nil || move.arriving() || move.epoch != departure.Epoch {
		return
	}
	row, _, _ := s.Directory.Home(move.home)
	// The old holder's copy of the handover can go. No change waits for that, so it has a version of its own.
	s.desired.owe(s.shardOf(move.behind), Bulk, mark{kind: HomeKey, id: move.home})
	s.followHome(s.shardOf(move.behind), s.shardOf(row.Transformer), now)
	move.behind, move.handover = row.Transformer, departure.Handover
	s.turn(move, Arrivals)
}

// turn begins the next half of a move. Unless they are urgent, the home's changes follow it in the given lane.
func (s *State) turn(move *custody, in Lane) {
	move.epoch = s.desired.next()
	lanes := s.desired.lanesOf(s.shardOf(move.behind))
	for _, change := range move.changes {
		following := mark{version: change.version, kind: HomeKey, id: move.home}
		if change.lane == Urgent {
			lanes[Urgent].add(following)
		} else {
			lanes[in].add(following)
		}
	}
}

// homeDelivered notes that a home's holder has committed it as of a version.
func (s *State) homeDelivered(id string, version shard.Version, at protocol.Instant) {
	d := &s.desired
	if move := d.moves.get(id); move != nil {
		if !move.arriving() || version < move.epoch {
			return
		}
		if _, wished, _ := s.Directory.Home(id); wished != s.shardOf(move.behind) {
			move.handover = nil
			s.turn(move, Routine)
			return
		}
		d.moves.remove(id)
	}
	if pending := d.actions.get(id); pending != nil {
		d.keepReleases(pending, version, at)
		if pending.list = slices.DeleteFunc(pending.list, func(a askedAction) bool { return a.Number <= version }); len(pending.list) == 0 {
			d.actions.remove(id)
		}
	}
}

// homeActions holds a home's actions until its holder has them all, in the order of their numbers.
type homeActions struct {
	home string        `wire:"1"`
	list []askedAction `wire:"2"`
}

type askedAction struct {
	shard.Action `wire:"1"`
	by           string `wire:"2"`
}

func (h *homeActions) key() string { return h.home }

// act numbers an action, and has the home's holder do it once. A command may make only one for a home.
func (s *State) act(c *Command, home string, action shard.Action) {
	d := &s.desired
	if d.actions.get(home) == nil {
		d.actions.put(homeActions{home: home})
	}
	action.Number = d.next()
	pending := d.actions.get(home)
	pending.list = append(pending.list, askedAction{action, c.By})
	s.homeChanged(home, "", Urgent)
}

// LastMove returns the version at which a home last set out for another shard.
func (s *State) LastMove() shard.Version { return s.desired.lastMove }

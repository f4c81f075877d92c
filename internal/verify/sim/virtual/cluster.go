package virtual

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// How long the cluster takes over things. A virtual run assumes these; a live run measures them.
const (
	hop            protocol.Millis = 1 // a message between servers
	usualSync      protocol.Millis = 2
	plannedMove    protocol.Millis = 100
	election                       = protocol.Second // and up to as much again
	restartCatchUp                 = 10 * protocol.Second
	fullCatchUp                    = 60 * protocol.Second // from an empty or old disk
)

// cluster stands in for the servers and their replication. All that it works out
// is which server owns each group, in which term, and how long a commit takes.
type cluster struct {
	chance     chance.Stream
	now        protocol.Instant
	servers    []*server // the members
	seats      []seat    // by group; the control group is 0
	changes    timed.Queue[func()]
	working    []*server // those that can reach a majority
	noMajority []judge.Span
	lastCalled *server
	partitions int
	roundTrip  protocol.Millis // between sites
}

type server struct {
	site int
	// It takes no part before it is up again, and does not vote until it has caught up.
	upAt, caughtUpAt protocol.Instant
	// Until apartUntil it reaches only servers on the same side.
	side       int
	apartUntil protocol.Instant
	// Its wall clock is off by stepped, and the time that it gives by skew.
	stepped, skew protocol.Millis
	doubted       bool
	fsync         protocol.Millis
	slowUntil     protocol.Instant
}

// seat is the ownership of one group.
type seat struct {
	owner *server // nil while vacant
	term  uint64
	// A vacant seat is filled at fillAt, by heir if that is possible. It is zero while there is no majority.
	fillAt protocol.Instant
	heir   *server
}

func newCluster(servers, groups int, now protocol.Instant, stream chance.Stream) *cluster {
	c := &cluster{chance: stream, seats: make([]seat, groups)}
	for range servers {
		c.servers = append(c.servers, &server{})
	}
	for i := range c.seats {
		c.seats[i].fillAt = now
	}
	c.advance(now)
	return c
}

// spread puts the servers in their sites.
func (c *cluster) spread(sites *scenario.Sites) *cluster {
	if sites != nil && len(sites.Servers) > 1 {
		c.roundTrip = protocol.Millis(sites.RoundTripMS)
		for i, s := range c.servers {
			s.site = local.SiteOf(sites.Servers, i)
		}
	}
	return c
}

// after has something done later. With nothing to do, it only makes the cluster look at itself again then.
func (c *cluster) after(d protocol.Millis, do func()) { c.changes.Add(c.now.Add(d), do) }

// advance does what is due, and then empties or fills seats as the servers' state requires.
func (c *cluster) advance(now protocol.Instant) {
	for c.now = now; c.changes.Next() <= now; {
		if do := c.changes.Take(); do != nil {
			do()
		}
	}
	before := len(c.eligible())
	c.findMajority()
	c.compareClocks()
	eligible := c.eligible()
	for i := range c.seats {
		switch s := &c.seats[i]; {
		case slices.Contains(eligible, s.owner):
		case len(eligible) == 0:
			*s = seat{term: s.term}
		case s.owner != nil || s.fillAt == 0:
			c.vacate(s, election+protocol.Millis(c.chance.Below(int(election))), nil)
		case s.fillAt <= now:
			if !slices.Contains(eligible, s.heir) {
				s.heir = slices.MinFunc(eligible, c.bySeats)
			}
			*s = seat{owner: s.heir, term: s.term + 1}
		}
	}
	if len(eligible) > before && before > 0 {
		c.after(0, c.rebalance)
	}
}

func (c *cluster) vacate(s *seat, d protocol.Millis, heir *server) {
	*s = seat{term: s.term, fillAt: c.now.Add(d), heir: heir}
	c.after(d, nil)
}

func (c *cluster) findMajority() {
	sides := map[int][]*server{}
	c.working = nil
	for _, s := range c.servers {
		if s.apartUntil <= c.now {
			s.side = 0
		}
		if max(s.upAt, s.caughtUpAt) <= c.now {
			if sides[s.side] = append(sides[s.side], s); 2*len(sides[s.side]) > len(c.servers) {
				c.working = sides[s.side]
			}
		}
	}
	last := len(c.noMajority) - 1
	if open := last >= 0 && c.noMajority[last].Until == timed.Never; open && c.working != nil {
		c.noMajority[last].Until = c.now
	} else if !open && c.working == nil {
		c.noMajority = append(c.noMajority, judge.Span{From: c.now, Until: timed.Never})
	}
}

// compareClocks has each server trust its wall clock, and follow it, only while a majority agrees with it.
func (c *cluster) compareClocks() {
	for _, s := range c.working {
		agreeing := 0
		for _, peer := range c.working {
			if max(s.stepped-peer.stepped, peer.stepped-s.stepped) <= protocol.ClockTolerance {
				agreeing++
			}
		}
		if s.doubted = 2*agreeing <= len(c.servers); !s.doubted {
			s.skew = s.stepped
		}
	}
}

// eligible returns the servers that may own a group. One that doubts its clock does so only if all do.
func (c *cluster) eligible() []*server {
	if trusted := slices.DeleteFunc(slices.Clone(c.working), func(s *server) bool { return s.doubted }); len(trusted) > 0 {
		return trusted
	}
	return slices.Clone(c.working)
}

// commitDelay returns the time from a proposal until a majority has synced it.
func (c *cluster) commitDelay() protocol.Millis {
	syncs := slices.Repeat([]protocol.Millis{usualSync}, len(c.servers))
	for i, s := range c.working {
		if c.now < s.slowUntil {
			syncs[i] = max(s.fsync, usualSync)
		}
	}
	slices.Sort(syncs[:len(c.working)])
	return max(2*hop, c.roundTrip) + syncs[len(c.servers)/2]
}

func (c *cluster) seatsOf(s *server) (count int) {
	for _, seat := range c.seats {
		if seat.owner == s || seat.heir == s {
			count++
		}
	}
	return count
}

func (c *cluster) bySeats(a, b *server) int { return cmp.Compare(c.seatsOf(a), c.seatsOf(b)) }

// rebalance hands groups to servers that have too few, as the real cluster does when one joins or returns.
func (c *cluster) rebalance() {
	eligible := c.eligible()
	for i := range c.seats {
		if s := &c.seats[i]; s.owner != nil && len(eligible) > 0 {
			if least := slices.MinFunc(eligible, c.bySeats); c.seatsOf(s.owner) > c.seatsOf(least)+1 {
				c.vacate(s, plannedMove, least)
			}
		}
	}
}

// move hands a group to another server, if it has an owner and there is one.
func (c *cluster) move(group int) {
	s := &c.seats[group]
	others := slices.DeleteFunc(c.eligible(), func(other *server) bool { return other == s.owner })
	if s.owner != nil && len(others) > 0 {
		c.vacate(s, plannedMove, others[c.chance.Below(len(others))])
	}
}

// heal gives every group an owner at once, so that the record can be read after the run.
func (c *cluster) heal() {
	for _, s := range c.servers {
		*s = server{site: s.site, stepped: s.stepped, skew: s.skew}
	}
	for i := range c.seats {
		c.seats[i].fillAt = c.now
	}
	c.changes = timed.Queue[func()]{}
	c.advance(c.now)
	c.changes = timed.Queue[func()]{} // time stands still from here, so a rebalancing move would never end
}

// Package placement decides which shards go to which workers.
//
// Each shard's leader asks it about the whole cluster, and acts only on what it says of that shard.
// Leaders have much the same picture, so they need nobody to keep them in step.
//
// Workers take every shard that has devices, once there are as many of them as servers. Until then each takes about what
// a server would have without them. So one small worker, or the last that is left, is never given the whole fleet.
// Among themselves they share devices by their strengths, since a call ends with the slowest.
package placement

import (
	"cmp"
	"slices"
)

// Shard is one shard, and who holds it. Neither is set while it is vacant.
type Shard struct {
	Devices int
	Server  uint64
	Worker  string
	// Starting means that its worker has yet to take it over.
	Starting bool
}

func (s Shard) vacant() bool { return s.Server == 0 && s.Worker == "" }

// Worker is one that may be given shards.
type Worker struct {
	Name string
	// Settled means that it has been sound for long enough to be given a shard that has an owner.
	Settled bool
	// Strength is how fast it plans, in a unit that all share.
	Strength int
	// Cost is what its planning has lately cost for that strength, or zero. It depends on the work too, so it counts only beside the others'.
	Cost int
}

// Cluster is what there is to place. Workers are in order of name, and Servers counts those that are up.
type Cluster struct {
	Shards  []Shard
	Workers []Worker
	Servers int
}

// outlier is the cost, against the median, from which a worker's counts. Less is as likely to be in the work as in the machine.
const outlier = 1.3

// weighed returns the cluster with less strength for the workers that have shown themselves to be slow.
func (c Cluster) weighed() Cluster {
	var costs []int
	for _, w := range c.Workers {
		if w.Cost > 0 {
			costs = append(costs, w.Cost)
		}
	}
	if 2*len(costs) <= len(c.Workers) {
		return c
	}
	slices.Sort(costs)
	usual := costs[(len(costs)-1)/2]
	c.Workers = slices.Clone(c.Workers)
	for i, w := range c.Workers {
		if float64(w.Cost) > outlier*float64(usual) {
			c.Workers[i].Strength = max(w.Strength*usual/w.Cost, w.Strength/3)
		}
	}
	return c
}

// holder is who has a shard.
type holder struct {
	server uint64
	worker string
}

func (s Shard) holder() holder { return holder{s.Server, s.Worker} }

// loads has each holder's devices.
type loads map[holder]int

func (c Cluster) loads() loads {
	l := loads{}
	for _, s := range c.Shards {
		l[s.holder()] += s.Devices
	}
	return l
}

func (w Worker) strength() float64 { return float64(max(w.Strength, 1)) }

// time is how long a worker would take over its devices and so many more, in a unit that all share.
func (l loads) time(w Worker, more float64) float64 {
	return (float64(l[holder{worker: w.Name}]) + more) / w.strength()
}

// quickest returns the worker that a shard would burden least, or false if there is none.
func (l loads) quickest(workers []Worker, s Shard) (best Worker, found bool) {
	for _, w := range workers {
		if half := float64(s.Devices) / 2; !found || l.time(w, half) < l.time(best, half) {
			best, found = w, true
		}
	}
	return best, found
}

// hasRoom reports whether a worker may take a shard that would otherwise be on a server.
func (c Cluster) hasRoom(l loads, w Worker, s Shard) bool {
	all, load := 0, l[holder{worker: w.Name}]
	for _, devices := range l {
		all += devices
	}
	return s.Devices > 0 && (load == 0 || len(c.Workers) >= c.Servers || load+s.Devices/2 <= all/c.Servers)
}

// worker returns the one of a name. One that may be given no shards is taken to be as strong as another.
func (c Cluster) worker(name string, like Worker) Worker {
	if i := slices.IndexFunc(c.Workers, func(w Worker) bool { return w.Name == name }); i >= 0 {
		return c.Workers[i]
	}
	return Worker{Name: name, Strength: like.Strength}
}

// slowestFirst returns the positions of the shards, by the time that their holders would take and then by their own devices.
func (c Cluster) slowestFirst(l loads) []int {
	order, times := make([]int, len(c.Shards)), make([]float64, len(c.Shards))
	for i, s := range c.Shards {
		order[i], times[i] = i, float64(l[s.holder()])/c.worker(s.Worker, Worker{}).strength()
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(times[b], times[a]), c.Shards[b].Devices-c.Shards[a].Devices)
	})
	return order
}

func (c Cluster) settled() []Worker {
	return slices.DeleteFunc(slices.Clone(c.Workers), func(w Worker) bool { return !w.Settled })
}

// A worker takes over at most mostOverShare times its share of the shards that have no owner, or fewTakeovers if that is more.
// One that is empty, as after a restart, would otherwise be given most of a lost site's, and they would wait for it alone.
const mostOverShare, fewTakeovers = 1.25, 2

// takeovers is the shards that have no owner yet.
type takeovers struct {
	// all is their devices, and the rest is by the worker that has been given them.
	all            int
	shards, toRead map[string]int
}

func (c Cluster) takeovers() takeovers {
	t := takeovers{shards: map[string]int{}, toRead: map[string]int{}}
	for _, s := range c.Shards {
		if s.vacant() || s.Starting {
			t.all += s.Devices
			t.give(s.Worker, s)
		}
	}
	return t
}

func (t takeovers) give(worker string, s Shard) {
	t.shards[worker]++
	t.toRead[worker] += s.Devices
}

// unhurried returns the workers that have time for one more. That is all of them if none has.
func (t takeovers) unhurried(workers []Worker, s Shard) []Worker {
	strength := 0.0
	for _, w := range workers {
		strength += w.strength()
	}
	free := slices.DeleteFunc(slices.Clone(workers), func(w Worker) bool {
		return t.shards[w.Name] >= fewTakeovers && float64(t.toRead[w.Name]+s.Devices/2) > mostOverShare*float64(t.all)*w.strength()/strength
	})
	if len(free) == 0 {
		return workers
	}
	return free
}

// Fill returns the worker for each vacant shard, by position. One that has none is left to its leader.
// Workers that have not settled are passed over, unless that is most of them, as when all have restarted.
func (c Cluster) Fill() []string {
	c = c.weighed()
	heirs, l, fit, begun := make([]string, len(c.Shards)), c.loads(), c.settled(), c.takeovers()
	if 2*len(fit) < len(c.Workers) {
		fit = c.Workers
	}
	for _, i := range c.slowestFirst(l) {
		s := c.Shards[i]
		if !s.vacant() {
			continue
		}
		to, found := l.quickest(begun.unhurried(fit, s), s)
		if found && !c.hasRoom(l, to, s) { // a busy worker is still better than a server
			to, _ = l.quickest(fit, s)
		}
		if found && c.hasRoom(l, to, s) {
			heirs[i] = to.Name
			begun.give(to.Name, s)
			l[holder{}] -= s.Devices
			l[holder{worker: to.Name}] += s.Devices
		}
	}
	return heirs
}

// margin keeps near equals from trading places. With any over a half, each move between workers lowers
// the sum of their loads' squares over their strengths, so the moves end.
const margin = 0.625

// Move returns the one shard that should go to a worker next, by position. The worker is empty if no move is worth a takeover.
func (c Cluster) Move() (shard int, worker string) {
	c = c.weighed()
	settled := c.settled()
	if len(settled) == 0 || slices.ContainsFunc(c.Shards, func(s Shard) bool { return s.vacant() && s.Devices > 0 }) {
		return 0, ""
	}
	l := c.loads()
	order := c.slowestFirst(l)
	for _, i := range order {
		s := c.Shards[i]
		if to, _ := l.quickest(settled, s); s.Server != 0 && c.hasRoom(l, to, s) {
			return i, to.Name
		}
	}
	for _, i := range order {
		s := c.Shards[i]
		to, _ := l.quickest(settled, s)
		if part := margin * float64(s.Devices); s.Worker != "" && s.Devices > 0 && l.time(to, part) < l.time(c.worker(s.Worker, to), -part) {
			return i, to.Name
		}
	}
	return 0, ""
}

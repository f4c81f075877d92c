// Package placement decides which shards go to which workers.
//
// Each shard's leader asks it about the whole cluster, and acts only on what it says of that shard.
// Leaders have much the same picture, so they need nobody to keep them in step.
//
// Workers take every shard that has devices, once there are as many of them as servers. Until then each takes about what
// a server would have without them. So one small worker, or the last that is left, is never given the whole fleet.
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
}

func (s Shard) vacant() bool { return s.Server == 0 && s.Worker == "" }

// Worker is one that may be given shards.
type Worker struct {
	Name string
	// Settled means that it has been sound for long enough to be given a shard that has an owner.
	Settled bool
}

// Cluster is what there is to place. Workers are in order of name.
type Cluster struct {
	Shards  []Shard
	Workers []Worker
	Servers int
}

// load returns the devices of the shards that have the same holder as one.
func (c Cluster) load(like Shard) (devices int) {
	for _, s := range c.Shards {
		if s.Server == like.Server && s.Worker == like.Worker {
			devices += s.Devices
		}
	}
	return devices
}

// lightest returns the worker with the fewest devices among some, or false if there are none.
func (c Cluster) lightest(among func(Worker) bool) (best Shard, found bool) {
	for _, w := range c.Workers {
		if load := c.load(Shard{Worker: w.Name}); among(w) && (!found || load < best.Devices) {
			best, found = Shard{Devices: load, Worker: w.Name}, true
		}
	}
	return best, found
}

// hasRoom reports whether a worker with a load may take a shard that would otherwise be on a server.
func (c Cluster) hasRoom(load int, s Shard) bool {
	all := 0
	for _, s := range c.Shards {
		all += s.Devices
	}
	return s.Devices > 0 && (load == 0 || len(c.Workers) >= c.Servers || load+s.Devices/2 <= all/c.Servers)
}

// heaviestFirst returns the positions of the shards, by their holders' loads and then by their own.
func (c Cluster) heaviestFirst() []int {
	order, loads := make([]int, len(c.Shards)), map[Shard]int{}
	holder := func(i int) Shard { return Shard{Server: c.Shards[i].Server, Worker: c.Shards[i].Worker} }
	for i, s := range c.Shards {
		order[i] = i
		loads[holder(i)] += s.Devices
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(loads[holder(b)]-loads[holder(a)], c.Shards[b].Devices-c.Shards[a].Devices)
	})
	return order
}

// Fill returns the worker for each vacant shard, by position. One that has none is left to its leader.
func (c Cluster) Fill() []string {
	c.Shards = slices.Clone(c.Shards)
	heirs := make([]string, len(c.Shards))
	for _, i := range c.heaviestFirst() {
		if !c.Shards[i].vacant() {
			continue
		}
		if to, found := c.lightest(func(Worker) bool { return true }); found && c.hasRoom(to.Devices, c.Shards[i]) {
			heirs[i], c.Shards[i].Worker = to.Worker, to.Worker
		}
	}
	return heirs
}

// Move returns the one shard that should go to a worker next, by position. The worker is empty if no move is worth a takeover.
func (c Cluster) Move() (shard int, worker string) {
	to, found := c.lightest(func(w Worker) bool { return w.Settled })
	if !found || slices.ContainsFunc(c.Shards, func(s Shard) bool { return s.vacant() && s.Devices > 0 }) {
		return 0, ""
	}
	order := c.heaviestFirst()
	for _, i := range order {
		if s := c.Shards[i]; s.Server != 0 && c.hasRoom(to.Devices, s) {
			return i, to.Worker
		}
	}
	for _, i := range order {
		// The margin keeps near equals from trading places.
		if s := c.Shards[i]; s.Worker != "" && s.Devices > 0 && c.load(s)-to.Devices > s.Devices+s.Devices/4 {
			return i, to.Worker
		}
	}
	return 0, ""
}

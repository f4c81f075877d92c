package live

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// servers is a local cluster, and what the timeline has done to it.
type servers struct {
	cluster *local.Cluster

	mu      sync.Mutex
	removed map[*local.Process]bool
	paused  map[*local.Process]int // by how many steps
	splits  []*split
}

// split is a partition in force.
type split struct {
	cutOff []*local.Process
	oneWay bool
	// gateways are the nodes whose gateways are cut off too, as a whole site's are.
	gateways []*local.Process
}

func newServers(cluster *local.Cluster) *servers {
	return &servers{cluster: cluster, removed: map[*local.Process]bool{}, paused: map[*local.Process]int{}}
}

func (s *servers) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *servers) members() []*local.Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(s.cluster.Servers(), func(p *local.Process) bool { return s.removed[p] })
}

func (s *servers) awake(p *local.Process) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return p.Running() && s.paused[p] == 0
}

func (s *servers) isCutOff(p *local.Process) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.splits, func(sp *split) bool { return slices.Contains(sp.cutOff, p) })
}

func (s *servers) urls() (all, cutOff []string) {
	for _, p := range s.members() {
		all = append(all, p.URL())
		if s.isCutOff(p) {
			cutOff = append(cutOff, p.URL())
		}
	}
	return all, cutOff
}

// majorityUp reports whether most members are running and on one side of any partition.
func (s *servers) majorityUp() bool {
	members, sides := s.members(), map[bool]int{}
	for _, p := range members {
		if s.awake(p) {
			sides[s.isCutOff(p)]++
		}
	}
	return 2*max(sides[true], sides[false]) > len(members)
}

// restoreMajority starts the servers that the timeline left down, if the record cannot be read without them.
func (s *servers) restoreMajority() (err error) {
	if !s.majorityUp() {
		for _, p := range s.members() {
			err = errors.Join(err, p.Start())
		}
	}
	return err
}

// pick chooses a step's servers from those that are running.
func (s *servers) pick(d *desk, index int) ([]*local.Process, error) {
	which := d.world.Timeline[index].Which
	candidates := s.members()
	if which.Pick == scenario.PickWorker {
		candidates = s.cluster.Workers()
	}
	candidates = slices.DeleteFunc(candidates, func(p *local.Process) bool { return !p.Running() })
	if which.All {
		return candidates, nil
	}
	random := rand.New(rand.NewPCG(uint64(d.world.Seed), uint64(index)))
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	weight := map[string]int{}
	switch which.Pick {
	case "last_called":
		for _, p := range candidates {
			if p.URL() == d.lastCalledURL() {
				weight[p.Name] = 1
			}
		}
	case "busiest", scenario.PickSite, scenario.PickWorker:
		if err := s.weigh(d, which.Scope, weight); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(candidates, func(a, b *local.Process) int { return cmp.Compare(weight[b.Name], weight[a.Name]) })
	if which.Pick == scenario.PickSite && len(candidates) > 0 {
		site := candidates[0].Site
		return slices.DeleteFunc(candidates, func(p *local.Process) bool { return p.Site != site }), nil
	}
	return candidates[:min(which.Count, len(candidates))], nil
}

// weigh counts the transformers in scope that each server or worker owns.
func (s *servers) weigh(d *desk, scope scenario.Scope, weight map[string]int) error {
	return d.persist(func(ctx context.Context) error {
		cluster, err := d.client(operator.Name, d.urls("majority")).Cluster(ctx)
		shardsOf := map[string][]string{}
		for _, shard := range cluster.Shards {
			for _, feeder := range shard.Feeders {
				shardsOf[feeder] = append(shardsOf[feeder], shard.Owner)
			}
		}
		for _, feeder := range d.world.Feeders {
			for _, owner := range shardsOf[feeder.Name] {
				if feeder.In(scope) {
					weight[owner] += (feeder.End - feeder.First + len(shardsOf[feeder.Name]) - 1) / len(shardsOf[feeder.Name])
				}
			}
		}
		return err
	})
}

func oldDisk(p *local.Process) string { return p.Dir + ".old" }

// keepOldDisks copies each server's disk as it is now, if a step will want to go back to it.
func (s *servers) keepOldDisks(timeline []scenario.Step) (err error) {
	if !slices.ContainsFunc(timeline, func(step scenario.Step) bool { return step.Disks == "old" }) {
		return nil
	}
	for _, p := range s.members() {
		p.Stop()
		err = errors.Join(err, os.CopyFS(oldDisk(p), os.DirFS(p.StoreDir())), p.Start(), p.WaitReady(context.Background()))
	}
	return err
}

// swapDisk gives a stopped server an empty disk or its old one. One that joined during the run has no old one.
func swapDisk(p *local.Process, disks string) error {
	if disks == "kept" {
		return nil
	}
	if err := os.RemoveAll(p.StoreDir()); err != nil {
		return err
	}
	if _, err := os.Stat(oldDisk(p)); disks == "old" && err == nil {
		return os.CopyFS(p.StoreDir(), os.DirFS(oldDisk(p)))
	}
	return nil
}

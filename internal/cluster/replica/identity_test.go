package replica_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/verify/short"
)

// The fork is shorter or longer than what was lost, or so long that only a snapshot is left of it.
func TestADiskFromAnotherHistoryIsNeverBelieved(t *testing.T) {
	short.Skip(t)
	for name, since := range map[string]int{"shorter": 0, "longer": 5, "compacted": 60} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 1)
			c.write(1)
			c.verify()
			holder, forgetful, behind := c.servers[0], c.servers[1], c.servers[2]
			old, kept := forgetful.copyDisk(), slices.Clone(c.acknowledged[0])
			c.stop(behind)
			c.write(4)
			c.stop(holder, forgetful)
			forgetful.fs, c.acknowledged[0] = old, kept
			c.start(forgetful, behind)
			c.await("the gate to be forced", func() bool {
				_, _ = behind.ForceGate(c.ctx) // it fails until the two have spoken
				return behind.Status().Ready && forgetful.Status().Ready
			})
			c.write(since + 1)
			c.start(holder)
			c.await("a verdict", func() bool { return holder.Err() != nil || holder.Status().Ready })
			if err := holder.Err(); err != nil || since == 0 {
				if !errors.Is(err, replica.ErrOtherHistory) || !strings.Contains(err.Error(), "aside") {
					t.Fatalf("the server that holds the lost changes said %v", err)
				}
				c.stop(holder)
				holder.fs = vfs.NewCrashableMem()
				c.start(holder)
			}
			c.verify()
			got, _ := holder.lists[0].read()
			if want, _ := behind.lists[0].read(); !slices.Equal(got, want) {
				t.Errorf("it holds %q, and the cluster %q", got, want)
			}
		})
	}
}

func TestADiskOfAnotherClusterIsRefused(t *testing.T) {
	c := startCluster(t, 1, 1)
	s := c.servers[0]
	own := s.Status().Cluster
	c.stop(s)
	for name, adjust := range map[string]func(*replica.Config){
		"another cluster":    func(config *replica.Config) { config.MemberOf = own + 2 },
		"before the restore": func(config *replica.Config) { config.RestoreFrom, config.Origin = "backup", []byte("new") },
	} {
		c.adjust = adjust
		if err := c.open(s); !errors.Is(err, replica.ErrOtherHistory) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALoneFounderNeverFoundsAgain(t *testing.T) {
	short.Skip(t)
	c := startCluster(t, 1, 1)
	founder := c.servers[0]
	c.start(c.add(), c.add())
	c.awaitVoters(3)
	c.write(1)
	own := founder.Status().Cluster
	c.adjust = func(config *replica.Config) { config.MemberOf = own }
	c.stop(c.servers...)
	founder.fs = vfs.NewCrashableMem()
	c.start(founder)
	if time.Sleep(time.Second); founder.ID() != 0 {
		t.Fatal("it founded a cluster")
	}
	c.start(c.servers[1:]...)
	c.verify()
}

func TestServersMoveToAddressesThatOthersUsed(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.write(1)
	c.stop(c.servers...)
	a, b, moved := c.servers[0], c.servers[1], c.servers[2]
	vacated := a.address
	a.address, b.address, moved.address = b.address, moved.address, "elsewhere:1"
	c.start(c.servers...)
	c.verify()
	newcomer := c.add()
	newcomer.address, c.founders = vacated, []replica.Founder{{Name: a.name, Address: a.address}}
	c.start(newcomer)
	c.awaitVoters(4)
	c.stop(c.servers...)
	c.start(c.servers...)
	c.verify()
}

func TestACutShortTableIsDamage(t *testing.T) {
	c := startCluster(t, 1, 1)
	s := c.servers[0]
	c.stop(s)
	c.start(s)
	c.stop(s)
	files, err := s.fs.List("data")
	check(t, err)
	table, err := s.fs.Create("data/"+files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".sst") })], vfs.WriteCategoryUnspecified)
	check(t, err)
	check(t, table.Close())
	if err := c.open(s); !errors.Is(err, replica.ErrDamaged) || !strings.Contains(err.Error(), "aside") {
		t.Errorf("it said %v", err)
	}
}

func TestAnEmptyDiskJoinsNoOtherCluster(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.write(1)
	c.adjust = func(config *replica.Config) { config.MemberOf = c.servers[0].Status().Cluster + 2 }
	stranger := c.add()
	c.start(stranger)
	c.await("a verdict", func() bool { return stranger.Err() != nil || stranger.ID() != 0 })
	if err := stranger.Err(); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("it said %v", err)
	}
}

package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica"
)

func TestWholeClusterPowerLoss(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.write(20)
	c.stop(c.servers...)
	c.start(c.servers...)
	c.verify()
}

func TestAnOldDiskCatchesUpUnderTheSameLeader(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.write(2)
	s := c.servers[2]
	old := s.copyDisk()
	c.write(3)
	c.verify()
	c.stop(s)
	s.fs = old
	c.start(s)
	c.verify()
}

// Without the gate, the old disk and the server that was behind would elect a leader that lacks the writes.
func TestAnOldDiskCannotHelpToLoseAWrite(t *testing.T) {
	c := startCluster(t, 3, 1)
	c.write(1)
	holder, forgetful, behind := c.servers[0], c.servers[1], c.servers[2]
	old := forgetful.copyDisk()
	c.stop(behind)
	c.write(3)
	c.stop(holder, forgetful)
	forgetful.fs = old
	c.start(forgetful, behind)
	for _, s := range c.running() {
		c.await("the gate to name the missing server", func() bool { return slices.Equal(s.Status().Waiting, []string{holder.name}) })
		if s.Status().Ready {
			t.Fatalf("%s opened its gate", s.name)
		}
	}
	c.start(holder)
	c.verify()
}

func TestForceGoesOnWithoutAMissingServer(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.write(5)
	c.stop(c.servers...)
	first := c.servers[0]
	c.start(first)
	c.await("the roster", func() bool { return len(first.Status().Members) == 3 })
	if _, err := first.ForceGate(c.ctx); err == nil || !strings.Contains(err.Error(), "majority") {
		t.Fatalf("forcing one server of three gave %v", err)
	}
	c.start(c.servers[1])
	for _, s := range c.running() {
		c.await("word between the two", func() bool { return slices.Equal(s.Status().Waiting, []string{"s3"}) })
	}
	missing, err := first.ForceGate(c.ctx)
	if err != nil || !slices.Equal(missing, []string{"s3"}) {
		t.Fatalf("went without %v, %v", missing, err)
	}
	c.write(1)
	c.start(c.servers[2])
	c.verify()
}

func TestAnEmptyDiskJoinsUnderANewIdentity(t *testing.T) {
	for _, everyoneLostPower := range []bool{false, true} {
		t.Run(fmt.Sprint("power loss ", everyoneLostPower), func(t *testing.T) {
			c := startCluster(t, 3, 3)
			c.write(20)
			wiped := c.servers[0]
			oldID, stopped := wiped.ID(), c.servers[:1]
			if everyoneLostPower {
				stopped = c.servers
			}
			c.stop(stopped...)
			wiped.fs = vfs.NewCrashableMem()
			c.start(stopped...)
			c.await("an identity", func() bool { return wiped.ID() != 0 })
			if wiped.ID() == oldID {
				t.Fatal("it kept its identity")
			}
			c.awaitReady()
			c.awaitVoters(3)
			c.stop(c.servers[1]) // so that the new one is needed
			c.write(1)
			c.verify()
		})
	}
}

func TestGrowAndShrink(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.write(20)
	c.start(c.add(), c.add())
	c.awaitVoters(3)
	c.write(1)
	founder := c.servers[0]
	check(t, c.servers[1].Remove(c.ctx, founder.name))
	c.await("the removed server to stop", func() bool { return errors.Is(founder.Err(), replica.ErrRemoved) })
	c.stop(founder)
	c.write(1)
	c.verify()
	if err := c.servers[1].Remove(c.ctx, founder.name); !errors.Is(err, replica.ErrNoSuchServer) {
		t.Errorf("removing it again gave %v", err)
	}
}

func TestAWipedServerFindsTheClusterThatIsCallingIt(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.start(c.add(), c.add())
	c.awaitVoters(3)
	c.write(3)
	founder := c.servers[0]
	c.stop(founder)
	founder.fs = vfs.NewCrashableMem()
	c.founders = append(c.founders, replica.Founder{Name: "gone", Address: "gone:1"})
	c.start(founder)
	c.verify()
}

func TestAFullDiskStopsOnlyItsServer(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.write(2)
	s := c.leader(0)
	s.disk.SetFull(true)
	c.await("the server to stop", func() bool { return errors.Is(s.Err(), replica.ErrDiskFull) })
	c.stop(s)
	c.write(2)
	c.start(s)
	c.verify()
}

// Whichever file is hit, the server either says that it is damaged or makes up the loss from its peers.
func TestADamagedDiskIsNeverBelieved(t *testing.T) {
	c := startCluster(t, 3, 2)
	s := c.servers[0]
	c.write(10)
	c.stop(s)
	c.start(s) // which moves the first writes from the write-ahead log to a table
	c.write(10)
	c.verify()
	c.stop(s)
	sound := s.fs
	files, err := sound.List("data")
	check(t, err)
	refusals := 0
	for _, name := range files {
		if s.fs = sound.CrashClone(vfs.CrashCloneCfg{}); !flipMiddleByte(t, s.fs, "data/"+name) {
			continue
		}
		err := c.open(s)
		if err == nil {
			c.await("a verdict", func() bool { return s.Err() != nil || s.Status().Ready })
			if err = s.Err(); err == nil {
				c.verify()
			}
			c.stop(s)
		}
		if t.Log(name, err); err != nil {
			if refusals++; !errors.Is(err, replica.ErrDamaged) || !strings.Contains(err.Error(), "move this directory aside") {
				t.Errorf("damage to %s gave %v", name, err)
			}
		}
	}
	if refusals == 0 {
		t.Error("no damage was noticed")
	}
}

func flipMiddleByte(t *testing.T, fs vfs.FS, path string) bool {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	check(t, err)
	if len(contents) == 0 {
		return false
	}
	_, err = file.WriteAt([]byte{^contents[len(contents)/2]}, int64(len(contents)/2))
	check(t, err)
	return true
}

func TestADiskMustMatchItsServer(t *testing.T) {
	c := startCluster(t, 1, 2)
	s := c.servers[0]
	c.stop(s)
	for want, adjust := range map[string]func(*replica.Config){
		"belongs to server s1":  func(config *replica.Config) { config.Name = "other" },
		"founded with 2 groups": func(config *replica.Config) { config.Machines = config.Machines[:1] },
	} {
		c.adjust = adjust
		if err := c.open(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

// Each item goes to group 0, then 1, then 2, so in any true moment their lengths fall by at most one in all.
func TestABackupIsOneMomentAndFoundsANewCluster(t *testing.T) {
	c := startCluster(t, 3, 3)
	c.write(10)
	before := slices.Clone(c.acknowledged[0])
	var backup bytes.Buffer
	var backupErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		backupErr = c.servers[1].Backup(c.ctx, &backup)
	}()
	for busy := true; busy; {
		select {
		case <-done:
			busy = false
		default:
			c.write(1)
		}
	}
	check(t, backupErr)

	restored := restoreFrom(t, backup.Bytes())
	restored.acknowledged[0] = before
	restored.awaitReady()
	restored.verify()
	var lengths []int
	for group, l := range restored.servers[0].lists {
		items, _ := l.read()
		acknowledged := slices.DeleteFunc(items, func(item string) bool { return !slices.Contains(c.acknowledged[replica.GroupID(group)], item) })
		lengths = append(lengths, len(acknowledged))
	}
	if lengths[0] < lengths[1] || lengths[1] < lengths[2] || lengths[0] > lengths[2]+1 {
		t.Errorf("the groups never had lengths %v together", lengths)
	}
	restored.write(1)
	restored.verify()

	for name, damaged := range map[string][]byte{
		"cut short": backup.Bytes()[:backup.Len()-3],
		"altered":   bytes.Replace(backup.Bytes(), []byte("item 3"), []byte("item 4"), 1),
	} {
		s := restoreFrom(t, damaged).servers[0]
		<-s.Done()
		if !strings.Contains(s.Err().Error(), "damaged or incomplete") {
			t.Errorf("a backup that was %s gave %v", name, s.Err())
		}
	}
}

func restoreFrom(t *testing.T, backup []byte) *cluster {
	path := filepath.Join(t.TempDir(), "backup")
	check(t, os.WriteFile(path, backup, 0o600))
	c := newCluster(t, 3, 3)
	c.adjust = func(config *replica.Config) { config.RestoreFrom = path }
	c.start(c.servers...)
	return c
}

func TestABrokenLinkHoldsUpNoDrainOrSnapshot(t *testing.T) {
	c := startCluster(t, 3, 1)
	leader, far := c.servers[0], c.servers[1]
	for _, s := range c.servers[1:] {
		check(t, leader.Drain(c.ctx, s.name, true))
	}
	c.stop(far)
	c.write(200) // far more than the leader keeps
	leader.network.Block(far.address)
	far.network.Block(leader.address)
	c.start(far)
	c.verify()
	for _, s := range c.servers {
		check(t, s.Drain(c.ctx, far.name, false))
	}
}

package server_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/schema"
)

const stopAllAdvice = "stop every server and gateway and then start all on this version"

func TestAServerThatIsStartedInAClusterOfAnOldLevelHarmsNothing(t *testing.T) {
	eachOf(t, []string{format4Release, format5Release, format6Release, lastRelease}, func(t *testing.T, released string) {
		this, founder := must(os.Executable())(t), released
		if filepath.Base(released) == lastRelease {
			founder = releasedProgram(t, format6Release) // and that upgrade is never finished
		}
		u := beginUpgrade(t, local.Options{Servers: 3, Binary: founder})
		u.extendPatience()
		for _, server := range u.Servers() {
			u.restartOn(server, released)
		}
		before, first, second, last := u.kept(), u.Servers()[0], u.Servers()[1], u.Servers()[2]

		// The second makes a majority, and still they must leave the level alone.
		for i, early := range []*local.Process{first, second} {
			early.Stop()
			early.Binary = this
			u.check(early.Start())
			u.awaitLogged(early, stopAllAdvice)
			u.eventually("it says why it is not ready", func() bool {
				_, err := u.once(early, u.Profile.Token).Health(u.ctx)
				return strings.Contains(fmt.Sprint(err), stopAllAdvice)
			})
			u.admin = u.viaEarlier(last)
			call := smallCall(fmt.Sprint("beside-", i), "f2")
			call.Start = u.now().Truncate(time.Minute).Add(time.Hour)
			must(u.admin.Change(u.ctx, u.call(u.admin, call).ID, schema.ChangeRequest{Cancel: true}))(t)
		}
		u.restartOn(first, released)
		u.expectPaid(before)

		for _, server := range u.Servers() {
			server.Kill()
		}
		u.run(this)
		u.admin = u.via(u.Servers()...)
		u.expectRaisedOnce()
		u.expectSettledAsBefore(before)
	})
}

func TestAnOldLevelIsRaisedWhateverCrashes(t *testing.T) {
	eachOf(t, []string{format4Release, format5Release, format6Release}, func(t *testing.T, released string) {
		u := beginUpgrade(t, local.Options{Servers: 3, Binary: released})
		before, random := u.kept(), rand.New(rand.NewPCG(1, 2))
		for _, server := range u.Servers() {
			server.Kill()
			server.Binary = must(os.Executable())(t)
		}
		// Each life is a little longer than the last, so that the kills pass through every step of the start.
		for life := 20 * time.Millisecond; u.shardsTakenOver() < 3; life += life / 8 {
			u.check(u.ctx.Err())
			for _, server := range u.Servers() {
				u.check(server.Start())
			}
			time.Sleep(life)
			for _, i := range random.Perm(3) {
				u.Servers()[i].Kill()
				time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
			}
		}
		u.run(must(os.Executable())(t))
		u.admin = u.via(u.Servers()...)
		u.expectRaisedOnce()
		u.expectSettledAsBefore(before)
		u.expectOneRecord()
	})
}

// takeover matches what is logged for a new owner.
var takeover = regexp.MustCompile(`"took over a shard".* shard=(\d+) .*format=(\d+)`)

// loggedByThisRelease leaves out what a server logged while it ran an earlier one.
func (u *utility) loggedByThisRelease(server *local.Process) (log string) {
	for life := range strings.SplitSeq(string(must(os.ReadFile(server.LogPath()))(u)), " msg=starting ") {
		if first, _, _ := strings.Cut(life, "\n"); strings.Contains(first, fmt.Sprint(" format=", wire.CurrentFormat)) {
			log += life
		}
	}
	return log
}

// shardsTakenOver counts those that have had an owner of this release, and fails if any had one below the oldest running level.
func (u *utility) shardsTakenOver() int {
	owned := map[string]bool{}
	for _, server := range u.Servers() {
		for _, match := range takeover.FindAllStringSubmatch(u.loggedByThisRelease(server), -1) {
			owned[match[1]] = true
			if must(strconv.Atoi(match[2]))(u) < int(wire.OldestRunning) {
				u.Fatalf("%s logged %s", server.Name, match[0])
			}
		}
	}
	return len(owned)
}

// expectRaisedOnce is for a cluster that has come up on data of an old level.
func (u *utility) expectRaisedOnce() {
	u.Helper()
	u.eventually("every shard has an owner", func() bool { return u.shardsTakenOver() == 3 })
	raises := slices.DeleteFunc(u.record(schema.RecordQuery{})[schema.EntryAction], func(e schema.Entry) bool {
		return !strings.Contains(e.Action.Detail, "raised the format level")
	})
	if level := must(u.admin.Cluster(u.ctx))(u).Upgrade.Level; level != int(wire.OldestRunning) || len(raises) != 1 {
		u.Errorf("the level is %d, and the record has %d raisings", level, len(raises))
	}
}

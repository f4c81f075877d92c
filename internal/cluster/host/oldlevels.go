package host

import (
	"context"
	"fmt"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
)

// Entries below wire.OldestRunning are still applied, but no coordinator or owner runs there. So the first entry that
// a leader makes in such a group raises its level, and no server is ready until the control group's has been applied.
// Each is one entry, so a crash leaves the group at either level, and the next leader does the same.
//
// An earlier release stops at such an entry. While a server of one is running, nothing is raised, and it keeps the lead.

// rollCallEvery is how often a server that waits for the level asks which release the others run.
const rollCallEvery = 200 * time.Millisecond

// needsRaising reports whether the control group's level must rise before anything else is done.
func (h *Host) needsRaising() (old bool) {
	h.PeekControl(func(s *control.State) { old = s.Founded() && !s.Level.Has(wire.OldestRunning) })
	return old
}

func raiseCommand(at protocol.Instant) *control.Command {
	return &control.Command{Level: wire.OldestRunning, At: at, By: "rebound", Change: new(control.RaiseLevel)}
}

// raiseOldLevel makes one attempt for the control group's leader.
func (g *controlGroup) raiseOldLevel(ctx context.Context, term uint64) {
	h := g.host
	if earlier, majority := h.askReleases(ctx); len(earlier) > 0 || !majority {
		return
	}
	done := make(chan struct{})
	h.submit(ControlGroup, term, raiseCommand(h.commandTime()), func(any, error) { close(done) })
	_ = h.await(ctx, done) // its caller looks at the level again
}

// askReleases names the servers that run an earlier release. It also reports whether a majority has answered, since silence shows no release.
func (h *Host) askReleases(ctx context.Context) (earlier []string, majority bool) {
	status, said := h.rollCall(ctx)
	for i, m := range status.Members {
		if m.Ready && said[i].Format < wire.CurrentFormat {
			earlier = append(earlier, m.Name)
		}
	}
	voters, ready := CountVoters(status, "")
	return earlier, ready >= replica.Majority(voters)
}

// awaitRunningLevel waits until the cluster is at a level that this release runs at, and reports whether ctx is still live.
func (h *Host) awaitRunningLevel(ctx context.Context) bool {
	for h.needsRaising() {
		earlier, _ := h.askReleases(ctx)
		h.standAsideFor(earlier)
		if !h.pause(ctx, rollCallEvery, nil) {
			return false
		}
	}
	h.standAsideFor(nil)
	return true
}

// standAsideFor leaves the lead to servers of an earlier release, while there are any.
func (h *Host) standAsideFor(earlier []string) {
	why := ""
	if len(earlier) > 0 {
		why = fmt.Sprintf("the cluster is at format %d, which this version cannot run at, and an earlier version still runs on %s; "+
			"stop every server and gateway and then start all on this version, or start this server on its old version again", h.Level(), strings.Join(earlier, ", "))
	}
	if why == h.WhyAside() {
		return
	}
	h.whyAside.Store(why)
	h.with.SetWilling(why == "")
	if why != "" {
		h.log.Error("this server serves nothing", "reason", why)
	}
}

// WhyAside is empty unless this server serves nothing because of servers of an earlier release. Then it says what to do.
func (h *Host) WhyAside() string {
	why, _ := h.whyAside.Load().(string)
	return why
}

// needsRaising reports whether the shard's level must rise before it has an owner. One that has never had a home has nothing for an owner to do. The caller holds mu.
func (g *Shard) needsRaising() bool {
	return !g.state.Level.Has(wire.OldestRunning) && len(g.state.Transformers) > 0
}

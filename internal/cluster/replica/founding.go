package replica

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

const (
	listenFirst     = 400 * time.Millisecond
	foundingRetry   = 100 * time.Millisecond
	foundingTimeout = 10 * time.Second
	// foundingPatience is how long a server waits for the others before it says so in its log.
	foundingPatience = 5 * time.Second
)

// introduction is what a server tells one that has an empty disk.
type introduction struct {
	// Established means that there is a cluster to join, and too late to found one.
	Established bool `wire:"1"`
	// Cluster is the one that it belongs to or would found. It is zero while that is unknown.
	Cluster uint64 `wire:"2"`
	Groups  int    `wire:"3"`
}

// serveIntroduce also takes note that the caller's disk is empty.
func (n *Node) serveIntroduce(_ context.Context, caller *core.Member) (wire.Message, error) {
	established := n.picture.Load().Established
	if established {
		if err := n.post(func(c *core.Core) { c.Emptied(*caller) }); err != nil {
			return nil, err
		}
	}
	return &introduction{Established: established, Cluster: n.cluster.Load(), Groups: len(n.config.Machines)}, nil
}

func (n *Node) serveJoin(ctx context.Context, joiner *core.Member) (wire.Message, error) {
	member, err := n.amend(ctx, core.Amendment{Action: core.Join, Member: *joiner})
	if err != nil {
		return nil, err
	}
	return request(ctx, n, func(c *core.Core, reply func(wire.Message, error)) { reply(new(c.IdentityFor(member)), nil) })
}

// obtainIdentity makes an empty disk part of a cluster. It founds one only
// when every other founder has said that there is none, so a wiped founder
// never starts a second cluster, and never returns under its old identity.
func (n *Node) obtainIdentity() (store.Identity, error) {
	founding, err := n.prepareFounding()
	if err != nil {
		return store.Identity{}, err
	}
	self := core.Member{Name: n.config.Name, Address: n.config.Address, Token: rand.Uint64() | 1}
	// A cluster that has grown since its founding may still be calling this address.
	if founding != nil && !n.pause(listenFirst) {
		return store.Identity{}, n.Err()
	}
	for warned := time.Now(); ; {
		identity, changes, err := n.foundOrJoin(founding, &self)
		if err == nil {
			identity.Origin = n.config.Origin
			return identity, n.disk.Create(identity, changes)
		}
		if errors.As(err, new(mismatchError)) {
			return store.Identity{}, err
		}
		if time.Since(warned) > foundingPatience {
			n.config.Log.Warn("waiting to found or join a cluster", "server", n.config.Name, "reason", err)
			warned = time.Now()
		}
		if !n.pause(foundingRetry) {
			return store.Identity{}, n.Err()
		}
	}
}

var errLostStore = errors.New("this server has lost its data, and no other of its cluster has answered; start them, or if their data is lost too, restore a backup")

// mismatchError is a disagreement in configuration, which waiting will not mend.
type mismatchError struct{ error }

// founding is what this server's disk will hold if it turns out to be a founder.
type founding struct {
	identity store.Identity
	changes  []store.Change
}

// prepareFounding returns nil if this server is not among the founders, or has been a member before.
func (n *Node) prepareFounding() (*founding, error) {
	var members []core.Member
	for _, f := range n.config.Founders {
		members = append(members, core.Member{Name: f.Name, Address: f.Address})
	}
	slices.SortFunc(members, func(a, b core.Member) int { return strings.Compare(a.Name, b.Name) })
	at := slices.IndexFunc(members, func(m core.Member) bool { return m.Name == n.config.Name })
	if at < 0 || n.config.MemberOf != 0 {
		return nil, nil
	}
	// The cluster is named by all that founders must agree on.
	digest := sha256.New()
	digest.Write(wire.Append(nil, &core.Roster{Members: members}))
	digest.Write(n.config.Origin)
	checkpoints, err := n.firstCheckpoints(digest)
	if err != nil {
		return nil, err
	}
	changes := core.Found(members, checkpoints)
	identity := store.Identity{
		FoundingTerms: core.FoundingTerms(changes),
		Cluster:       binary.BigEndian.Uint64(digest.Sum(nil)) | 1,
		Server:        ServerID(at + 1), Name: n.config.Name, Groups: len(checkpoints),
	}
	n.cluster.Store(identity.Cluster)
	return &founding{identity: identity, changes: changes}, nil
}

func (n *Node) firstCheckpoints(digest hash.Hash) ([]*store.Checkpoint, error) {
	if n.config.RestoreFrom != "" {
		checkpoints, err := n.stageBackup(digest)
		if err != nil {
			return nil, fmt.Errorf("restoring %s: %w", n.config.RestoreFrom, err)
		}
		return checkpoints, nil
	}
	checkpoints := make([]*store.Checkpoint, len(n.config.Machines))
	for i := range checkpoints {
		checkpoints[i] = new(store.Checkpoint)
	}
	return checkpoints, nil
}

// foundOrJoin makes one attempt.
func (n *Node) foundOrJoin(founding *founding, self *core.Member) (store.Identity, []store.Change, error) {
	ctx, cancel := context.WithTimeout(n.ctx, foundingTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(n.config.Founders), func(f Founder) bool { return f.Name == self.Name })
	founders := len(others)
	if caller := n.caller.Load(); caller != nil {
		others = append(others, Founder{Name: *caller, Address: *caller})
	}
	answers, errs := make([]introduction, len(others)), make([]error, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { errs[i] = n.call(ctx, other.Address, callIntroduce, self, &answers[i]) })
	}
	asking.Wait()

	if slices.ContainsFunc(answers, func(a introduction) bool { return a.Established }) {
		identity, err := n.join(ctx, self, others, answers)
		return identity, nil, err
	}
	if n.config.MemberOf != 0 {
		return store.Identity{}, nil, errors.Join(append(errs, errLostStore)...)
	}
	if founding == nil {
		return store.Identity{}, nil, errors.Join(append(errs, errors.New("the founders have not formed a cluster yet"))...)
	}
	for i, answer := range answers[:founders] {
		if errs[i] == nil && (answer.Cluster != founding.identity.Cluster || answer.Groups != founding.identity.Groups) {
			errs[i] = fmt.Errorf("%s is still reading its backup, or has other founders, groups or backup than this server", others[i].Name)
		}
	}
	return founding.identity, founding.changes, errors.Join(errs[:founders]...)
}

// join asks the first willing member for a new identity.
func (n *Node) join(ctx context.Context, self *core.Member, others []Founder, answers []introduction) (_ store.Identity, err error) {
	for i, answer := range answers {
		if !answer.Established {
			continue
		}
		if err := n.checkGroups(answer.Groups); err != nil {
			return store.Identity{}, mismatchError{err}
		}
		if n.config.RestoreFrom != "" && answer.Cluster != n.cluster.Load() {
			return store.Identity{}, mismatchError{fmt.Errorf("%s already belongs to a cluster; a backup can be restored only when every founder's directory is empty", others[i].Name)}
		}
		if n.config.MemberOf != 0 && answer.Cluster != n.config.MemberOf {
			return store.Identity{}, mismatchError{fmt.Errorf("%s belongs to another cluster than this server did, such as one restored since; to add this host to it, invite it with 'rebound cluster add' and join into a new directory", others[i].Name)}
		}
		var identity store.Identity
		if err = n.call(ctx, others[i].Address, callJoin, self, &identity); err == nil {
			return identity, nil
		}
	}
	return store.Identity{}, err
}

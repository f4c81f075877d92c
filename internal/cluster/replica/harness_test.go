package replica_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/fault"
)

// patience bounds every wait. It is a guard against hanging, not a measure of speed.
const patience = time.Minute

// list is a state machine that keeps the first line of each proposal, in memory and as a row.
type list struct {
	mu      sync.Mutex
	items   []string
	leading uint64
	// restored is how many items the latest Restore brought.
	restored int
	// onApply, if set, runs before each entry is applied.
	onApply func()
}

func (l *list) Apply(e replica.Entry, rows replica.Rows) any {
	l.mu.Lock()
	hook := l.onApply
	l.mu.Unlock()
	if hook != nil {
		hook()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	item, _, _ := strings.Cut(string(e.Data[:min(len(e.Data), 64)]), "\n")
	rows.Put(fmt.Appendf(nil, "%08d", len(l.items)), []byte(item))
	l.items = append(l.items, item)
	return len(l.items)
}

func (l *list) Snapshot(put func([]byte) error) error {
	for _, item := range l.items {
		if err := put([]byte(item)); err != nil {
			return err
		}
	}
	return nil
}

func (l *list) Restore(pieces replica.Pieces) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = nil
	err := pieces(func(item []byte) error {
		l.items = append(l.items, string(item))
		return nil
	})
	l.restored = len(l.items)
	return err
}

func (l *list) Lead(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leading = term
}

func (l *list) Follow() { l.Lead(0) }

func (*list) Weight() int { return 0 }

func (l *list) read() (items []string, leading uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items), l.leading
}

// roomyFS is a file system in memory that can report its free space.
type roomyFS struct{ *vfs.MemFS }

func (roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

type server struct {
	*replica.Node // nil while stopped
	name, address string
	fs            *vfs.MemFS
	disk          *fault.Disk
	network       *fault.Network
	lists         []*list
}

// cluster is real nodes with real TLS and Pebble, on file systems in memory.
type cluster struct {
	t           testing.TB
	ctx         context.Context
	groups      int
	credentials *identity.Credentials
	founders    []replica.Founder
	servers     []*server
	adjust      func(*replica.Config)
	// addresses maps each server's fixed name on the network to its present listener.
	addresses sync.Map
	// acknowledged is every write that succeeded, by group.
	acknowledged map[replica.GroupID][]string
	writes       int
}

func newCluster(t testing.TB, founders, groups int) *cluster {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	if _, isTest := t.(*testing.T); isTest {
		time.AfterFunc(patience, cancel)
	}
	c := &cluster{t: t, ctx: ctx, groups: groups, credentials: issue(t), acknowledged: map[replica.GroupID][]string{}}
	for range founders {
		s := c.add()
		c.founders = append(c.founders, replica.Founder{Name: s.name, Address: s.address})
	}
	t.Cleanup(func() {
		cancel()
		c.stop(c.running()...)
	})
	return c
}

func startCluster(t *testing.T, founders, groups int) *cluster {
	t.Helper()
	t.Parallel()
	c := newCluster(t, founders, groups)
	c.start(c.servers...)
	c.awaitReady()
	return c
}

func issue(t testing.TB) *identity.Credentials {
	t.Helper()
	authority, err := identity.NewAuthority("test")
	check(t, err)
	bundle, err := authority.Issue(identity.Node{Name: "server", Role: identity.Server})
	check(t, err)
	dir := t.TempDir()
	check(t, bundle.Save(dir))
	credentials, err := identity.Load(dir)
	check(t, err)
	return credentials
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// add makes a stopped server with an empty disk.
func (c *cluster) add() *server {
	name := fmt.Sprint("s", len(c.servers)+1)
	s := &server{name: name, address: name + ":1", fs: vfs.NewCrashableMem()}
	s.network = fault.NewNetwork()
	s.network.Underlying = func(ctx context.Context, network, address string) (net.Conn, error) {
		listening, ok := c.addresses.Load(address)
		if !ok {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, network, listening.(string))
	}
	c.servers = append(c.servers, s)
	return s
}

func (c *cluster) open(s *server) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(c.t, err)
	s.disk, s.lists = fault.NewDisk(roomyFS{s.fs}), nil
	config := replica.Config{
		Dir: "data", Name: s.name, Address: s.address, Listener: listener, Founders: c.founders,
		ServerTLS: c.credentials.ListenTLS(identity.Server), ClientTLS: c.credentials.DialTLS(),
		FS: s.disk, Dial: s.network.Dial, CheckpointBytes: 2 << 10, Log: slog.New(slog.DiscardHandler),
		Handle: func(_ context.Context, request []byte) ([]byte, error) {
			if len(request) == 0 {
				return nil, errors.New("say something")
			}
			return fmt.Appendf(nil, "%s heard %s", s.name, request), nil
		},
	}
	for range c.groups {
		s.lists = append(s.lists, new(list))
		config.Machines = append(config.Machines, s.lists[len(s.lists)-1])
	}
	if c.adjust != nil {
		c.adjust(&config)
	}
	if s.Node, err = replica.Open(config); err == nil {
		c.addresses.Store(s.address, listener.Addr().String())
	}
	return err
}

func (c *cluster) start(servers ...*server) {
	c.t.Helper()
	for _, s := range servers {
		check(c.t, c.open(s))
	}
}

// stop cuts the servers' power, all at one moment as far as their disks can tell.
func (c *cluster) stop(servers ...*server) {
	for _, s := range servers {
		c.isolate(s)
	}
	for _, s := range servers {
		s.fs = s.copyDisk()
	}
	for _, s := range servers {
		c.addresses.Delete(s.address)
		s.network.Block()
		check(c.t, s.Close())
		s.Node = nil
	}
}

// isolate drops everything that a server sends.
func (c *cluster) isolate(s *server) {
	var all []string
	for _, other := range c.servers {
		all = append(all, other.address)
	}
	s.network.Block(all...)
}

func (s *server) copyDisk() *vfs.MemFS { return s.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (c *cluster) running() []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.Node == nil })
}

func (c *cluster) await(what string, condition func() bool) {
	c.t.Helper()
	for !condition() {
		if c.ctx.Err() != nil {
			for _, s := range c.running() {
				c.t.Logf("%s: %v %+v", s.name, s.Err(), s.Status())
			}
			c.t.Fatal("gave up waiting for " + what)
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (c *cluster) awaitReady() {
	c.t.Helper()
	c.await("every gate to open", func() bool {
		return !slices.ContainsFunc(c.running(), func(s *server) bool { return !s.Status().Ready })
	})
}

// awaitVoters waits until every running server sees exactly n members, all of them voting.
func (c *cluster) awaitVoters(n int) {
	c.t.Helper()
	c.await(fmt.Sprint(n, " voting members"), func() bool {
		return !slices.ContainsFunc(c.running(), func(s *server) bool {
			members := s.Status().Members
			return len(members) != n || slices.ContainsFunc(members, func(m replica.MemberStatus) bool { return m.Stage != replica.Voting })
		})
	})
}

func (c *cluster) leader(group replica.GroupID) (leader *server) {
	c.t.Helper()
	c.await("a leader", func() bool {
		var highest uint64
		for _, s := range c.running() {
			if _, term := s.lists[group].read(); term > highest {
				leader, highest = s, term
			}
		}
		return leader != nil
	})
	return leader
}

// write commits n new items to every group.
func (c *cluster) write(n int) {
	c.t.Helper()
	for group := range replica.GroupID(c.groups) {
		for range n {
			c.writeTo(group)
		}
	}
}

func (c *cluster) writeTo(group replica.GroupID) {
	c.t.Helper()
	c.await("a write", func() bool {
		c.writes++
		item := fmt.Sprint("item ", c.writes)
		_, err := c.leader(group).Propose(c.ctx, group, []byte(item))
		if err == nil {
			c.acknowledged[group] = append(c.acknowledged[group], item)
		}
		return err == nil
	})
}

// verify checks that every running server has every acknowledged write in order, in its state and its rows.
func (c *cluster) verify() {
	c.t.Helper()
	for _, s := range c.running() {
		for group := range replica.GroupID(c.groups) {
			c.await("a barrier", func() bool { return s.Barrier(c.ctx, group) == nil })
			items, _ := s.lists[group].read()
			var rows []string
			check(c.t, s.Scan(group, nil, nil, func(_, value []byte) bool {
				rows = append(rows, string(value))
				return len(rows) < len(items)
			}))
			if !slices.Equal(rows, items) {
				c.t.Fatalf("%s group %d: rows %q differ from state %q", s.name, group, rows, items)
			}
			want := c.acknowledged[group]
			if got := slices.DeleteFunc(items, func(item string) bool { return !slices.Contains(want, item) }); !slices.Equal(got, want) {
				c.t.Fatalf("%s group %d: has %q of the acknowledged %q", s.name, group, got, want)
			}
		}
	}
}

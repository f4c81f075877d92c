// Package local runs a whole cluster on one machine, each node as a real
// process on loopback. It serves `rebound dev`, the demo, the live simulator and tests.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/schema"
)

// Options describes a local cluster. Only Dir and Servers are required.
type Options struct {
	// Dir holds a directory and a log for each node, and the administrator's profile.
	// If it already holds a cluster, that one is started again, whatever the rest says.
	Dir      string
	Servers  int
	Gateways int // on their own, besides the one in each server
	Workers  int // likewise
	Shards   int
	TimeZone string
	// Clock, with a Speed, founds the cluster for simulation: it accepts injected faults,
	// and killing a server drops its unsynced writes. With no Origin the clock
	// stands at Start until it is started through the API.
	Clock clock.Clock
	// Preload, with a Clock, writes the groups that the cluster is founded on to a file. See setup.Preload.
	Preload func(adminToken, path string) error
	// Sites, if set, says how many of the servers each data centre has. Later nodes are dealt among them likewise.
	// With a Clock, they are RoundTripMs apart.
	Sites       []int
	RoundTripMs float64
	// FirstPort is the first server's first port; each node gets ten. Zero picks free ones.
	FirstPort int

	// Binary is the rebound program. It defaults to the running one.
	Binary string
	// Prefix goes before it on the command line, and must exec it: {"taskset", "-c", "0-19"}, for example.
	Prefix []string
	// WorkerPrefixes take its place for the first workers.
	WorkerPrefixes [][]string
	// Env is added to each process's environment.
	Env []string
	// Trace, if set, is a directory in which each server and worker gets one of its own, for its trace.
	Trace string
}

// Cluster is a set of local processes. It is safe for concurrent use.
type Cluster struct {
	// Profile is the administrator's. It names the founding servers.
	Profile client.Config

	options Options
	mu      sync.Mutex
	nodes   []*Process
	ports   ports
}

// Start founds a cluster, starts its nodes and waits until all are ready. Close it afterwards.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.Binary == "" {
		var err error
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{options: options, ports: ports{next: options.FirstPort}}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// statusRemoved is the exit status of a node that is no longer a member.
const statusRemoved = 3

func (c *Cluster) start(ctx context.Context) (err error) {
	c.Profile, err = client.LoadConfig(c.ProfilePath())
	fresh := errors.Is(err, fs.ErrNotExist)
	if fresh {
		err = c.found()
	}
	if err != nil {
		return err
	}
	dirs, err := filepath.Glob(filepath.Join(c.options.Dir, "*", identity.NodeFile))
	if err != nil {
		return err
	}
	for _, file := range dirs {
		if _, err := c.launch(filepath.Dir(file)); err != nil {
			return err
		}
	}
	for _, p := range c.Nodes() {
		if err := p.WaitReady(ctx); err != nil {
			if status, _ := p.Ended(); status != statusRemoved {
				return err
			}
			p.Kill() // it was removed in an earlier run, and is not waited for again
		}
	}
	for i := 1; fresh && i <= c.options.Gateways; i++ {
		if _, err := c.Add(ctx, fmt.Sprintf("gateway%d", i), identity.Gateway); err != nil {
			return err
		}
	}
	for i := 1; fresh && i <= c.options.Workers; i++ {
		if _, err := c.Add(ctx, fmt.Sprintf("worker%d", i), identity.Worker); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

func (c *Cluster) found() (err error) {
	founders := make([]setup.Founder, max(c.options.Servers, 0))
	var sites *setup.SimulatedSites
	if c.options.Sites != nil {
		sites = &setup.SimulatedSites{RoundTripMs: c.options.RoundTripMs, Of: map[string]string{}}
	}
	for i := range founders {
		founders[i].Name, founders[i].Site = fmt.Sprintf("server%d", i+1), c.siteName(i)
		if sites != nil {
			sites.Of[founders[i].Name] = founders[i].Site
		}
		if founders[i].Addresses, err = c.ports.take(); err != nil {
			return err
		}
	}
	c.Profile, err = setup.Found(c.options.Dir, setup.Cluster{
		Shards:   cmp.Or(c.options.Shards, setup.DefaultShards),
		TimeZone: cmp.Or(c.options.TimeZone, "UTC"),
		Clock:    c.options.Clock,
		Sites:    sites,
	}, founders)
	if err != nil || c.options.Preload == nil {
		return err
	}
	groups := filepath.Join(c.options.Dir, "groups")
	defer os.Remove(groups)
	err = c.options.Preload(c.Profile.Token, groups)
	for i := 0; err == nil && i < len(founders); i++ {
		err = setup.Preload(filepath.Join(c.options.Dir, founders[i].Name), groups)
	}
	return err
}

// SiteOf returns the site of a cluster's node with the given number, from 0, if the sites have so many servers each.
func SiteOf(servers []int, node int) int {
	for site := 0; ; site = (site + 1) % len(servers) {
		if node -= servers[site]; node < 0 {
			return site
		}
	}
}

func (c *Cluster) siteName(node int) string {
	if c.options.Sites == nil {
		return ""
	}
	return fmt.Sprintf("site%d", SiteOf(c.options.Sites, node)+1)
}

// ProfilePath returns the file that holds Profile.
func (c *Cluster) ProfilePath() string { return filepath.Join(c.options.Dir, setup.ProfileFile) }

// Add invites a new node, as an administrator would, and starts it. It does not wait for it to be ready.
func (c *Cluster) Add(ctx context.Context, name string, role identity.NodeRole) (*Process, error) {
	addresses, err := c.ports.take()
	if err != nil {
		return nil, err
	}
	admin, err := c.Client(c.Servers()...)
	if err != nil {
		return nil, err
	}
	invitation, err := admin.AddMember(ctx, schema.NewMember{Name: name, Address: addresses.Peer, Gateway: role == identity.Gateway, Worker: role == identity.Worker})
	if err != nil {
		return nil, err
	}
	node, err := setup.ParseInvitation(invitation.Token)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(c.options.Dir, name)
	// Workers are dealt by themselves, so that each site has its share of them.
	node.Config.Site = c.siteName(len(c.Nodes()) - len(c.Workers()))
	if role == identity.Worker {
		node.Config.Site = c.siteName(len(c.Workers()))
	}
	if err := node.Join(dir); err != nil {
		return nil, err
	}
	return c.launch(dir)
}

func (c *Cluster) launch(dir string) (*Process, error) {
	config, err := setup.LoadConfig(dir)
	if err != nil {
		return nil, err
	}
	p := &Process{Config: config, Dir: dir, Binary: c.options.Binary, cluster: c, prefix: c.options.Prefix}
	if at := len(c.Workers()); config.Role == identity.Worker && at < len(c.options.WorkerPrefixes) {
		p.prefix = c.options.WorkerPrefixes[at]
	}
	c.mu.Lock()
	c.nodes = append(c.nodes, p)
	c.mu.Unlock()
	return p, p.Start()
}

// Nodes lists every node that was ever started, running or not.
func (c *Cluster) Nodes() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Servers lists the servers among Nodes.
func (c *Cluster) Servers() []*Process { return c.inRole(identity.Server) }

// Workers lists the workers among Nodes.
func (c *Cluster) Workers() []*Process { return c.inRole(identity.Worker) }

func (c *Cluster) inRole(role identity.NodeRole) []*Process {
	return slices.DeleteFunc(c.Nodes(), func(p *Process) bool { return p.Role != role })
}

// Client returns an administrator's client that tries the given servers.
func (c *Cluster) Client(servers ...*Process) (*client.Client, error) {
	profile := c.Profile
	profile.Servers = nil
	for _, p := range servers {
		profile.Servers = append(profile.Servers, p.URL())
	}
	return client.New(profile)
}

// WaitReady waits until every node that is meant to be running is ready.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, p := range c.Nodes() {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close kills every process. Whatever was acknowledged is on disk.
func (c *Cluster) Close() {
	for _, p := range c.Nodes() {
		p.Kill()
	}
	c.ports.release()
}

package backend

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// layout is where the nodes stand, as they last said.
type layout struct {
	status replica.Status
	// siteOf is by server. One that has named none, or has not been heard since this server started, is absent.
	siteOf map[string]string
	// posts is by node, for those whose gateway is connected to a server.
	posts   map[string]relay.Post
	devices int
}

func (b *Backend) layout(status replica.Status) layout {
	l := layout{status: status, siteOf: map[string]string{}, posts: map[string]relay.Post{}}
	for _, m := range status.Members {
		said := b.Host.Description(m.ID)
		if said.Site != "" {
			l.siteOf[m.Name] = said.Site
		}
		for i := 0; i < min(len(said.Gateways), len(said.GatewayPosts)) && m.Ready; i++ {
			l.posts[said.Gateways[i]] = said.GatewayPosts[i]
		}
	}
	b.Host.PeekControl(func(s *control.State) { l.devices = s.Directory.EnrolledDevices() })
	return l
}

func (l layout) names() []string {
	names := slices.Collect(maps.Values(l.siteOf))
	for _, post := range l.posts {
		names = append(names, post.Site)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// serversIn returns the servers that may go down with a site: its own, and those whose site is unknown.
func (l layout) serversIn(site string) (names []string) {
	for _, m := range l.status.Members {
		if at, known := l.siteOf[m.Name]; at == site || !known {
			names = append(names, m.Name)
		}
	}
	return names
}

// majorityWithout says whether the cluster works with some servers stopped, and why.
func (l layout) majorityWithout(stopped []string) (bool, string) {
	voters, sound := host.CountSoundVoters(l.status, stopped...)
	return sound >= replica.Majority(voters), fmt.Sprintf("%d of %d servers would be left up and in touch, and a majority is %d", sound, voters, replica.Majority(voters))
}

func (l layout) site(name string) schema.Site {
	site, room := schema.Site{Name: name}, 0
	for _, m := range l.status.Members {
		if l.siteOf[m.Name] == name {
			site.Servers = append(site.Servers, m.Name)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(l.posts)) {
		if post := l.posts[node]; post.Site != name && post.Site != "" {
			room += post.Room
		} else if post.Site == name && l.siteOf[node] == "" {
			site.Gateways = append(site.Gateways, node)
		}
	}
	lost := l.serversIn(name)
	site.Outlived, site.Reason = l.majorityWithout(lost)
	if unplaced := slices.DeleteFunc(lost, func(server string) bool { return l.siteOf[server] != "" }); len(unplaced) > 0 {
		site.Reason += fmt.Sprintf("; no site is known for %s", strings.Join(unplaced, ", "))
	}
	if room < l.devices {
		site.Outlived = false
		site.Reason += fmt.Sprintf("; the other sites' gateways have room for %d of %d devices", room, l.devices)
	}
	return site
}

func (l layout) sites() (sites []schema.Site) {
	for _, name := range l.names() {
		sites = append(sites, l.site(name))
	}
	return sites
}

// weighStop adds what sites mean for stopping servers that the majority can spare. The cluster is laid out to do without
// one site. So a stop that leaves it hanging on some site must not spread the servers that are out over more than one.
func (l layout) weighStop(verdict *schema.SafeToStop, stopped []string) {
	var vital []string
	for _, site := range l.names() {
		if outlived, _ := l.majorityWithout(slices.Concat(stopped, l.serversIn(site))); !outlived {
			vital = append(vital, site)
		}
	}
	if len(vital) == 0 || len(l.names()) < 2 {
		return
	}
	verdict.Reason += "; it would not then outlive the loss of " + strings.Join(vital, " or ")
	for _, m := range l.status.Members {
		if !m.Sound() && !slices.Contains(stopped, m.Name) && l.siteOf[m.Name] != l.siteOf[stopped[0]] {
			verdict.Safe = false
			verdict.Reason += fmt.Sprintf("; %s is out already, and is not known to be in the same site", m.Name)
		}
	}
}

// SafeToStop implements api.Cluster.
func (b *Backend) SafeToStop(ctx context.Context, name string) (schema.SafeToStop, error) {
	l, err := b.rollCall(ctx)
	if err == nil && b.isWorker(name) {
		return schema.SafeToStop{Server: name, Safe: true, Reason: "it is a worker, which stores nothing, and others take its shards"}, nil
	}
	if err == nil {
		_, err = member(l.status, name)
	}
	if err != nil {
		return schema.SafeToStop{}, err
	}
	return l.safeToStop(schema.SafeToStop{Server: name}, []string{name}), nil
}

// SafeToStopSite implements api.Cluster.
func (b *Backend) SafeToStopSite(ctx context.Context, name string) (schema.SafeToStop, error) {
	l, err := b.rollCall(ctx)
	if err != nil {
		return schema.SafeToStop{}, err
	}
	if !slices.Contains(l.names(), name) {
		return schema.SafeToStop{}, schema.Errorf(schema.NotFound, "no node is in a site named %q", name)
	}
	site := l.site(name)
	if !site.Outlived || len(site.Servers) == 0 {
		return schema.SafeToStop{Site: name, Safe: site.Outlived, Reason: site.Reason}, nil
	}
	return l.safeToStop(schema.SafeToStop{Site: name}, site.Servers), nil
}

func (b *Backend) rollCall(ctx context.Context) (layout, error) {
	if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
		return layout{}, err
	}
	return b.layout(b.Host.RollCall(ctx)), nil
}

func (l layout) safeToStop(verdict schema.SafeToStop, stopped []string) schema.SafeToStop {
	if verdict.Safe, verdict.Reason = l.majorityWithout(stopped); verdict.Safe {
		l.weighStop(&verdict, stopped)
	}
	for _, m := range l.status.Members {
		if slices.Contains(stopped, m.Name) {
			continue
		}
		if trouble(m) != "" {
			verdict.Reason += "; " + trouble(m)
		}
		if verdict.Safe && m.Stage != replica.Voting {
			verdict.Safe, verdict.Reason = false, fmt.Sprintf("%s is still %v, so the majority is changing", m.Name, m.Stage)
		}
	}
	return verdict
}

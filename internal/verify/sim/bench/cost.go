package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/protocol"
)

// usage sums the metrics of some nodes.
type usage struct {
	nodes, cpuSeconds, residentBytes float64
	connections, received, owned     float64 // devices; reports that gateways read; reports that owners took
}

type census struct {
	servers, gateways usage
	dropped           map[string]float64
	// logged is the most that any server has applied of the shards' logs. One that has restarted counts less.
	logged float64
	// paced counts the plans that gateways have held back.
	paced float64
}

// measureRest charges the reports of an interval with all that the nodes did in it.
func (b *bench) measureRest(ctx context.Context, from, until protocol.Millis, allNodes, gateways measure) error {
	b.until(ctx, b.world.Start.Add(from))
	before, err := b.takeCensus(ctx)
	if err != nil {
		return err
	}
	clock.Sleep(ctx, b.Clock.Real(until-from)) // however late the first reading was
	after, err := b.takeCensus(ctx)
	if err != nil {
		return err
	}
	atGateways := after.gateways.received - before.gateways.received
	received, owned := atGateways+after.servers.received-before.servers.received, after.servers.owned-before.servers.owned
	// Telemetry travels in batches, so the two counts differ by what is on its way.
	if owned == 0 || owned < 0.9*received {
		return fmt.Errorf("gateways read %.0f reports, and owners took %.0f", received, owned)
	}
	gatewaySeconds := after.gateways.cpuSeconds - before.gateways.cpuSeconds
	b.record(allNodes, 1e6*(gatewaySeconds+after.servers.cpuSeconds-before.servers.cpuSeconds)/owned)
	if atGateways > 0 {
		b.record(gateways, 1e6*gatewaySeconds/atGateways)
	}
	b.recordMemory(after)
	b.loggedBefore = after.logged
	return nil
}

func (b *bench) measureEnd(ctx context.Context) error {
	c, err := b.takeCensus(ctx)
	if err == nil {
		b.recordMemory(c)
		b.dropped = c.dropped
		b.record(paced, c.paced)
		b.record(logged, (c.logged-b.loggedBefore)/float64(b.world.Homes)/1000)
	}
	return err
}

// recordMemory counts whole processes, and leaves out the kernel's sockets.
func (b *bench) recordMemory(c census) {
	if c.gateways.connections > 0 {
		b.record(gatewayMemory, c.gateways.residentBytes/c.gateways.connections/1024)
	}
	b.record(serverMemory, c.servers.residentBytes/c.servers.nodes/float64(b.world.Homes)/1024)
}

// takeCensus scrapes every running node at once.
func (b *bench) takeCensus(ctx context.Context) (census, error) {
	c := census{dropped: map[string]float64{}}
	trust, err := identity.TrustTLS([]byte(b.Cluster.Profile.CAPEM), identity.GatewayName)
	if err != nil {
		return c, err
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	var mu sync.Mutex
	var group errgroup.Group
	for _, node := range b.Cluster.Nodes() {
		if !node.Running() {
			continue
		}
		group.Go(func() error {
			metrics, err := b.scrape(ctx, web, node)
			mu.Lock()
			defer mu.Unlock()
			c.add(node.Role, metrics)
			return err
		})
	}
	err = group.Wait()
	return c, err
}

func (b *bench) scrape(ctx context.Context, web *http.Client, node *local.Process) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL()+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.Cluster.Profile.Token)
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s for its metrics", node.Name, response.Status)
	}
	return parseMetrics(response.Body)
}

func parseMetrics(r io.Reader) (map[string]*dto.MetricFamily, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(r)
}

func (c *census) add(role identity.NodeRole, metrics map[string]*dto.MetricFamily) {
	u := &c.gateways
	if role != identity.Gateway {
		u = &c.servers
	}
	if role != identity.Worker { // its costs count as the servers', whose work it does
		u.nodes++
	}
	for name, total := range map[string]*float64{
		"process_cpu_seconds_total": &u.cpuSeconds, "process_resident_memory_bytes": &u.residentBytes,
		"rebound_gateway_connections": &u.connections, "rebound_gateway_reports_total": &u.received, "rebound_reports_total": &u.owned,
		"rebound_gateway_plans_held_total": &c.paced,
	} {
		for _, metric := range metrics[name].GetMetric() {
			*total += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	for _, metric := range metrics["rebound_log_bytes_total"].GetMetric() {
		c.logged = max(c.logged, metric.GetCounter().GetValue())
	}
	for _, metric := range metrics["rebound_dropped_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "reason" {
				c.dropped[label.GetValue()] += metric.GetCounter().GetValue()
			}
		}
	}
}

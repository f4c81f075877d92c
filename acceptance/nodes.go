package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// The commands of the nodes that have no vote.
const (
	workerNode  = "worker"
	gatewayNode = "gateway"
	bridgeNode  = "bridge"
)

// Three workers beside five servers leave some shards to each kind.
const workerCount, gatewayCount = 3, 2

// removedStatus is how a worker exits once it is removed.
const removedStatus = 3

// node is a worker, a gateway or a bridge.
type node struct {
	*cluster
	process
	port  int
	maker maker // a bridge's
}

// addNodes invites and starts them all. Devices may use the gateways as well as the servers.
func (c *cluster) addNodes(ctx context.Context) error {
	r := c.run
	for i := range workerCount + gatewayCount + len(r.makers) {
		n := &node{cluster: c, port: c.servers[0].port + (serverCount+i)*portsPerServer}
		switch n.command = workerNode; {
		case i >= workerCount+gatewayCount:
			n.command, n.maker = bridgeNode, r.makers[i-workerCount-gatewayCount]
		case i >= workerCount:
			n.command = gatewayNode
			r.gateways += fmt.Sprintf(",%s:%d", c.host(), n.port+mqttPort)
		}
		n.name = fmt.Sprint(n.command, len(c.nodesThat(n.command))+1)
		n.program, n.dir, n.log = c.binary, filepath.Join(r.out, n.name), filepath.Join(r.out, n.name+".log")
		if n.command == workerNode {
			n.wires = c.wiresTo(n.name, n.port)
		}
		c.nodes = append(c.nodes, n)
		if err := n.join(ctx, sites[2*i%serverCount]); err != nil {
			return fmt.Errorf("add %s: %w", n.name, err)
		}
	}
	return nil
}

func (n *node) join(ctx context.Context, site string) error {
	member := schema.NewMember{Name: n.name, Address: fmt.Sprintf("%s:%d", loopback, n.port), Worker: n.command == workerNode, Gateway: n.command != workerNode}
	invitation, err := n.run.admin.AddMember(ctx, member)
	file := n.dir + ".invitation"
	if err := errors.Join(err, os.WriteFile(file, []byte(invitation.Token), 0o600)); err != nil {
		return err
	}
	if err := execute(ctx, n.binary, "join", file, "--dir", n.dir, "--listen", n.host(), "--site", site); err != nil {
		return err
	}
	if n.maker != nil {
		if err := n.addAccount(ctx); err != nil {
			return err
		}
	}
	return n.start()
}

func (c *cluster) nodesThat(command string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.command != command })
}

// removeNodes leaves the servers to themselves.
func (c *cluster) removeNodes(ctx context.Context) {
	for _, n := range c.nodes {
		err := eventually(ctx, recoveryLimit, func(ctx context.Context) error { return c.run.admin.RemoveMember(ctx, n.name) })
		if err == nil && n.command == workerNode {
			if err = n.awaitExit("it was removed"); err == nil && n.cmd.ProcessState.ExitCode() != removedStatus {
				err = fmt.Errorf("it ended with %s", n.cmd.ProcessState)
			}
		}
		if err != nil {
			c.run.incident(audit.Nodes, "cannot remove %s: %v", n.name, err)
		}
		n.end(syscall.SIGKILL)
	}
}

// A nodeFault harms a node, or what stands behind it.
type nodeFault struct {
	name string
	// silences says that the cluster should come to call the node down.
	silences bool
	deal     func(ctx context.Context, n *node) (undo func() error, err error)
}

func (n *node) faults() []nodeFault {
	simply := func(name string, harm func(*process) (func() error, error)) nodeFault {
		return nodeFault{name, true, func(_ context.Context, n *node) (func() error, error) { return harm(&n.process) }}
	}
	deck := []nodeFault{
		simply("kill", (*process).kill), simply("terminate", (*process).terminate), simply("pause", (*process).pause), simply("vanish", (*process).vanish),
	}
	if n.barrier != nil {
		deck = append(deck, nodeFault{"cut-off", true, func(_ context.Context, n *node) (func() error, error) { return n.barrier.drop(n) }})
	}
	switch n.command {
	case workerNode:
		deck = append(deck, nodeFault{"drain", false, drainWorker}, nodeFault{"kill-with-all-workers", true, killWorkers})
	case bridgeNode:
		deck = append(deck, nodeFault{"cloud-down", false, func(_ context.Context, n *node) (func() error, error) {
			n.maker.setDown(true)
			return func() error { n.maker.setDown(false); return nil }, nil
		}})
	}
	return deck
}

func drainWorker(ctx context.Context, n *node) (func() error, error) {
	set := func(drained bool) error {
		return eventually(ctx, recoveryLimit, func(ctx context.Context) error { return n.run.admin.DrainMember(ctx, n.name, drained) })
	}
	return func() error { return set(false) }, set(true)
}

func killWorkers(_ context.Context, n *node) (func() error, error) {
	workers := n.nodesThat(workerNode)
	for _, w := range workers {
		w.end(syscall.SIGKILL)
	}
	return func() (err error) {
		for _, w := range workers {
			err = errors.Join(err, w.start())
		}
		return err
	}, nil
}

// A nodeBlow is one card in the nodes' deck.
type nodeBlow struct {
	nodeFault
	victim *node
}

// nodeHand draws up to two faults, for nodes of different kinds. The deck has every fault once for each kind, and once for each bridge.
func (c *cluster) nodeHand(random *rand.Rand) (hand []nodeBlow) {
	if len(c.nodes) > 0 && len(c.nodeDeck) == 0 {
		victims := append(c.nodesThat(bridgeNode), pick(random, c.nodesThat(workerNode)), pick(random, c.nodesThat(gatewayNode)))
		for _, victim := range victims {
			for _, fault := range victim.faults() {
				c.nodeDeck = append(c.nodeDeck, nodeBlow{fault, victim})
			}
		}
		random.Shuffle(len(c.nodeDeck), func(i, j int) { c.nodeDeck[i], c.nodeDeck[j] = c.nodeDeck[j], c.nodeDeck[i] })
	}
	c.nodeDeck = slices.DeleteFunc(c.nodeDeck, func(card nodeBlow) bool {
		fits := len(hand) == 0 || len(hand) == 1 && hand[0].victim.command != card.victim.command && hand[0].name != card.name
		if fits {
			hand = append(hand, card)
		}
		return fits
	})
	return hand
}

// requireMissed has a sound server admit which nodes are down, and give their shards to others.
func (c *cluster) requireMissed(ctx context.Context, sound *server, hand []nodeBlow) {
	for _, blow := range hand {
		if !blow.silences {
			continue
		}
		name := blow.victim.name
		err := eventually(ctx, serviceLimit, func(ctx context.Context) error {
			view, err := sound.api().Cluster(ctx)
			if err == nil && (isUp(view, name) || slices.ContainsFunc(view.Shards, func(s schema.Shard) bool { return s.Owner == name })) {
				return errors.New("it is shown as up, or as an owner")
			}
			return err
		})
		if err != nil {
			c.run.incident(audit.Nodes, "%s did not miss %s in %s of %s: %v", sound.name, name, serviceLimit, blow.name, err)
		}
	}
}

func isUp(view schema.Cluster, name string) bool {
	return slices.ContainsFunc(view.Workers, func(w schema.Worker) bool { return w.Name == name && w.Up }) ||
		slices.ContainsFunc(view.GatewayLinks, func(g schema.GatewayLinks) bool { return g.Name == name && g.Up })
}

// awaitNodes waits until every node is running, and is shown as up.
func (c *cluster) awaitNodes(ctx context.Context) error {
	for _, n := range c.nodes {
		if !n.running() {
			return fmt.Errorf("%s stopped (%s); see %s", n.name, n.cmd.ProcessState, n.log)
		}
	}
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		view, err := c.run.admin.Cluster(ctx)
		if i := slices.IndexFunc(c.nodes, func(n *node) bool { return !isUp(view, n.name) }); err == nil && i >= 0 {
			return fmt.Errorf("%s is not shown as up: %+v %+v", c.nodes[i].name, view.Workers, view.GatewayLinks)
		}
		return err
	})
}

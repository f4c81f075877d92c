package backend

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// GatewayLinks says which of the servers that are up each invited gateway is connected to, as they last said.
func (b *Backend) GatewayLinks() (gateways []schema.GatewayLinks) {
	names, _ := peek(b, surely((*control.State).Gateways))
	members := b.Host.Node.Status().Members
	for _, name := range names {
		gateway := schema.GatewayLinks{Name: name}
		for _, m := range members {
			said := b.Host.Description(m.ID)
			switch at := slices.Index(said.Gateways, name); {
			case !m.Ready || said.Relay == "":
			case at >= 0:
				gateway.Up = true
				// A server of format 4 does not pass a gateway's build on.
				if at < len(said.GatewayBuilds) && (gateway.Format == 0 || formatOf(said.GatewayBuilds[at].Format) < gateway.Format) {
					gateway.Version, gateway.Format = said.GatewayBuilds[at].Version, formatOf(said.GatewayBuilds[at].Format)
				}
			default:
				gateway.Missing = append(gateway.Missing, m.Name)
			}
		}
		gateways = append(gateways, gateway)
	}
	return gateways
}

func (b *Backend) gatewayAlarms() (alarms []schema.Alarm) {
	for _, g := range b.GatewayLinks() {
		code, message := "gateway_down", fmt.Sprintf("Gateway %s is connected to no server, so no device is heard through it. Start it, or remove it.", g.Name)
		if g.Up {
			code = "gateway_link_down"
			message = fmt.Sprintf("Gateway %s cannot reach %s, so its devices in the shards owned there are heard only through another server.", g.Name, strings.Join(g.Missing, ", "))
		}
		if len(g.Missing) > 0 {
			alarms = append(alarms, schema.Alarm{ID: code + ":" + g.Name, Code: code, Severity: schema.Warning, Message: message})
		}
	}
	return alarms
}

// DiskWarning is the free space, in bytes, below which a server's disk is low. It is twice what a server stops at,
// and room for about ten fleet-wide events. Disks of one size fill together, so the whole cluster would stop.
func (b *Backend) DiskWarning() uint64 {
	const floor, bytesPerDevice = 512 << 20, 13_000
	devices, _ := peek(b, surely((*control.State).DeviceCount))
	return floor + bytesPerDevice*uint64(devices)
}

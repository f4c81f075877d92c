package relay

import (
	"crypto/tls"
	"slices"
)

// identify notes the name in the gateway's certificate. It must follow a read, which completes the handshake.
func (g *gatewayStream) identify() {
	if conn, secure := g.conn.(*tls.Conn); secure && g.name.Load() == nil {
		if chain := conn.ConnectionState().PeerCertificates; len(chain) > 0 {
			g.name.Store(&chain[0].Subject.CommonName)
		}
	}
}

// Connected names, in order, the nodes whose gateways have been heard, with no detour, within the last few seconds.
func (h *Hub) Connected() (names []string) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for gateway := range h.gateways {
		if name := gateway.name.Load(); name != nil {
			names = append(names, *name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

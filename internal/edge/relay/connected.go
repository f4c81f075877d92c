package relay

import (
	"crypto/tls"
	"slices"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/wire"
)

// identify notes the name in the gateway's certificate. It must follow a read, which completes the handshake.
func (g *gatewayStream) identify(told *build.Build, post *Post) {
	if conn, secure := g.conn.(*tls.Conn); secure && g.name.Load() == nil {
		if g.build.Format = wire.Format4; told != nil { // later formats say what they are
			g.build = *told
		}
		if post != nil {
			g.post = *post
		}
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

// Told returns what each of some gateways runs, and where. Both are zero for one that is not connected.
func (h *Hub) Told(names []string) ([]build.Build, []Post) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	told := map[string]*gatewayStream{}
	for gateway := range h.gateways {
		// One that has just gone back to an earlier release may still have a stream from before.
		if name := gateway.name.Load(); name != nil {
			if other, twice := told[*name]; !twice || gateway.build.Format < other.build.Format {
				told[*name] = gateway
			}
		}
	}
	builds, posts := make([]build.Build, len(names)), make([]Post, len(names))
	for i, name := range names {
		if gateway := told[name]; gateway != nil {
			builds[i], posts[i] = gateway.build, gateway.post
		}
	}
	return builds, posts
}

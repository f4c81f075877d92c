package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"syscall"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// CommitsPath is where a server tells an administrator when devices' reports were committed.
const CommitsPath = "/debug/commits"

const (
	profilesPath  = "/debug/pprof/"
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// requestGrace is how long a stop waits for requests in hand. Their callers then repeat them elsewhere.
	requestGrace = 2 * time.Second
)

// serveHTTP serves routes over TLS on the node's API address, until stop is called.
func (n *node) serveHTTP(routes http.Handler) (stop func(), err error) {
	listener, err := n.listen(n.config.API, "operators")
	if err != nil {
		return nil, err
	}
	web := &http.Server{
		Handler: routes, TLSConfig: n.apiTLS(), ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}
	door := callers.Guard(web, operatorConnections())
	go func() {
		if err := web.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
			n.log.Error("stopped serving HTTP", "error", err)
		}
	}()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), requestGrace)
		defer cancel()
		if web.Shutdown(ctx) != nil {
			door.Close()
			web.Close()
		}
	}, nil
}

// operatorConnections returns the share of the open-file limit that callers of the API may take.
func operatorConnections() int { return min(max(openFileLimit()/16, 16), 2048) }

func openFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // the gateway reads it too, and says if it cannot
	return int(min(limit.Cur, 1<<22))
}

// requireRole guards a route outside the operator API with the same tokens.
func requireRole(b *backend.Backend, role schema.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		operator, err := b.Authenticate(r.Context(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		callers.Identify(r.Context(), operator.Name)
		switch {
		case schema.CodeOf(err) == schema.Unavailable:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case err != nil:
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "send an operator's token in the header Authorization: Bearer TOKEN", http.StatusUnauthorized)
		case !operator.Role.Allows(role):
			http.Error(w, "this needs the role "+string(role), http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// commits lists those that were applied at or after the parameter since, in milliseconds from 1970.
func commits(h *host.Server) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		since, err := strconv.ParseInt(cmp.Or(r.FormValue("since"), "0"), 10, 64)
		if err != nil {
			http.Error(w, "since must be a number of milliseconds from 1970", http.StatusBadRequest)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(h.Commits(protocol.Instant(since))) // it fails only if the caller has gone
	})
}

// requireMajority refuses what a token must not get from a server that may have missed its removal.
func requireMajority(b *backend.Backend, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := b.CheckCaller(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func profiles() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc(profilesPath, pprof.Index)
	routes.HandleFunc(profilesPath+"profile", pprof.Profile)
	routes.HandleFunc(profilesPath+"trace", pprof.Trace)
	return routes
}

package api

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/schema"
)

const (
	ticketLife = 5 * time.Minute
	maxTickets = 1000
)

// tickets let a link sign in to the console. Browsers keep every address that they open, so
// a link holds no token, but a ticket that this server exchanges for the token once.
type tickets struct {
	mu   sync.Mutex
	open []ticket // oldest first
}

type ticket struct {
	id, token string
	issued    time.Time
}

func (t *tickets) issue(token string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	id := rand.Text()
	t.open = append(slices.Delete(t.open, 0, max(len(t.open)+1-maxTickets, 0)), ticket{id, token, time.Now()})
	return id
}

func (t *tickets) redeem(id string) (token string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = slices.DeleteFunc(t.open, func(open ticket) bool {
		expired, named := time.Since(open.issued) > ticketLife, subtle.ConstantTimeCompare([]byte(open.id), []byte(id)) == 1
		if named && !expired {
			token = open.token
		}
		return named || expired
	})
	return token
}

func (s *service) routeTickets(mux *http.ServeMux) {
	var tickets tickets
	answer(s, operation("POST /v1/tickets", schema.RoleViewer, "console-ticket", "Get a ticket that signs in to this server's console once"),
		func(ctx context.Context, _ *nothing) (schema.Ticket, error) {
			return schema.Ticket{Ticket: tickets.issue(identity.TokenOf(ctx))}, nil
		})
	mux.HandleFunc("POST /sign-in", func(w http.ResponseWriter, r *http.Request) {
		if token := tickets.redeem(r.Header.Get("Ticket")); token != "" {
			writeJSON(w, http.StatusOK, map[string]string{"token": token})
			return
		}
		s.writeError(w, schema.Errorf(schema.Unauthenticated, "that link has been used, or is over five minutes old"))
	})
}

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
	"northmere.example/rebound/internal/operate/callers"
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
	id, holder, token string
	issued            time.Time
}

// issue makes room, if it must, at the cost of whoever holds most.
func (t *tickets) issue(holder, token string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	id := rand.Text()
	if t.open = append(t.open, ticket{id, holder, token, time.Now()}); len(t.open) > maxTickets {
		held, greediest := map[string]int{}, ""
		for _, open := range t.open {
			if held[open.holder]++; held[open.holder] > held[greediest] {
				greediest = open.holder
			}
		}
		oldest := slices.IndexFunc(t.open, func(open ticket) bool { return open.holder == greediest })
		t.open = slices.Delete(t.open, oldest, oldest+1)
	}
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
			if err := s.backend.CheckCaller(ctx); err != nil {
				return schema.Ticket{}, err
			}
			return schema.Ticket{Ticket: tickets.issue(caller(ctx), identity.TokenOf(ctx))}, nil
		})
	mux.HandleFunc("POST /sign-in", func(w http.ResponseWriter, r *http.Request) {
		if token := tickets.redeem(r.Header.Get("Ticket")); token != "" {
			callers.WriteJSON(w, http.StatusOK, map[string]string{"token": token})
			return
		}
		s.writeError(w, schema.Errorf(schema.Unauthenticated, "that link has been used, or is over five minutes old"))
	})
}

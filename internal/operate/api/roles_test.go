package api_test

import (
	"net/http"
	"regexp"
	"slices"
	"testing"

	"northmere.example/rebound/schema"
)

func TestANarrowRoleHasOnlyItsOwnRoutes(t *testing.T) {
	r := newRig(t)
	for role, own := range map[schema.Role][]string{
		schema.RoleFeeds:   {"GET /v1/me", "GET /v1/status", "GET /v1/cluster/keys", "POST /v1/feeds/meters", "POST /v1/feeds/weather", "POST /v1/imports/weather", "POST /v1/feeds/house-meters", "POST /v1/imports/house-meters"},
		schema.RoleBackup:  {"GET /v1/me", "GET /v1/status", "GET /v1/cluster/keys", "POST /v1/cluster/backup", "POST /v1/cluster/backup/saved"},
		schema.RoleBilling: {"GET /v1/cluster/keys", "PUT /v1/programmes/{programme}", "DELETE /v1/programmes/{programme}", "POST /v1/statements", "POST /v1/events/{event}/rulings"},
		schema.RoleAgent: {
			"GET /v1/me", "GET /v1/status", "GET /v1/cluster/keys", "POST /v1/tickets", "DELETE /v1/me/session", "GET /v1/search", "GET /v1/outstanding", "GET /v1/accounts/{account}",
			"GET /v1/homes/{home}", "GET /v1/homes/{home}/story", "POST /v1/homes/{home}/release", "PUT /v1/homes/{home}/opt-out", "DELETE /v1/homes/{home}/opt-out",
			"PUT /v1/homes/{home}/medical", "DELETE /v1/homes/{home}", "POST /v1/homes/{home}/enrol",
		},
	} {
		for route, needed := range r.routes() {
			want := http.StatusForbidden
			if slices.Contains(own, route) || role == schema.RoleBilling && needed == schema.RoleViewer {
				want = http.StatusBadRequest // it is let in, and then its query is refused
			}
			if status, answer := r.send(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(route, "1")+"?a%zz=1", role, ""); status != want {
				t.Errorf("%s as %s: %d %s", route, role, status, answer)
			}
		}
	}
	if status, answer := r.send("POST /v1/homes/h/release", schema.RoleAgent, `{"request_id":"r","force":true}`); status != http.StatusForbidden {
		t.Errorf("an agent's forced release: %d %s", status, answer)
	}
}

package api

import (
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

type backupQuery struct {
	Tentative bool `query:"tentative" doc:"The backup counts as taken only once it is reported as saved. Otherwise it counts once it has been sent."`
}

func (s *service) routeCluster() {
	answer(s, operation("GET /v1/cluster", schema.RoleViewer, "cluster", "List servers and shards"), plain(s.backend.Cluster))
	answer(s, operation("GET /v1/cluster/members/{name}/safe-to-stop", schema.RoleViewer, "safe-to-stop", "Ask whether a server can be stopped now"),
		func(ctx context.Context, in *namePath) (schema.SafeToStop, error) {
			return s.backend.SafeToStop(ctx, in.Name)
		})
	answer(s, operation("GET /v1/cluster/sites/{name}/safe-to-stop", schema.RoleViewer, "safe-to-stop-site", "Ask whether a whole site can be stopped now"),
		func(ctx context.Context, in *namePath) (schema.SafeToStop, error) {
			return s.backend.SafeToStopSite(ctx, in.Name)
		})
	answer(s, operation("POST /v1/cluster/members", schema.RoleAdmin, "add-member", "Invite a new node"),
		func(ctx context.Context, in *body[schema.NewMember]) (schema.Invitation, error) {
			return s.backend.AddMember(ctx, caller(ctx), in.Body)
		})
	act(s, operation("PUT /v1/cluster/members/{name}/drain", schema.RoleAdmin, "drain-member", "Move all ownership off a server"),
		func(ctx context.Context, in *namePath) error {
			return s.backend.DrainMember(ctx, caller(ctx), in.Name, true)
		})
	act(s, operation("DELETE /v1/cluster/members/{name}/drain", schema.RoleAdmin, "resume-member", "Let a drained server own shards again"),
		func(ctx context.Context, in *namePath) error {
			return s.backend.DrainMember(ctx, caller(ctx), in.Name, false)
		})
	act(s, operation("DELETE /v1/cluster/members/{name}", schema.RoleAdmin, "remove-member", "Remove a server, a worker or a gateway, and revoke its certificate"),
		func(ctx context.Context, in *namePath) error {
			return s.backend.RemoveMember(ctx, caller(ctx), in.Name)
		})
	act(s, operation("POST /v1/cluster/moves", schema.RoleAdmin, "move-shards", "Hand shards to another owner"),
		func(ctx context.Context, in *body[schema.ShardMove]) error {
			if err := atMostOne("shards and scope", len(in.Body.Shards) > 0, len(in.Body.Scope) > 0); err != nil {
				return err
			}
			return s.backend.MoveShards(ctx, caller(ctx), in.Body)
		})
	act(s, operation("POST /v1/cluster/rotate-certificates", schema.RoleAdmin, "rotate-certificates", "Give every server a fresh certificate"),
		func(ctx context.Context, _ *nothing) error { return s.backend.RotateCertificates(ctx, caller(ctx)) })
	answer(s, operation("POST /v1/cluster/finish-upgrade", schema.RoleAdmin, "finish-upgrade", "Raise the format level, once every node runs the new version"),
		func(ctx context.Context, in *body[schema.FinishUpgrade]) (schema.Upgrade, error) {
			return s.backend.FinishUpgrade(ctx, caller(ctx), in.Body)
		})
	answer(s, operation("POST /v1/cluster/force-gate", schema.RoleAdmin, "force-gate", "Let a gated majority start without missing servers"),
		func(ctx context.Context, in *body[schema.ForceGate]) (schema.Gate, error) {
			return s.backend.ForceGate(ctx, caller(ctx), in.Body.AcceptLoss)
		})
	act(s, operation("PUT /v1/cluster/time", schema.RoleAdmin, "set-time", "Set the cluster's time"), onBehalf(s.backend.SetTime))
	act(s, operation("PUT /v1/cluster/time/trust", schema.RoleAdmin, "trust-clocks", "Choose which clocks can give the time"), onBehalf(s.backend.TrustClocks))

	backup := operation("POST /v1/cluster/backup", schema.RoleAdmin, "backup", "Download a backup")
	backup.Responses = streamed(map[string]*huma.MediaType{typeBinary: {}})
	huma.Register(s.api, backup, func(ctx context.Context, in *backupQuery) (*huma.StreamResponse, error) {
		return s.stream(typeBinary, func(w io.Writer) error { return s.backend.Backup(ctx, caller(ctx), in.Tentative, w) }), nil
	})
	act(s, operation("POST /v1/cluster/backup/saved", schema.RoleAdmin, "backup-saved", "Report that a tentative backup is safely stored"), onBehalf(s.backend.BackupSaved))

	act(s, operation("PUT /v1/simulation/clock", schema.RoleAdmin, "start-clock", "Start a simulation's clock"), onBehalf(s.backend.StartClock))
	act(s, operation("POST /v1/simulation/faults", schema.RoleAdmin, "inject-fault", "Make a simulation's server misbehave"), onBehalf(s.backend.InjectFault))
}

// routeHealth adds the checks for supervisors and load balancers, which hold no credential.
func (s *service) routeHealth(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		callers.WriteJSON(w, http.StatusOK, s.backend.Health())
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		health := s.backend.Health()
		if health.State == schema.Down {
			s.writeError(w, schema.Errorf(schema.Unavailable, "%s is not ready: %s", health.Server, strings.Join(health.Problems, "; ")))
			return
		}
		callers.WriteJSON(w, http.StatusOK, health)
	})
}

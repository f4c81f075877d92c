package api

import (
	"context"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/schema"
)

type namePath struct {
	Name string `path:"name"`
}

func (s *service) routeOperations() {
	answer(s, classed(glance, operation("GET /v1/status", schema.RoleViewer, "status", "Read the fleet and the cluster at a glance")), plain(s.backend.Status))
	act(s, operation("PUT /v1/freeze", schema.RoleOperator, "freeze", "Stop or resume the issuing of new plans"),
		func(ctx context.Context, in *body[freezeOrder]) error {
			return s.backend.SetFreeze(ctx, caller(ctx), schema.Freeze(in.Body))
		})
	list(s, operation("GET /v1/alarms", schema.RoleViewer, "alarms", "List the present alarms"), s.alarms)
	answer(s, operation("GET /v1/alarms/summary", schema.RoleViewer, "alarm-summary", "Count the present alarms by feeder"), plain(s.summariseAlarms))
	act(s, bulky(operation("POST /v1/alarms/acknowledge", schema.RoleOperator, "acknowledge-alarms", "Mark alarms as seen, by id")),
		onBehalf(s.backend.AcknowledgeAlarms))

	// A webhook's URL often holds a secret, so only admins read the settings.
	answer(s, operation("GET /v1/settings", schema.RoleAdmin, "settings", "Read the cluster's options"), plain(s.backend.Settings))
	act(s, operation("PUT /v1/settings", schema.RoleAdmin, "set-settings", "Replace the cluster's options"), s.setSettings)

	answer(s, classed(glance, operation("GET /v1/me", schema.RoleViewer, "me", "Name the holder of the token")),
		func(ctx context.Context, _ *nothing) (schema.Operator, error) { return operatorOf(ctx), nil })
	list(s, operation("GET /v1/operators", schema.RoleAdmin, "operators", "List operators"), plain(s.backend.Operators))
	answer(s, endingTokens(operation("POST /v1/operators", schema.RoleAdmin, "put-operator", "Add or replace an operator, with a fresh token")), s.putOperator)
	act(s, endingTokens(operation("DELETE /v1/operators/{name}", schema.RoleAdmin, "remove-operator", "End an operator's access")),
		func(ctx context.Context, in *namePath) error {
			return s.backend.RemoveOperator(ctx, caller(ctx), in.Name)
		})
}

// freezeOrder is a schema.Freeze that must say which way.
type freezeOrder struct {
	Frozen bool   `json:"frozen"`
	Reason string `json:"reason,omitempty" maxLength:"500"`

	Version schema.Version `json:"version,omitempty" readOnly:"true"`
	Unknown bool           `json:"unknown,omitempty" readOnly:"true"`
}

type settingsInput struct {
	Confirm bool `query:"confirm" doc:"Needed to shorten the retention, which erases older records after a day."`
	Body    schema.Settings
}

func (s *service) setSettings(ctx context.Context, in *settingsInput) error {
	settings := in.Body
	if _, err := localtime.NewZone(settings.TimeZone); err != nil {
		return schema.Errorf(schema.Invalid, "time_zone: %v", err)
	}
	if err := checkURL("alarm_webhook", settings.AlarmWebhook, "https", "http"); err != nil {
		return err
	}
	return s.backend.SetSettings(ctx, caller(ctx), settings, in.Confirm)
}

func (s *service) putOperator(ctx context.Context, in *body[schema.Operator]) (schema.OperatorToken, error) {
	if err := checkYear("expires", in.Body.Expires); err != nil && !in.Body.Expires.IsZero() {
		return schema.OperatorToken{}, schema.Errorf(schema.Invalid, "%v; for a token that never expires, leave it out", err)
	}
	return s.backend.PutOperator(ctx, caller(ctx), in.Body)
}

package api

import (
	"context"
	"fmt"
	"strings"

	"northmere.example/rebound/schema"
)

type devicePath struct {
	Device string `path:"device"`
}

type credentialsInput struct {
	Export
	Body schema.CredentialsRequest
}

type searchInput struct {
	Text string `query:"text" maxLength:"128"`
}

func (s *service) routeFleet() {
	answer(s, classed(scan, operation("GET /v1/search", schema.RoleViewer, "search", "Find homes and transformers by part of an id, in any case")),
		func(ctx context.Context, in *searchInput) (schema.Matches, error) {
			return s.backend.Search(ctx, in.Text)
		})
	answer(s, operation("GET /v1/fleet", schema.RoleViewer, "fleet", "Sum up what is enrolled"), plain(s.backend.Fleet))
	answer(s, operation("GET /v1/past-overrides", schema.RoleViewer, "past-overrides", "Read how often residents overrode in earlier events"), plain(s.backend.PastOverrides))
	act(s, operation("PUT /v1/past-overrides", schema.RoleOperator, "set-past-overrides", "Replace the count of overrides from which promises start"), onBehalf(s.backend.SetPastOverrides))
	answer(s, bulky(operation("POST /v1/feeds/meters", schema.RoleOperator, "feed-meters", "Send transformer meter readings")), s.feedMeters)
	acknowledge(s, bulky(operation("POST /v1/feeds/weather", schema.RoleOperator, "feed-weather", "Send observed and forecast temperatures")), s.feedWeather)
	answer(s, operation("GET /v1/quality", schema.RoleViewer, "quality", "List the sources whose data is doubted"),
		func(ctx context.Context, in *schema.QualityQuery) (schema.Quality, error) {
			return s.backend.Quality(ctx, *in)
		})

	export(s, bulky(operation("POST /v1/credentials", schema.RoleAdmin, "credentials", "Export devices' credentials")), credentialSheet,
		func(ctx context.Context, in *credentialsInput, yield func(schema.Credential) error) error {
			if err := atMostOne("devices and scope", len(in.Body.Devices) > 0, len(in.Body.Scope) > 0); err != nil {
				return err
			}
			return s.backend.ExportCredentials(ctx, caller(ctx), "asked to export the passwords of "+whose(in.Body), in.Body, yield)
		})
	act(s, operation("POST /v1/devices/{device}/revoke", schema.RoleAdmin, "revoke-device", "End a device's password and connection"),
		func(ctx context.Context, in *devicePath) error {
			return s.backend.RevokeDevice(ctx, caller(ctx), in.Device)
		})
	answer(s, operation("POST /v1/devices/{device}/reset", schema.RoleAdmin, "reset-device", "Take back a device after a factory reset"),
		func(ctx context.Context, in *devicePath) (schema.Credential, error) {
			return s.backend.ResetDevice(ctx, caller(ctx), in.Device)
		})
}

// whose says, at a bounded length, which devices a request is for.
func whose(request schema.CredentialsRequest) string {
	switch {
	case len(request.Devices) > 0:
		return fmt.Sprintf("%s: %.300s", schema.Count(len(request.Devices), "device"), strings.Join(request.Devices, ", "))
	case len(request.Scope) > 0:
		return fmt.Sprintf("all devices in %.300s", strings.Join(request.Scope, ", "))
	}
	return "all devices"
}

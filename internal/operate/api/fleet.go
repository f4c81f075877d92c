package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

type devicePath struct {
	Device string `path:"device"`
}

type weatherInput struct {
	Confirm bool `query:"confirm" doc:"Take even temperatures that look like Fahrenheit."`
	Body    []schema.Weather
}

type credentialsInput struct {
	Export
	Body schema.CredentialsRequest
}

func (s *service) routeFleet() {
	answer(s, operation("GET /v1/fleet", schema.RoleViewer, "fleet", "Sum up what is enrolled"), plain(s.backend.Fleet))
	answer(s, bulky(operation("POST /v1/feeds/meters", schema.RoleOperator, "feed-meters", "Send transformer meter readings")), s.feedMeters)
	acknowledge(s, bulky(operation("POST /v1/feeds/weather", schema.RoleOperator, "feed-weather", "Send observed and forecast temperatures")), s.feedWeather)
	answer(s, operation("GET /v1/quality", schema.RoleViewer, "quality", "List the sources whose data is doubted"),
		func(ctx context.Context, in *schema.QualityQuery) (schema.Quality, error) {
			return s.backend.Quality(ctx, *in)
		})

	export(s, bulky(operation("POST /v1/credentials", schema.RoleAdmin, "credentials", "Export devices' credentials")), credentialSheet,
		func(ctx context.Context, in *credentialsInput, yield func(schema.Credential) error) error {
			if err := s.backend.Note(ctx, caller(ctx), "asked to export the passwords of "+whose(in.Body)); err != nil {
				return err
			}
			return s.backend.Credentials(ctx, in.Body, yield)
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

func (s *service) feedMeters(ctx context.Context, in *body[[]schema.MeterReading]) (schema.Accepted, error) {
	readings := make([]grid.MeterReading, len(in.Body))
	for i, reading := range in.Body {
		readings[i] = grid.MeterReading{
			Transformer: reading.Transformer,
			End:         protocol.InstantOf(reading.End),
			Interval:    protocol.Millis(reading.IntervalS) * protocol.Second,
			Load:        protocol.WattsOf(reading.LoadKW),
		}
	}
	unused, err := s.backend.FeedMeters(ctx, readings)
	return less(schema.Accepted{Readings: len(readings)}, unused), err
}

func (s *service) feedWeather(ctx context.Context, in *weatherInput) (schema.Accepted, error) {
	zones := make([]grid.Weather, len(in.Body))
	for i, weather := range in.Body {
		zones[i].Zone = weather.Zone
		for j, point := range weather.Points {
			at := protocol.InstantOf(point.At).Minute()
			if j > 0 && at <= zones[i].Points[j-1].At {
				return schema.Accepted{}, schema.Errorf(schema.Invalid, "zone %s, point %d: points must be in time order, at least a minute apart", weather.Zone, j)
			}
			zones[i].Points = append(zones[i].Points, grid.Temperature{At: at, Outdoor: protocol.CentiC(math.Round(point.OutdoorC * 100))})
		}
	}
	return s.takeWeather(ctx, zones, schema.Accepted{}, in.Confirm)
}

// takeWeather sets the zones that pass the intake, unless the answer is that of a dry run.
func (s *service) takeWeather(ctx context.Context, zones []grid.Weather, answer schema.Accepted, confirmed bool) (schema.Accepted, error) {
	answer.Readings = 0
	for _, zone := range zones {
		answer.Readings += len(zone.Points)
	}
	sound, unused, err := s.backend.CheckWeather(ctx, zones, confirmed)
	if err == nil && !answer.DryRun && len(sound) > 0 {
		err = s.backend.SetWeather(ctx, caller(ctx), sound)
	}
	return less(answer, unused), err
}

// less takes the readings that were not used out of an answer's count, and lists the first of them.
func less(answer schema.Accepted, unused []schema.Unused) schema.Accepted {
	for _, u := range unused {
		answer.Skipped += u.Readings
	}
	slices.SortStableFunc(unused, func(a, b schema.Unused) int { return cmp.Compare(a.ID, b.ID) })
	answer.Readings, answer.Unused = max(answer.Readings-answer.Skipped, 0), unused[:min(len(unused), schema.MaxUnused)]
	return answer
}

package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

const (
	// uploadTimeout frees what a stalled upload holds.
	uploadTimeout = 10 * time.Minute
	// An upload this small is not counted against the others.
	smallUpload callers.Bytes = 256 << 10
	// shortImport is the bytes of an import that takes about a second: a list of 100,000 homes.
	shortImport = 4 << 20
)

// upload is a multipart request of CSV files, read as it arrives.
type upload struct {
	schema.ImportOptions
	request *http.Request
	answer  http.ResponseWriter
	size    int64 // of what has been read
}

// Resolve implements huma.Resolver.
func (u *upload) Resolve(ctx huma.Context) []error {
	u.request, u.answer = humago.Unwrap(ctx)
	return nil
}

func (s *service) routeImports() {
	s.routeListings()
	s.routeHouseMeters()
	importing(s, operation("POST /v1/imports/fleet", schema.RoleAdmin, "import-fleet", "Add, update and remove transformers, homes and devices"),
		fleetcsv.FleetTables, s.importFleet)
	importing(s, operation("POST /v1/imports/history", schema.RoleAdmin, "import-history", "Import meter and device history"),
		fleetcsv.HistoryTables, s.importHistory)
	importing(s, operation("POST /v1/imports/weather", schema.RoleOperator, "import-weather", "Import observed and forecast temperatures"),
		[]string{schema.TableWeather}, s.importWeather)
}

// importing adds a route that takes one part for each of some tables, and passes what was read to apply.
func importing[Result any](s *service, op huma.Operation, tables []string,
	apply func(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (Result, error),
) {
	parts := &huma.Schema{Type: huma.TypeObject, Properties: map[string]*huma.Schema{}}
	for _, table := range tables {
		parts.Properties[table] = &huma.Schema{Type: huma.TypeString, Format: "binary"}
	}
	answer(s, op, func(ctx context.Context, in *upload) (none Result, _ error) {
		share := s.uploads.Open(caller(ctx), smallUpload)
		defer share.Close()
		now, err := s.localNow(ctx)
		if err == nil && slices.Contains(tables, schema.TableWeather) {
			err = inHandOf(ctx).share.Take(zonesCost(in.request.ContentLength))
		}
		if err != nil {
			return none, err
		}
		files, err := in.read(tables, share, now, s.backend.Knows)
		if err != nil {
			return none, err
		}
		turn := s.largeImport
		if in.size <= int64(smallUpload) && files.HasOnly(schema.TableHomes) {
			turn = s.homesImport // a medical list must not queue behind an import that is waiting for a large one
		} else if in.size <= shortImport {
			turn = s.smallImport
		}
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
			return none, ctx.Err()
		}
		if err := s.noteImport(ctx, tables, in.DryRun); err != nil {
			return none, err
		}
		result, err := apply(ctx, files, in.ImportOptions)
		if refusal, ok := errors.AsType[*schema.Error](err); ok {
			files.Locate(refusal.Rows)
		}
		return result, err
	})
	// Described only now, or huma would read the whole body into memory first.
	s.api.OpenAPI().Paths[op.Path].Post.RequestBody = &huma.RequestBody{
		Required: true,
		Content:  map[string]*huma.MediaType{"multipart/form-data": {Schema: parts}},
	}
}

// zonesCost is the memory that the zones in a weather file of some size can take, beyond that size.
func zonesCost(size int64) callers.Bytes {
	const zoneCost, shortestRow = 800, 16
	if size < 0 { // not given
		return fleetcsv.MaxZones * zoneCost
	}
	return callers.Bytes(min(size/shortestRow, fleetcsv.MaxZones) * zoneCost)
}

// noteImport records an import of history or weather. One of the fleet records itself, with what it changed.
func (s *service) noteImport(ctx context.Context, tables []string, dryRun bool) error {
	switch {
	case dryRun || slices.Contains(tables, schema.TableHomes) || slices.Contains(tables, schema.TableFeeders):
		return nil
	case slices.Contains(tables, schema.TableHouseMeters):
		return s.backend.Note(ctx, caller(ctx), "asked to import house meters")
	case slices.Contains(tables, schema.TableMeterHistory):
		return s.backend.Note(ctx, caller(ctx), "asked to import history")
	}
	return s.backend.Note(AsStep(ctx, "note", nil), caller(ctx), "asked to import weather")
}

// localNow returns the cluster's time, in its zone.
func (s *service) localNow(ctx context.Context) (time.Time, error) {
	settings, err := s.backend.Settings(ctx)
	if err != nil {
		return time.Time{}, err
	}
	zone, err := localtime.Zone(settings.TimeZone)
	if err != nil {
		return time.Time{}, err
	}
	return s.backend.Now().In(zone), nil
}

func (u *upload) read(tables []string, share *callers.Share, now time.Time, known func(column, id string) bool) (*fleetcsv.Reader, error) {
	files, err := fleetcsv.NewReader(u.ImportOptions)
	if err != nil {
		return nil, err
	}
	files.SetClock(now)
	files.SetKnown(known)
	tooLarge := schema.Errorf(schema.TooLarge, "an import may have %d MiB; split it", maxImportBytes>>20)
	if u.request.ContentLength > maxImportBytes {
		return nil, tooLarge
	}
	sent := http.MaxBytesReader(u.answer, u.request.Body, maxImportBytes)
	weighed := &weighedUpload{from: sent, files: files, share: share}
	defer func() { u.size = weighed.size }()
	u.request.Body = io.NopCloser(weighed)
	connection := http.NewResponseController(u.answer)
	_ = connection.SetReadDeadline(time.Now().Add(uploadTimeout)) // a broken connection fails the read too
	defer func() { _ = connection.SetReadDeadline(time.Time{}) }()

	err = readParts(u.request, tables, files)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge
	}
	// A client that is still sending would see a reset instead of the refusal.
	_, _ = io.Copy(io.Discard, sent)
	if err != nil && schema.CodeOf(err) == "" {
		return nil, schema.Errorf(schema.Invalid, "send multipart/form-data with a CSV file in each part: %v", err)
	}
	return files, err
}

func readParts(request *http.Request, tables []string, files *fleetcsv.Reader) error {
	parts, err := request.MultipartReader()
	if err != nil {
		return err
	}
	for {
		part, err := parts.NextPart()
		switch {
		case err == io.EOF: //nolint:errorlint // a wrapped EOF means that the upload was cut short
			return nil
		case err != nil:
			return err
		case !slices.Contains(tables, part.FormName()):
			return schema.Errorf(schema.Invalid, "this import has no table %.60q; name each part one of %s", part.FormName(), strings.Join(tables, ", "))
		}
		if err := files.Read(part.FormName(), part); err != nil {
			return err
		}
	}
}

func (s *service) importFleet(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (schema.ImportResult, error) {
	rows, err := files.Rows()
	if refusal, ok := errors.AsType[*schema.Error](err); ok && len(refusal.Rows) > 0 {
		_, checked := s.backend.ImportFleet(ctx, caller(ctx), rows, schema.ImportOptions{DryRun: true})
		if more, ok := errors.AsType[*schema.Error](checked); ok {
			err = files.Refusal(more.Rows)
		}
	}
	if err != nil {
		return schema.ImportResult{}, err
	}
	result, err := s.backend.ImportFleet(ctx, caller(ctx), rows, options)
	result.DryRun, result.IgnoredColumns, result.Notes = options.DryRun, files.IgnoredColumns(), files.Notes()
	if result.NeedsConfirming != nil {
		files.Locate(result.NeedsConfirming.Rows)
	}
	return result, err
}

func (s *service) importHistory(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (schema.Accepted, error) {
	history, err := files.History(func(devices []string) ([]string, error) { return s.backend.TransformersOf(ctx, devices) })
	if err != nil {
		return schema.Accepted{}, err
	}
	unused, err := s.backend.ImportHistory(ctx, caller(ctx), history, options.DryRun)
	return less(accepted(files, options), append(unused, files.Unused()...)), err
}

func (s *service) importWeather(ctx context.Context, files *fleetcsv.Reader, options schema.ImportOptions) (schema.Accepted, error) {
	zones, err := files.Weather()
	if err != nil {
		return schema.Accepted{}, err
	}
	return s.takeWeather(ctx, zones, accepted(files, options), options.Confirm)
}

func accepted(files *fleetcsv.Reader, options schema.ImportOptions) schema.Accepted {
	return schema.Accepted{DryRun: options.DryRun, Readings: files.Readings(), IgnoredColumns: files.IgnoredColumns(), Notes: files.Notes()}
}

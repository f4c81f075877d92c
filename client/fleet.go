package client

import (
	"bytes"
	"context"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"slices"

	"northmere.example/rebound/schema"
)

// Fleet sums up what is enrolled.
func (c *Client) Fleet(ctx context.Context) (schema.Fleet, error) {
	return fetch[schema.Fleet](ctx, c, get(pathOf("fleet"), nil))
}

// ImportFleet adds, updates and removes transformers, homes and devices, all or nothing. It takes CSV files by table name,
// such as schema.TableHomes. One that looks like a mistake fails with schema.Unconfirmed, unless the options confirm it.
func (c *Client) ImportFleet(ctx context.Context, files map[string][]byte, options schema.ImportOptions) (schema.ImportResult, error) {
	return fetch[schema.ImportResult](ctx, c, importRequest("fleet", files, options))
}

// ImportHistory takes the tables schema.TableMeterHistory and schema.TableDeviceHistory.
func (c *Client) ImportHistory(ctx context.Context, files map[string][]byte, options schema.ImportOptions) (schema.Accepted, error) {
	return fetch[schema.Accepted](ctx, c, importRequest("history", files, options))
}

// ImportWeather takes the table schema.TableWeather.
func (c *Client) ImportWeather(ctx context.Context, files map[string][]byte, options schema.ImportOptions) (schema.Accepted, error) {
	return fetch[schema.Accepted](ctx, c, importRequest("weather", files, options))
}

func importRequest(what string, files map[string][]byte, options schema.ImportOptions) request {
	// The files are sent from where they are, between the small pieces that frame them.
	var upload [][]byte
	var frame bytes.Buffer
	parts := multipart.NewWriter(&frame)
	for _, table := range slices.Sorted(maps.Keys(files)) {
		_, _ = parts.CreateFormFile(table, table+".csv") // writes to memory cannot fail
		upload = append(upload, bytes.Clone(frame.Bytes()), files[table])
		frame.Reset()
	}
	parts.Close()
	query := parameters("dry_run", options.DryRun, "confirm", options.Confirm, "map", options.Map, "set", options.Set, "unit", options.Unit,
		"time_zone", options.TimeZone, "date_order", options.DateOrder, "decimal", options.Decimal)
	return request{
		method: http.MethodPost, path: pathOf("imports", what), query: query,
		upload: append(upload, frame.Bytes()), contentType: parts.FormDataContentType(), timeout: slowAttempt,
	}
}

// SetWeather is FeedWeather without its answer.
func (c *Client) SetWeather(ctx context.Context, zones []schema.Weather) error {
	return c.do(ctx, post(pathOf("feeds", "weather"), zones))
}

// FeedMeters sends transformer meter readings. The answer says which were not used, and why.
func (c *Client) FeedMeters(ctx context.Context, readings []schema.MeterReading) (schema.Accepted, error) {
	return fetch[schema.Accepted](ctx, c, post(pathOf("feeds", "meters"), readings))
}

// Credentials yields the present credential of each selected device.
func (c *Client) Credentials(ctx context.Context, devices schema.CredentialsRequest, yield func(schema.Credential) error) error {
	return each(ctx, c, post(pathOf("credentials"), devices), yield)
}

// ExportCredentials writes the present credential of each selected device to w.
func (c *Client) ExportCredentials(ctx context.Context, devices schema.CredentialsRequest, format Format, w io.Writer) error {
	export := post(pathOf("credentials"), devices)
	export.query = parameters("format", format)
	return c.copyTo(ctx, export, w)
}

// RevokeDevice ends a device's password and its connection.
func (c *Client) RevokeDevice(ctx context.Context, device string) error {
	return c.do(ctx, post(pathOf("devices", device, "revoke"), nil))
}

// ResetDevice prepares for a device that has lost its storage, and returns its new credential.
func (c *Client) ResetDevice(ctx context.Context, device string) (schema.Credential, error) {
	return fetch[schema.Credential](ctx, c, post(pathOf("devices", device, "reset"), nil))
}

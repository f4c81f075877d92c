package client

import (
	"context"
	"io"

	"northmere.example/rebound/schema"
)

// Homes yields every home that has been imported, removed and unenrolled ones too.
func (c *Client) Homes(ctx context.Context, yield func(schema.HomeRow) error) error {
	return each(ctx, c, get(pathOf("fleet", "homes"), nil).within(slowAttempt), yield)
}

// Devices yields every device that has been imported, removed and replaced ones too.
func (c *Client) Devices(ctx context.Context, yield func(schema.DeviceRow) error) error {
	return each(ctx, c, get(pathOf("fleet", "devices"), nil).within(slowAttempt), yield)
}

// ExportHomes writes Homes to w. As CSV, they import back unchanged.
func (c *Client) ExportHomes(ctx context.Context, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("fleet", "homes"), parameters("format", format)).within(slowAttempt), w)
}

// ExportDevices writes Devices to w. As CSV, they import back unchanged.
func (c *Client) ExportDevices(ctx context.Context, format Format, w io.Writer) error {
	return c.copyTo(ctx, get(pathOf("fleet", "devices"), parameters("format", format)).within(slowAttempt), w)
}

// Search finds the homes and transformers whose ids contain some text, in any case.
func (c *Client) Search(ctx context.Context, text string) (schema.Matches, error) {
	return fetch[schema.Matches](ctx, c, get(pathOf("search"), parameters("text", text)))
}

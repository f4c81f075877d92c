package client

import (
	"context"
	"time"
)

// EndOptOut ends the one of a home's opt-outs that includes a moment, or all of them if at is zero.
func (c *Client) EndOptOut(ctx context.Context, home string, at time.Time) error {
	end := remove(pathOf("homes", home, "opt-out"))
	end.query = parameters("at", at)
	return c.do(ctx, end)
}

// SetMedical excludes a home on medical grounds, whatever imports say, or takes that back.
func (c *Client) SetMedical(ctx context.Context, home string, medical bool) error {
	if medical {
		return c.do(ctx, put(pathOf("homes", home, "medical"), nil))
	}
	return c.do(ctx, remove(pathOf("homes", home, "medical")))
}

// EnrolHome brings an unenrolled home back, with its imported devices.
func (c *Client) EnrolHome(ctx context.Context, home string) error {
	return c.do(ctx, post(pathOf("homes", home, "enrol"), nil))
}

// UseImportedTransformer drops the correction that MoveHome made.
func (c *Client) UseImportedTransformer(ctx context.Context, home string) error {
	return c.do(ctx, remove(pathOf("homes", home, "transformer")))
}

// UseImportedLimit drops the limit that Derate set.
func (c *Client) UseImportedLimit(ctx context.Context, transformer string) error {
	return c.do(ctx, remove(pathOf("transformers", transformer, "derate")))
}

package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// ConsoleLink returns a link that signs in to the web console as the caller. It works once, within five minutes.
func (c *Client) ConsoleLink(ctx context.Context) (string, error) {
	ticket, err := fetch[schema.Ticket](ctx, c, post(pathOf("tickets"), nil))
	if err != nil {
		return "", err
	}
	return c.Server() + "/#ticket=" + ticket.Ticket, nil
}

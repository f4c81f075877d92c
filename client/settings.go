package client

import (
	"context"

	"northmere.example/rebound/schema"
)

// NoticeWebhook returns where residents' notices go, without the secret.
func (c *Client) NoticeWebhook(ctx context.Context) (schema.NoticeWebhook, error) {
	return fetch[schema.NoticeWebhook](ctx, c, get(pathOf("settings", "notices"), nil))
}

// SetNoticeWebhook replaces that. The zero value turns it off.
func (c *Client) SetNoticeWebhook(ctx context.Context, hook schema.NoticeWebhook) error {
	return c.do(ctx, put(pathOf("settings", "notices"), hook))
}

// SignOn returns the settings of single sign-on, without the secret, and who is signed in.
func (c *Client) SignOn(ctx context.Context) (schema.SignOn, error) {
	return fetch[schema.SignOn](ctx, c, get(pathOf("settings", "sign-on"), nil))
}

// SetSignOn replaces them, and ends every session. The zero value turns it off.
func (c *Client) SetSignOn(ctx context.Context, settings schema.SignOn) error {
	settings.Sessions = nil
	return c.do(ctx, put(pathOf("settings", "sign-on"), settings).within(planningAttempt))
}

// SignOnOffer says where to send someone to sign in. It needs no token.
func (c *Client) SignOnOffer(ctx context.Context) (schema.SignOnOffer, error) {
	return fetch[schema.SignOnOffer](ctx, c, get("/sign-on", nil))
}

// SignIn exchanges what they come back with for a token. It needs none.
func (c *Client) SignIn(ctx context.Context, code schema.SignOnCode) (schema.OperatorToken, error) {
	return fetch[schema.OperatorToken](ctx, c, post("/sign-on", code).within(planningAttempt))
}

// SignOut ends the Client's token, if it came from SignIn.
func (c *Client) SignOut(ctx context.Context) error {
	return c.do(ctx, remove(pathOf("me", "session")))
}

// BackupPolicy returns the schedule and the keys of backups, and how the last went.
func (c *Client) BackupPolicy(ctx context.Context) (schema.BackupPolicy, error) {
	return fetch[schema.BackupPolicy](ctx, c, get(pathOf("settings", "backups"), nil))
}

// SetBackupPolicy replaces them. The zero value means backups on request only, which their taker's token opens.
func (c *Client) SetBackupPolicy(ctx context.Context, policy schema.BackupPolicy) error {
	return c.do(ctx, put(pathOf("settings", "backups"), policy))
}

// Keys says how far the rotation of the cluster's keys has come, and which authorities to trust.
func (c *Client) Keys(ctx context.Context) (schema.Keys, error) {
	return fetch[schema.Keys](ctx, c, get(pathOf("cluster", "keys"), nil))
}

// RotateKey takes one step in replacing a key.
func (c *Client) RotateKey(ctx context.Context, step schema.KeyStep) error {
	return c.do(ctx, post(pathOf("cluster", "keys"), step).within(planningAttempt))
}

package client

import (
	"context"
	"io"
	"net/url"
	"time"

	"northmere.example/rebound/schema"
)

// Me returns the operator whose token the Client holds.
func (c *Client) Me(ctx context.Context) (schema.Operator, error) {
	return fetch[schema.Operator](ctx, c, get(pathOf("me"), nil))
}

// Operators lists all operators.
func (c *Client) Operators(ctx context.Context) ([]schema.Operator, error) {
	return fetch[[]schema.Operator](ctx, c, get(pathOf("operators"), nil))
}

// PutOperator adds or replaces an operator. Any earlier token of theirs ends.
func (c *Client) PutOperator(ctx context.Context, operator schema.Operator) (schema.OperatorToken, error) {
	return fetch[schema.OperatorToken](ctx, c, post(pathOf("operators"), operator))
}

// RemoveOperator ends an operator's access.
func (c *Client) RemoveOperator(ctx context.Context, name string) error {
	return c.do(ctx, remove(pathOf("operators", name)))
}

// Status returns the fleet and the cluster at a glance. A server gives that even when it is out of touch, or
// not sure of the time. The others are then asked, and such an answer is returned only if none does better.
func (c *Client) Status(ctx context.Context) (schema.Status, error) {
	r := get(pathOf("status"), nil)
	status, err := fetch[schema.Status](ctx, c, r)
	sure := func(s *schema.Status) bool { return !s.Freeze.Unknown && !s.TimeUnsure }
	asked := c.Server()
	for _, server := range c.config.Servers {
		var other schema.Status
		if r.result = &other; err == nil && !sure(&status) && server != asked && c.attempt(ctx, server, r) == nil && sure(&other) {
			c.Prefer(server)
			status = other
		}
	}
	return status, err
}

// Settings returns the cluster's options.
func (c *Client) Settings(ctx context.Context) (schema.Settings, error) {
	return fetch[schema.Settings](ctx, c, get(pathOf("settings"), nil))
}

// SetSettings replaces the cluster's options. It refuses to shorten the retention.
func (c *Client) SetSettings(ctx context.Context, settings schema.Settings) error {
	return c.do(ctx, put(pathOf("settings"), settings))
}

// ConfirmSettings is SetSettings, and may shorten the retention. Older records are erased a day later.
func (c *Client) ConfirmSettings(ctx context.Context, settings schema.Settings) error {
	r := put(pathOf("settings"), settings)
	r.query = url.Values{"confirm": {"true"}}
	return c.do(ctx, r)
}

// SetFreeze stops or resumes the issuing of new plans.
func (c *Client) SetFreeze(ctx context.Context, freeze schema.Freeze) error {
	return c.do(ctx, put(pathOf("freeze"), freeze))
}

// Alarms lists the present alarms.
func (c *Client) Alarms(ctx context.Context) ([]schema.Alarm, error) {
	return fetch[[]schema.Alarm](ctx, c, get(pathOf("alarms"), nil))
}

// AcknowledgeAlarms marks alarms as seen.
func (c *Client) AcknowledgeAlarms(ctx context.Context, ids []string) error {
	return c.do(ctx, post(pathOf("alarms", "acknowledge"), ids))
}

// Health returns the view of a server that is ready. It needs no token.
func (c *Client) Health(ctx context.Context) (schema.Health, error) {
	return fetch[schema.Health](ctx, c, get("/readyz", nil))
}

// Cluster lists the servers and who owns each shard.
func (c *Client) Cluster(ctx context.Context) (schema.Cluster, error) {
	return fetch[schema.Cluster](ctx, c, get(pathOf("cluster"), nil))
}

// AddMember returns the secret with which a new node joins.
func (c *Client) AddMember(ctx context.Context, member schema.NewMember) (schema.Invitation, error) {
	return fetch[schema.Invitation](ctx, c, post(pathOf("cluster", "members"), member))
}

// DrainMember moves all ownership off a server and keeps it off, until called with drain false.
func (c *Client) DrainMember(ctx context.Context, name string, drain bool) error {
	path := pathOf("cluster", "members", name, "drain")
	if drain {
		return c.do(ctx, put(path, nil))
	}
	return c.do(ctx, remove(path))
}

// RemoveMember takes a server out of the cluster for good.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.do(ctx, remove(pathOf("cluster", "members", name)))
}

// MoveShards hands shards to another owner.
func (c *Client) MoveShards(ctx context.Context, move schema.ShardMove) error {
	return c.do(ctx, post(pathOf("cluster", "moves"), move))
}

// SafeToStopSite says whether the cluster can do without every node of a site now.
func (c *Client) SafeToStopSite(ctx context.Context, name string) (schema.SafeToStop, error) {
	return fetch[schema.SafeToStop](ctx, c, get(pathOf("cluster", "sites", name, "safe-to-stop"), nil))
}

// SafeToStop says whether the cluster can do without a server now.
func (c *Client) SafeToStop(ctx context.Context, name string) (schema.SafeToStop, error) {
	return fetch[schema.SafeToStop](ctx, c, get(pathOf("cluster", "members", name, "safe-to-stop"), nil))
}

// FinishUpgrade raises the cluster's format level, after which no server can go back to an earlier release.
func (c *Client) FinishUpgrade(ctx context.Context, finish schema.FinishUpgrade) (schema.Upgrade, error) {
	return fetch[schema.Upgrade](ctx, c, post(pathOf("cluster", "finish-upgrade"), finish))
}

// ForceGate lets the answering server, and those that it reaches, start without missing ones. Without AcceptLoss it only reports.
func (c *Client) ForceGate(ctx context.Context, force schema.ForceGate) (schema.Gate, error) {
	return fetch[schema.Gate](ctx, c, post(pathOf("cluster", "force-gate"), force))
}

// Backup writes a backup of the whole cluster to w. It holds the cluster's secrets, so it is encrypted: to the keys of the
// BackupPolicy, or else to this client's token, which 'rebound restore --key' must then be given.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.SaveBackup(ctx, func(write func(io.Writer) error) error { return write(w) })
}

// SaveBackup is Backup for a caller that has more to do before the backup is safe, such as syncing a file.
// Save must call write once. The cluster counts the backup as taken only if save succeeds.
func (c *Client) SaveBackup(ctx context.Context, save func(write func(io.Writer) error) error) error {
	began := time.Now()
	download := post(pathOf("cluster", "backup"), nil).within(slowAttempt)
	download.query = url.Values{"tentative": {"true"}}
	if err := save(func(w io.Writer) error { return c.copyTo(ctx, download, w) }); err != nil {
		return err
	}
	// The backup is good even if the cluster has just failed. Unreported, it only leaves the alarm backup_old to come early.
	_ = c.do(ctx, post(pathOf("cluster", "backup", "saved"), schema.BackupSaved{AgeS: time.Since(began).Seconds()}))
	return nil
}

// RotateCertificates has every node take a fresh certificate.
func (c *Client) RotateCertificates(ctx context.Context) error {
	return c.do(ctx, post(pathOf("cluster", "rotate-certificates"), nil))
}

// SetTime gives an administrator's word on what time it is.
func (c *Client) SetTime(ctx context.Context, word schema.TimeWord) error {
	return c.do(ctx, put(pathOf("cluster", "time"), word))
}

// TrustClocks chooses which clocks can give the time after all servers restart.
func (c *Client) TrustClocks(ctx context.Context, trust schema.TimeTrust) error {
	return c.do(ctx, put(pathOf("cluster", "time", "trust"), trust))
}

// StartClock starts the clock of a cluster that was founded for simulation.
func (c *Client) StartClock(ctx context.Context, start schema.ClockStart) error {
	return c.do(ctx, put(pathOf("simulation", "clock"), start))
}

// InjectFault makes the answering server of a simulation misbehave. Use a Client with one server.
func (c *Client) InjectFault(ctx context.Context, fault schema.Fault) error {
	return c.do(ctx, post(pathOf("simulation", "faults"), fault))
}

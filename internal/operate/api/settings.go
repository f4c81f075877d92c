package api

import (
	"context"
	"net/url"
	"slices"

	"northmere.example/rebound/schema"
)

// Settings holds those that have routes of their own, so that a program which replaces the cluster's options cannot erase them.
type Settings interface {
	NoticeWebhook(ctx context.Context) (schema.NoticeWebhook, error)
	SetNoticeWebhook(ctx context.Context, by string, hook schema.NoticeWebhook) error
	SignOn(ctx context.Context) (schema.SignOn, error)
	SetSignOn(ctx context.Context, by string, settings schema.SignOn) error
	BackupPolicy(ctx context.Context) (schema.BackupPolicy, error)
	SetBackupPolicy(ctx context.Context, by string, policy schema.BackupPolicy) error
	Keys(ctx context.Context) (schema.Keys, error)
	RotateKey(ctx context.Context, by string, step schema.KeyStep) error
}

// setting adds the routes with which an admin reads and replaces one.
func setting[T any](s *service, name, what string, get func(context.Context) (T, error), set func(context.Context, string, T) error, check func(*T) error) {
	answer(s, operation("GET /v1/settings/"+name, schema.RoleAdmin, name, "Read "+what), plain(get))
	act(s, operation("PUT /v1/settings/"+name, schema.RoleAdmin, "set-"+name, "Replace "+what), func(ctx context.Context, in *body[T]) error {
		if err := check(&in.Body); err != nil {
			return err
		}
		return set(ctx, caller(ctx), in.Body)
	})
}

func (s *service) routeSettings() {
	answer(s, operation("GET /v1/cluster/keys", schema.RoleMetrics, "keys", "Read how far the rotation of keys has come, and the authorities to trust"), plain(s.backend.Keys))
	act(s, operation("POST /v1/cluster/keys", schema.RoleAdmin, "rotate-key", "Take a step in replacing the authority or the devices' secret"), onBehalf(s.backend.RotateKey))
	setting(s, "notices", "the webhook for residents' notices", s.backend.NoticeWebhook, s.backend.SetNoticeWebhook,
		func(hook *schema.NoticeWebhook) error { return checkURL("url", hook.URL, "https", "http") })
	setting(s, "sign-on", "the settings of single sign-on", s.backend.SignOn, s.backend.SetSignOn, func(settings *schema.SignOn) error {
		if settings.Issuer != "" && (settings.ClientID == "" || len(settings.Roles) == 0) {
			return schema.Errorf(schema.Invalid, "single sign-on needs a client id, and a role for at least one group")
		}
		return checkURL("issuer", settings.Issuer, "https")
	})
	setting(s, "backups", "the schedule and the encryption of backups", s.backend.BackupPolicy, s.backend.SetBackupPolicy, func(policy *schema.BackupPolicy) error {
		if policy.EveryHours > 0 && len(policy.Recipients) == 0 {
			return schema.Errorf(schema.Invalid, "scheduled backups hold the cluster's keys, so they need a recipient; make one with 'rebound backup keygen'")
		}
		return nil
	})
}

// checkURL passes an empty one.
func checkURL(name, address string, schemes ...string) error {
	if parsed, err := url.Parse(address); address == "" || err == nil && parsed.Host != "" && slices.Contains(schemes, parsed.Scheme) {
		return nil
	}
	if len(schemes) > 1 {
		return schema.Errorf(schema.Invalid, "%s must be an http or https URL", name)
	}
	return schema.Errorf(schema.Invalid, "%s must be an %s URL", name, schemes[0])
}

package cli

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/operate/webhook"
	"northmere.example/rebound/schema"
)

// editing reports whether any flag of the command's own was given, so that it is to change something and not only to show it.
func (s *session) editing() (given bool) {
	common := []string{"profile", "server", "json", "yes", "request-id", "first-sent"}
	s.command.Flags().Visit(func(flag *pflag.Flag) {
		given = given || !slices.Contains(common, flag.Name) && (flag.Name != "off" || flag.Value.String() == "true")
	})
	return given
}

// readText returns a file's text without the space around it, or old if no file is named.
func readText(path, old string) (string, error) {
	if path == "" {
		return old, nil
	}
	text, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")), err
}

// readSecret refuses an empty file, since a server takes an empty secret to mean the old one.
func readSecret(path string) (string, error) {
	secret, err := readText(path, "")
	if path != "" && secret == "" && err == nil {
		err = fmt.Errorf("%s is empty, so nothing was changed; put the secret in it, or name another file", path)
	}
	return secret, err
}

// offFlag adds --off, which goes with none of some others.
func offFlag(command *cobra.Command, off *bool, others ...string) *cobra.Command {
	command.Flags().BoolVar(off, "off", false, "turn it off")
	for _, other := range others {
		command.MarkFlagsMutuallyExclusive("off", other)
	}
	return command
}

func newNoticesCommand() *cobra.Command {
	var address, secretFile string
	var off bool
	command := changing(&cobra.Command{Use: "notices", Short: "Show the webhook that tells your messaging system of events' homes, after changing what is given"}, func(s *session, _ []string) error {
		hook, err := s.NoticeWebhook(s.ctx)
		if err == nil && s.editing() {
			s.shown = hook.Version
			if hook = (schema.NoticeWebhook{URL: cmp.Or(address, hook.URL)}); off {
				hook.URL = ""
			} else if hook.URL == "" {
				return exitError{2, errors.New("there is no webhook yet, so give --url")}
			}
			if hook.Secret, err = webhookSecret(secretFile); err == nil {
				err = s.change().SetNoticeWebhook(s.ctx, hook)
			}
			hook.Secret = ""
		}
		return s.show(hook, err, func(p page) {
			if p.row("Webhook", cmp.Or(hook.URL, "off")); hook.Failure != "" {
				p.row("Failing", hook.Failure)
			}
			if secretFile != "" {
				p.row("Signed with", "the secret in "+secretFile+", which the receiver needs")
			}
		})
	})
	command.Flags().StringVar(&address, "url", "", "the receiver's `URL`")
	command.Flags().StringVar(&secretFile, "secret-file", "", "the `file` of the secret that signs each post; if there is none, it is made")
	return offFlag(command, &off, "url", "secret-file")
}

func webhookSecret(path string) (string, error) {
	secret, err := readSecret(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	key := make([]byte, 32)
	rand.Read(key)
	secret = webhook.SecretPrefix + base64.StdEncoding.EncodeToString(key)
	return secret, durable.WriteFile(path, []byte(secret+"\n"))
}

func newSignOnCommand() *cobra.Command {
	var given schema.SignOn
	var secretFile, caFile string
	var roles []string
	var off bool
	command := changing(&cobra.Command{Use: "sign-on", Short: "Show the settings of single sign-on and who is signed in, after changing what is given"}, withClock(func(s *session, _ []string) error {
		settings, err := s.SignOn(s.ctx)
		if err != nil || !s.editing() {
			return s.show(settings, err, func(p page) { s.writeSignOn(p, settings) })
		}
		s.shown, settings.Version = settings.Version, 0
		overlay(s, "issuer", &settings.Issuer, given.Issuer)
		overlay(s, "client-id", &settings.ClientID, given.ClientID)
		overlay(s, "scopes", &settings.Scopes, given.Scopes)
		overlay(s, "name-claim", &settings.NameClaim, given.NameClaim)
		overlay(s, "groups-claim", &settings.GroupsClaim, given.GroupsClaim)
		overlay(s, "session-hours", &settings.SessionHours, given.SessionHours)
		for _, typed := range roles {
			at := strings.LastIndex(typed, "=") // a group's name may have one
			if at < 0 {
				return exitError{2, fmt.Errorf("write --role %s as GROUP=ROLE", typed)}
			}
			given.Roles = append(given.Roles, schema.GroupRole{Group: typed[:at], Role: schema.Role(typed[at+1:])})
		}
		overlay(s, "role", &settings.Roles, given.Roles)
		var unread error
		settings.ClientSecret, err = readSecret(secretFile)
		if settings.CAPEM, unread = readText(caFile, settings.CAPEM); err != nil || unread != nil {
			return errors.Join(err, unread)
		}
		if off {
			settings = schema.SignOn{}
		} else if settings.Issuer == "" {
			return exitError{2, errors.New("single sign-on is off, so give --issuer, --client-id and --role")}
		}
		err = s.change().SetSignOn(s.ctx, settings)
		settings.ClientSecret, settings.Sessions = "", nil
		return s.show(settings, err, func(p page) { s.writeSignOn(p, settings) })
	}))
	flags := command.Flags()
	flags.StringVar(&given.Issuer, "issuer", "", "the OpenID Connect provider's `URL`")
	flags.StringVar(&given.ClientID, "client-id", "", "the `id` that it has given to rebound")
	flags.StringVar(&secretFile, "client-secret-file", "", "a `file` with that client's secret")
	flags.StringVar(&caFile, "ca-file", "", "a `file` with the provider's certificate authority, if the servers' systems do not trust it")
	flags.StringArrayVar(&roles, "role", nil, "`GROUP=ROLE`; repeat it for all groups, the one that should win first")
	flags.StringVar(&given.Scopes, "scopes", "", "those to ask for besides openid (default 'email profile')")
	flags.StringVar(&given.NameClaim, "name-claim", "", "the `claim` that names a person in the record (default email)")
	flags.StringVar(&given.GroupsClaim, "groups-claim", "", "the `claim` that lists their groups (default groups)")
	flags.IntVar(&given.SessionHours, "session-hours", 0, "how long a sign-in lasts (default 12, or 1 if the provider gives no refresh token)")
	return offFlag(command, &off, "issuer", "client-id", "role")
}

func (s *session) writeSignOn(p page, settings schema.SignOn) {
	if p.row("Provider", cmp.Or(settings.Issuer, "none, so only tokens are taken")); settings.Issuer == "" {
		return
	}
	p.row("Client", settings.ClientID)
	for _, r := range settings.Roles {
		p.row("Group", fmt.Sprintf("%s has the role %s", r.Group, r.Role))
	}
	for _, person := range settings.Sessions {
		p.row("Signed in", fmt.Sprintf("%s (%s), until %s", person.Name, person.Role, s.local(person.Expires)))
	}
}

func newBackupPolicyCommand() *cobra.Command {
	var given schema.BackupPolicy
	var off bool
	command := changing(&cobra.Command{Use: "policy", Short: "Show how backups are encrypted and scheduled, after changing what is given"}, withClock(func(s *session, _ []string) error {
		policy, err := s.BackupPolicy(s.ctx)
		if err == nil && s.editing() {
			s.shown = policy.Version
			overlay(s, "recipient", &policy.Recipients, given.Recipients)
			overlay(s, "every-hours", &policy.EveryHours, given.EveryHours)
			overlay(s, "keep", &policy.Keep, given.Keep)
			if off {
				policy = schema.BackupPolicy{}
			}
			if err = s.change().SetBackupPolicy(s.ctx, policy); err == nil {
				policy, err = s.BackupPolicy(s.ctx)
			}
		}
		return s.show(policy, err, func(p page) {
			p.row("Encrypted to", cmp.Or(strings.Join(policy.Recipients, ", "), "no key of the cluster's, so only to the keys of whoever takes one"))
			if policy.EveryHours == 0 {
				p.row("Schedule", "none")
			} else {
				p.row("Schedule", fmt.Sprintf("every %s, keeping %d", schema.Count(policy.EveryHours, "hour"), policy.Keep))
			}
			if last := policy.Last; last != nil {
				p.row("Last, verified", grouped.Sprintf("%s, %d bytes in %s on server %s", s.local(last.Taken), last.Bytes, last.Path, last.Server))
			}
			if policy.Failure != "" {
				p.row("Failing", policy.Failure)
			}
		})
	}))
	command.Flags().StringSliceVar(&given.Recipients, "recipient", nil, "the public `keys` to which every backup is encrypted")
	command.Flags().IntVar(&given.EveryHours, "every-hours", 0, "how often the cluster takes one, up to 24; 0 for never")
	command.Flags().IntVar(&given.Keep, "keep", 0, "how many to keep in a server's directory backups/ (default 14)")
	return offFlag(command, &off, "recipient", "every-hours", "keep")
}

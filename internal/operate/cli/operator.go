package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/schema"
)

func newOperatorCommand() *cobra.Command {
	return family("operator", "Manage who may view, operate and administer",
		timed(&cobra.Command{Use: "list", Short: "List operators"}, listOperators),
		newOperatorAddCommand(), newOperatorRecoverCommand(),
		changing(&cobra.Command{Use: "remove NAME", Short: "End an operator's access"}, func(s *session, args []string) error {
			return s.done(s.change().RemoveOperator(s.ctx, args[0]), "%s has no access any more.", args[0])
		}),
	)
}

func listOperators(s *session, _ []string) error {
	operators, err := s.Operators(s.ctx)
	return s.show(operators, err, func(p page) {
		p.heading("OPERATOR", "ROLE", "TOKEN EXPIRES")
		for _, operator := range operators {
			p.row(operator.Name, operator.Role, s.format(operator.Expires, "2 Jan 2006 15:04 MST"))
		}
	})
}

// newOperator is what 'operator add' is given.
type newOperator struct{ role, profile, tokenFile string }

func newOperatorAddCommand() *cobra.Command {
	var given newOperator
	command := changing(&cobra.Command{Use: "add NAME", Short: "Add an operator, or give one a new role and token"}, revealing(given.add))
	flags := command.Flags()
	flags.StringVar(&given.role, "role", "", "metrics, viewer, operator or admin; or for one job, feeds, backup, agent or billing")
	flags.String("expires", "", "the `time` at which the token stops working, such as 2027-04-01 or +12h (default never)")
	flags.StringVarP(&given.profile, "out", "o", "", "write their profile to this `file` instead of printing the token")
	flags.StringVar(&given.tokenFile, "token-out", "", "write just the token to this `file`, as Prometheus wants it")
	command.MarkFlagsMutuallyExclusive("out", "token-out")
	roles := []string{string(schema.RoleMetrics), string(schema.RoleViewer), string(schema.RoleOperator), string(schema.RoleAdmin)}
	for _, role := range schema.NarrowRoles {
		roles = append(roles, string(role))
	}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("role", cobra.FixedCompletions(roles, cobra.ShellCompDirectiveNoFileComp)))
	return required(command, "role")
}

func (n *newOperator) add(s *session, args []string) (err error) {
	operator := schema.Operator{Name: args[0], Role: schema.Role(n.role)}
	if _, err := s.readClock(); unlessTokenEnded(err) != nil {
		return err
	}
	if operator.Expires, err = s.moment("expires"); err != nil {
		return err
	}
	cluster, err := s.Cluster(s.ctx) // before the caller's own token may end
	if unlessTokenEnded(err) != nil {
		return err
	}
	added, err := s.change().PutOperator(s.ctx, operator)
	if err != nil {
		return err
	}
	var saveErr error
	if n.profile != "" {
		config := s.config
		config.Token, config.Servers = added.Token, presentServers(config.Servers, cluster.Members)
		saveErr = config.Save(n.profile)
	} else if n.tokenFile != "" {
		saveErr = durable.WriteFile(n.tokenFile, []byte(added.Token+"\n"))
	}
	if file := cmp.Or(n.profile, n.tokenFile); file != "" && saveErr == nil {
		return s.done(nil, "%s has the role %s. Give them %s, which is as secret as a password.", added.Name, added.Role, file)
	}
	// The old token has ended, so the new one is shown if it cannot be saved.
	if err := s.keepPrivate(); err != nil {
		return errors.Join(saveErr, err)
	}
	return cmp.Or(saveErr, s.show(added, nil, func(p page) {
		p.line("%s has the role %s. This token is shown only once:", added.Name, added.Role)
		p.row(added.Token)
	}))
}

// unlessTokenEnded passes over the refusal of a token, which may still repeat the request that replaced it.
func unlessTokenEnded(err error) error {
	if schema.CodeOf(err) == schema.Unauthenticated {
		return nil
	}
	return err
}

// presentServers brings a profile's servers up to date. One that names no member by
// its own address goes by a proxy or by other names, which only its writer knows.
func presentServers(known []string, members []schema.Member) []string {
	var present []string
	for _, m := range members {
		present = append(present, m.URL)
	}
	if !slices.ContainsFunc(known, func(server string) bool { return slices.Contains(present, server) }) {
		return known
	}
	if slices.Contains(present, "") { // one has not been heard, and may be among those known
		present = append(present, known...)
	}
	slices.Sort(present)
	return slices.DeleteFunc(slices.Compact(present), func(server string) bool { return server == "" })
}

func newOperatorRecoverCommand() *cobra.Command {
	var dir, out string
	command := &cobra.Command{
		Use: "recover NAME", Short: "On a running server's host, make NAME an admin with a new token", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			profile, err := recoverAdmin(command.Context(), dir, args[0])
			if err == nil {
				err = profile.Save(out)
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s is an admin, with the profile %s.\n", args[0], out)
			}
			return err
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the server's `directory`")
	command.Flags().StringVarP(&out, "out", "o", "", "write the profile to this `file`")
	return required(command, "dir", "out")
}

func recoverAdmin(ctx context.Context, dir, name string) (_ client.Config, err error) {
	profile, end, err := setup.BeginRecovery(dir)
	if err != nil {
		return profile, err
	}
	defer func() { err = errors.Join(err, end()) }()
	server, err := client.New(profile)
	if err != nil {
		return profile, err
	}
	defer server.Close()
	cluster, err := server.Cluster(ctx)
	if err != nil {
		return profile, err
	}
	added, err := server.PutOperator(ctx, schema.Operator{Name: name, Role: schema.RoleAdmin})
	profile.Token, profile.Servers = added.Token, presentServers(profile.Servers, cluster.Members)
	return profile, err
}

func newSettingsCommand() *cobra.Command {
	var typed schema.Settings
	command := changing(&cobra.Command{Use: "settings", Short: "Show the cluster's options, after changing any that are given"}, func(s *session, _ []string) error {
		before, err := s.Settings(s.ctx)
		if err != nil {
			return err
		}
		settings, given := before, s.command.Flags().Changed
		if given("time-zone") {
			settings.TimeZone = typed.TimeZone
		}
		if given("alarm-webhook") {
			settings.AlarmWebhook = typed.AlarmWebhook
		}
		if given("retention-days") {
			settings.RetentionDays = typed.RetentionDays
		}
		if schema.ShortensRetention(before.RetentionDays, settings.RetentionDays) {
			const warning = "In a day, events, settlements and operators' actions that are over %d days old will be erased for good."
			if err := s.confirmThat(warning, settings.RetentionDays); err != nil {
				return err
			}
		}
		if settings != before {
			settings.TimeZone = cmp.Or(settings.TimeZone, "UTC")
			s.shown = before.Version
			err = s.change().ConfirmSettings(s.ctx, settings)
			settings.Version = 0 // it has a new one
		}
		return s.show(settings, err, func(p page) { writeSettings(p, settings) })
	})
	command.Flags().StringVar(&typed.TimeZone, "time-zone", "", "the `zone` in which times are shown and typed, such as America/New_York")
	command.Flags().StringVar(&typed.AlarmWebhook, "alarm-webhook", "", "a `URL` that is sent each new alarm; '' for none")
	command.Flags().IntVar(&typed.RetentionDays, "retention-days", 0, "how long the record is kept; 0 is for ever. A shorter one takes effect after a day")
	return confirming(command)
}

func writeSettings(p page, settings schema.Settings) {
	retention := "for ever"
	if settings.RetentionDays > 0 {
		retention = grouped.Sprintf("%d days", settings.RetentionDays)
	}
	p.row("Time zone", cmp.Or(settings.TimeZone, "UTC"))
	p.row("Alarm webhook", cmp.Or(settings.AlarmWebhook, "none"))
	p.row("Record kept", retention)
}

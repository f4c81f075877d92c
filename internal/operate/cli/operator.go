package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/schema"
)

func newOperatorCommand() *cobra.Command {
	return family("operator", "Manage who may view, operate and administer",
		remote(&cobra.Command{Use: "list", Short: "List operators"}, listOperators),
		newOperatorAddCommand(), newOperatorRecoverCommand(),
		changing(&cobra.Command{Use: "remove NAME", Short: "End an operator's access"}, func(s *session, args []string) error {
			return s.done(s.RemoveOperator(s.ctx, args[0]), "%s has no access any more.", args[0])
		}),
	)
}

func listOperators(s *session, _ []string) error {
	operators, err := s.Operators(s.ctx)
	return s.show(operators, err, func(p page) {
		p.heading("OPERATOR", "ROLE")
		for _, operator := range operators {
			p.row(operator.Name, operator.Role)
		}
	})
}

func newOperatorAddCommand() *cobra.Command {
	var role, profile string
	command := changing(&cobra.Command{Use: "add NAME", Short: "Add an operator, or give one a new role and token"}, func(s *session, args []string) error {
		added, err := s.PutOperator(s.ctx, schema.Operator{Name: args[0], Role: schema.Role(role)})
		if err != nil {
			return err
		}
		// The old token has ended, so the new one is shown if it cannot be saved.
		var saveErr error
		if profile != "" {
			config := s.config
			config.Token = added.Token
			if saveErr = config.Save(profile); saveErr == nil {
				return s.done(nil, "%s has the role %s. Give them %s, which is as secret as a password.", added.Name, added.Role, profile)
			}
		}
		return cmp.Or(saveErr, s.show(added, nil, func(p page) {
			p.line("%s has the role %s. This token is shown only once:", added.Name, added.Role)
			p.row(added.Token)
		}))
	})
	command.Flags().StringVar(&role, "role", "", "viewer, operator or admin")
	command.Flags().StringVarP(&profile, "out", "o", "", "write their profile to this `file` instead of printing the token")
	roles := []string{string(schema.RoleViewer), string(schema.RoleOperator), string(schema.RoleAdmin)}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("role", cobra.FixedCompletions(roles, cobra.ShellCompDirectiveNoFileComp)))
	return required(command, "role")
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
				fmt.Fprintf(command.OutOrStdout(), "%s is an admin, with the profile %s. It names only this server, so add the others to it.\n", args[0], out)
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
	added, err := server.PutOperator(ctx, schema.Operator{Name: name, Role: schema.RoleAdmin})
	profile.Token = added.Token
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
			err = s.Expecting(before.Version).ConfirmSettings(s.ctx, settings)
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

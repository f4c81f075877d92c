package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/schema"
)

// completing offers, for a command's first argument, the names that list finds in the cluster.
func completing(command *cobra.Command, list func(*session) ([]string, error)) *cobra.Command {
	command.ValidArgsFunction = func(command *cobra.Command, args []string, partial string) ([]string, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return completions(list)(command, args, partial)
	}
	return command
}

func completions(list func(*session) ([]string, error)) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		s, err := connect(command)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		defer s.Close()
		var cancel context.CancelFunc
		s.ctx, cancel = context.WithTimeout(s.ctx, 2*time.Second)
		defer cancel()
		names, err := list(s)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// scopeFlag adds --scope, which completes to the fleet's regions and feeders.
func scopeFlag(command *cobra.Command, scope *schema.Scope) {
	command.Flags().StringSliceVar((*[]string)(scope), "scope", nil, "region and feeder `names` (default the whole fleet)")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("scope", completions(func(s *session) ([]string, error) {
		fleet, err := s.Fleet(s.ctx)
		var names []string
		for _, feeder := range fleet.Feeders {
			names = append(names, feeder.Name, cmp.Or(feeder.Region, feeder.Name))
		}
		slices.Sort(names)
		return slices.Compact(names), err
	})))
}

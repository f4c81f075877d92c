// Package cli is the rebound command. Each file holds one family of commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// The groups in which help lists commands.
const (
	groupOperate  = "operate"
	groupAdmin    = "admin"
	groupRun      = "run"
	groupSimulate = "simulate"
)

// families holds the constructors of the top-level commands.
var families []func() *cobra.Command

// register adds a top-level command to a group of the help. A command's file calls it from init.
func register(group string, build func() *cobra.Command) {
	families = append(families, func() *cobra.Command {
		command := build()
		command.GroupID = group
		return command
	})
}

// exitError is an error that ends the program with a status of its own. Any other gives 1.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

// Run runs one command line, and returns its exit status. Ending ctx asks the command to stop.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "rebound:", err)
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	return 1
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "rebound",
		Short:         "Cut peaks with heat pumps, thermostats and batteries, without overloading a transformer afterwards",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return exitError{2, fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())}
	})
	root.AddGroup(
		&cobra.Group{ID: groupOperate, Title: "Control room:"},
		&cobra.Group{ID: groupAdmin, Title: "Administration:"},
		&cobra.Group{ID: groupRun, Title: "Running servers:"},
		&cobra.Group{ID: groupSimulate, Title: "Simulation and testing:"},
	)
	for _, build := range families {
		root.AddCommand(build())
	}
	return root
}

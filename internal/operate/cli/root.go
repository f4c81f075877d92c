// Package cli is the rebound command. Each file holds one family of commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/nodelog"
	"northmere.example/rebound/internal/base/wire"
	hubcommand "northmere.example/rebound/internal/hub/command"
	"northmere.example/rebound/internal/operate/screen"
)

// exitError is an error that ends the program with a status of its own. Any other gives 1.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

// Run runs one command line, and returns its exit status. Ending ctx asks the command to stop.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	stdout, stderr = &screen.Writer{To: stdout}, &screen.Writer{To: stderr}
	root := newRoot()
	root.SetArgs(args)
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return refuseSecondValues(command, args) }
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	nodelog.WriteLast(stderr, "rebound: "+err.Error())
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	return 1
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "rebound",
		Short:         "Cut peaks with heat pumps, thermostats, batteries, water heaters and cars, without overloading a transformer afterwards",
		Version:       fmt.Sprintf("%s (formats %d to %d)", build.This().Version, wire.OldestRunning, build.This().Format),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return exitError{2, fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())}
	})
	// A script need not know which commands ask. Those that do have a flag of their own by this name, and list it.
	root.PersistentFlags().BoolP("yes", "y", false, "go ahead without asking")
	root.PersistentFlags().Lookup("yes").Hidden = true
	addGroup(root, "Control room:",
		newAlarmCommand(), newConsoleCommand(), newEventCommand(), newFreezeCommand(), newHomeCommand(),
		newLiveCommand(), newPreviewCommand(), newProtectCommand(), newQualityCommand(), newRatingCommand(), newRecordCommand(), newStatusCommand(), newTransformerCommand(), newUnfreezeCommand(),
	)
	addGroup(root, "Programmes and pay:", newAccountCommand(), newCapacityCommand(), newProgrammeCommand(), newStatementCommand(), newWeekCommand())
	addGroup(root, "Administration:",
		newClusterCommand(), newCredentialCommand(), newFleetCommand(), newLoginCommand(), newNoticesCommand(), newOperatorCommand(), newSettingsCommand(), newSignOnCommand(),
	)
	addGroup(root, "Running servers:",
		newBackupCommand(), newBridgeCommand(), newDevCommand(), newGatewayCommand(), newWorkerCommand(), newInitCommand(), newJoinCommand(), newRestoreCommand(),
		newServerCommand(),
	)
	addGroup(root, "In the home:", hubcommand.New("hub"))
	addGroup(root, "Simulation and testing:",
		newDemoCommand(), newDeviceCommand(), newEstimateCommand(), newSimCommand(),
	)
	return root
}

// addGroup adds commands that the help lists under one title.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

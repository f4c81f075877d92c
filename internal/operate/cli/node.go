package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/nodelog"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/server"
)

// statusRemoved tells a supervisor that starting the server again is of no use.
const statusRemoved = 3

func newServerCommand() *cobra.Command {
	return nodeCommand("server", "Run a server, which includes a gateway and a worker", defaultClusterDir+"/"+defaultServerName, server.Run)
}

func newGatewayCommand() *cobra.Command {
	return nodeCommand("gateway", "Run a gateway, which holds device connections and no state", "", server.RunGateway)
}

func newWorkerCommand() *cobra.Command {
	return nodeCommand("worker", "Run a worker, which plans for the shards that it is given and stores nothing", "", server.RunWorker)
}

func nodeCommand(use, short, defaultDir string, run func(context.Context, string, *slog.Logger) error) *cobra.Command {
	var dir, traceDir string
	var level slog.Level
	var asJSON, stopWithStdin bool
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			if stopWithStdin {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin()) // an error ends it too
					stop()
				}()
			}
			slog.SetDefault(nodelog.New(command.ErrOrStderr(), level, asJSON))
			err := run(trace.Into(ctx, traceDir), dir, slog.Default())
			if errors.Is(err, server.ErrRemoved) {
				return exitError{statusRemoved, err}
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&dir, "dir", defaultDir, fmt.Sprintf("the %s's `directory`, from init or join", use))
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&traceDir, "trace", "", "record where its time goes into this `directory`, for 'rebound sim phases'")
	flags.BoolVar(&asJSON, "json", false, "log JSON lines")
	flags.BoolVar(&stopWithStdin, "stop-with-stdin", false, "stop when standard input closes, so as not to outlive a parent process")
	if defaultDir == "" {
		return required(command, "dir")
	}
	return command
}

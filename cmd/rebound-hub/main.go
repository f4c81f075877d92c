// Command rebound-hub is `rebound hub` alone, for a computer too small for the whole program.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"northmere.example/rebound/internal/base/build"
	"northmere.example/rebound/internal/base/nodelog"
	"northmere.example/rebound/internal/hub/command"
	"northmere.example/rebound/internal/operate/screen"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := command.New("rebound-hub")
	root.Version, root.SilenceUsage, root.SilenceErrors = build.This().Version, true, true
	root.SetOut(&screen.Writer{To: os.Stdout})
	root.SetErr(&screen.Writer{To: os.Stderr})
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		nodelog.WriteLast(root.ErrOrStderr(), "rebound-hub: "+err.Error())
		os.Exit(1)
	}
}

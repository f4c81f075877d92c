// Command rebound is the dispatcher, its operator's tool and its simulator.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"northmere.example/rebound/internal/operate/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}

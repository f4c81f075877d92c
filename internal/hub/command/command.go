// Package command is the hub's command line, which both `rebound hub` and rebound-hub offer.
package command

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"northmere.example/rebound/internal/base/nodelog"
	"northmere.example/rebound/internal/hub"
)

// New returns the family of commands, under a name.
func New(name string) *cobra.Command {
	root := &cobra.Command{
		Use: name, Short: "Drive the thermostats and other devices that a home already has", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	root.PersistentFlags().String("dir", "rebound-home", "the hub's folder")
	root.AddCommand(newInit(), newList(), newPair(), newRun(), newStatus(), newOverride(), newReadyBy(), newCards(), newUnpair())
	return root
}

func dirOf(command *cobra.Command) hub.Dir { return hub.Dir(command.Flag("dir").Value.String()) }

func newRun() *cobra.Command {
	return &cobra.Command{
		Use: "run", Short: "Drive the paired devices until stopped", Args: cobra.NoArgs,
		Long: "Drive the paired devices. It takes up new settings and pairings as it runs.\nWhen it is stopped, it gives each device its resident's own setting.",
		RunE: func(command *cobra.Command, _ []string) error {
			return hub.Run(command.Context(), dirOf(command), hub.ThisMachine(), nodelog.New(command.ErrOrStderr(), slog.LevelInfo, false))
		},
	}
}

// readFile returns the text of the file that a flag names, however an editor has saved it. A dash is standard input.
func readFile(command *cobra.Command, flag string) (string, error) {
	const most = 16 << 20
	from, path := command.InOrStdin(), command.Flag(flag).Value.String()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", fmt.Errorf("--%s: %w", flag, err)
		}
		defer file.Close()
		from = file
	}
	limited := &io.LimitedReader{R: from, N: most}
	text, err := io.ReadAll(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)))
	if limited.N == 0 {
		return "", fmt.Errorf("--%s: %s has %d MiB or more; give only what this home needs", flag, path, most>>20)
	}
	if err != nil {
		return "", fmt.Errorf("--%s: %w", flag, err)
	}
	return strings.TrimSpace(string(text)), nil
}

// printTable lines up rows. A cell is one line, whatever a device calls itself.
func printTable(to io.Writer, rows [][]string) error {
	columns := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			row[i] = strings.Join(strings.Fields(cell), " ")
		}
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	return columns.Flush()
}

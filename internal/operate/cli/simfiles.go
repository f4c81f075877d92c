package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/verify/sim/estimate"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/scenarios"
)

func newSimListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list [NAME]",
		Short: "List the built-in scenarios, or print one",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) == 0 {
				return writePage(command.OutOrStdout(), listScenarios)
			}
			text, err := scenarios.Files.ReadFile(args[0] + ".yaml")
			if err != nil {
				return exitError{2, fmt.Errorf("no built-in scenario is called %q; 'rebound sim list' shows their names", args[0])}
			}
			_, err = command.OutOrStdout().Write(text)
			return err
		},
	}
}

// listScenarios describes each by the first sentence of the comment that opens its file.
func listScenarios(p page) {
	p.heading("NAME", "WHAT IT TRIES")
	for _, name := range scenario.BuiltInNames() {
		text, _ := scenarios.Files.ReadFile(name + ".yaml") // it was just listed
		var comment string
		for line := range strings.Lines(string(text)) {
			words, isComment := strings.CutPrefix(line, "#")
			if !isComment {
				break
			}
			comment += strings.TrimSpace(words) + " "
		}
		sentence, _, _ := strings.Cut(comment, ". ")
		p.row(name, cmp.Or(sentence, "-"))
	}
}

func newSimExportCommand() *cobra.Command {
	var out string
	var options scenario.Options
	command := &cobra.Command{
		Use:   "export NAME|FILE --out DIR",
		Short: "Write a scenario's fleet, weather and history as the files that a utility would import",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if out == "" || options.Scale <= 0 {
				return exitError{2, errors.New("name an output directory with --out, and give any --scale above 0")}
			}
			s, err := scenario.Load(args[0], options)
			if err != nil {
				return exitError{2, err}
			}
			if err := os.MkdirAll(out, 0o755); err != nil {
				return exitError{2, fmt.Errorf("--out: %w", err)}
			}
			files := estimate.FilesOf(world.New(s))
			for _, table := range slices.Sorted(maps.Keys(files)) {
				path := filepath.Join(out, flagOf(table)+".csv")
				if err := os.WriteFile(path, files[table], 0o644); err != nil {
					return err
				}
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return nil
		},
	}
	command.Flags().StringVar(&out, "out", "", "directory for the files")
	command.Flags().Float64Var(&options.Scale, "scale", 1, "multiply the size of the grid")
	return command
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseSecondValues refuses a command line on which a flag that takes one value is given two, of which it would drop the first.
// What follows --first-sent was printed for a repeat, and is meant to replace the times that were typed.
func refuseSecondValues(command *cobra.Command, args []string) (err error) {
	given, repeat := map[string]string{}, false
	// The command has already been parsed, so any other fault has been reported.
	_ = command.Flags().ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, list := flag.Value.(pflag.SliceValue)
		list = list || flag.Value.Type() == "stringToString"
		if first, seen := given[flag.Name]; seen && first != value && !list && !repeat {
			err = exitError{2, fmt.Errorf("--%s takes one value, and was given both %q and %q", flag.Name, first, value)}
		}
		given[flag.Name], repeat = value, repeat || flag.Name == "first-sent"
		return nil
	})
	return err
}

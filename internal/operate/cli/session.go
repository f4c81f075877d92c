package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/localtime"
	"northmere.example/rebound/schema"
)

const defaultProfile = "rebound-data/admin.json"

// session is one command's connection to a cluster, and to its user.
type session struct {
	*client.Client
	ctx     context.Context
	command *cobra.Command
	config  client.Config
	out     io.Writer
	json    bool

	// zone and now are the cluster's, unless unsure. readClock sets them.
	zone   *time.Location
	now    time.Time
	unsure bool

	// The rest is for a command that is changing. shown is the version of what it read or showed, and resolved has flags with their times.
	requestID string
	firstSent time.Time
	shown     schema.Version
	resolved  []string
}

// remote makes command one that calls a cluster.
func remote(command *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	flags := command.Flags()
	flags.String("profile", "", "`file` that names the servers and holds your token (default $REBOUND_PROFILE, or "+defaultProfile+")")
	flags.StringSlice("server", nil, "server `URL`s to use in place of the profile's")
	flags.Bool("json", false, "print JSON")
	// The usage line names each argument in capitals, and an optional one in brackets.
	names := strings.Fields(command.Use)[1:]
	command.Args = func(command *cobra.Command, args []string) error {
		optional := strings.Count(command.Use, "[")
		if len(args) < len(names)-optional || len(args) > len(names) && !strings.Contains(command.Use, "...") {
			return exitError{2, fmt.Errorf("usage: %s", command.UseLine())}
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := checkNoneBlank(command, args); err != nil {
			return exitError{2, err}
		}
		s, err := connect(command)
		if err != nil {
			return err
		}
		defer s.Close()
		err = run(s, args)
		if len(args) > 0 && schema.CodeOf(err) == schema.NotFound {
			return s.suggest(err, names[0], args[0])
		}
		return err
	}
	return command
}

// suggest adds to a failure the ids that are like an unknown HOME or TRANSFORMER. It never acts on a guess.
func (s *session) suggest(failure error, kind, id string) error {
	var alike []string
	if kind == "HOME" || kind == "TRANSFORMER" {
		found, _ := s.Search(s.ctx, id) // without them, the failure stands as it is
		if alike = found.Homes; kind == "TRANSFORMER" {
			alike = found.Transformers
		}
	}
	if len(alike) == 0 || slices.Contains(alike, id) {
		return failure
	}
	return fmt.Errorf("%w; ids like it: %s", failure, schema.Some(alike))
}

// mayBeBlank are the flags for which an empty text means just that.
var mayBeBlank = []string{"alarm-webhook", "name", "reason"}

// checkNoneBlank refuses what a script's empty variable leaves. Taken as absent, it would widen the command to every opt-out, or the whole fleet.
func checkNoneBlank(command *cobra.Command, args []string) (err error) {
	blank := func(text string) bool { return strings.TrimSpace(text) == "" }
	if slices.ContainsFunc(args, blank) {
		return fmt.Errorf("an argument is empty; usage: %s", command.UseLine())
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		if (len(values) == 0 || slices.ContainsFunc(values, blank)) && !slices.Contains(mayBeBlank, flag.Name) {
			err = fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// timed is remote for a command that reads or shows times.
func timed(command *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	return remote(command, withClock(run))
}

func withClock(run func(s *session, args []string) error) func(*session, []string) error {
	return func(s *session, args []string) error {
		if _, err := s.readClock(); err != nil {
			return err
		}
		return run(s, args)
	}
}

// family returns a command that only holds others.
func family(use, short string, members ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(members...)
	return command
}

// required marks flags that must be given.
func required(command *cobra.Command, flags ...string) *cobra.Command {
	for _, flag := range flags {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
	return command
}

func profilePath(command *cobra.Command) string {
	return cmp.Or(command.Flags().Lookup("profile").Value.String(), ownProfilePath())
}

func ownProfilePath() string { return cmp.Or(os.Getenv("REBOUND_PROFILE"), defaultProfile) }

func connect(command *cobra.Command) (*session, error) {
	flags, path := command.Flags(), profilePath(command)
	config, err := client.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no profile at %s; name yours with --profile or REBOUND_PROFILE, or start a cluster with 'rebound dev'", path)
	}
	if err != nil {
		return nil, err
	}
	if servers, _ := flags.GetStringSlice("server"); len(servers) > 0 {
		config.Servers = servers
	}
	s := &session{ctx: command.Context(), command: command, config: config, out: command.OutOrStdout(), zone: time.UTC}
	s.json, _ = flags.GetBool("json")
	s.Client, err = client.New(config)
	return s, err
}

func (s *session) readClock() (schema.Status, error) {
	status, err := s.Status(s.ctx)
	if err != nil {
		return status, err
	}
	s.now, s.unsure = status.Now, status.TimeUnsure
	if status.TimeZone != "" {
		var offsets []localtime.Offset
		for _, offset := range status.ZoneOffsets {
			offsets = append(offsets, localtime.Offset(offset))
		}
		s.zone, err = localtime.Following(status.TimeZone, offsets)
	}
	return status, err
}

// confirming gives a command the flag that confirm looks at.
func confirming(command *cobra.Command) *cobra.Command {
	command.Flags().BoolP("yes", "y", false, "go ahead without asking")
	return command
}

func (s *session) yes() bool {
	yes, _ := s.command.Flags().GetBool("yes")
	return yes
}

// confirm shows what consequences writes and asks to go on, unless --yes was given.
func (s *session) confirm(consequences func(w io.Writer) error) error {
	if s.yes() {
		return nil
	}
	prompt := s.command.ErrOrStderr()
	if err := consequences(prompt); err != nil {
		return err
	}
	fmt.Fprint(prompt, "Go ahead? [y/N] ")
	answered := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(s.command.InOrStdin()).ReadString('\n') // no input is no
		answered <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answered:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-s.ctx.Done():
	}
	return errors.New("nothing was changed; answer y, or pass --yes")
}

// confirmThat is confirm for consequences that are one sentence.
func (s *session) confirmThat(format string, args ...any) error {
	return s.confirm(saying(nil, format, args...))
}

// saying returns consequences that are one sentence. look, unless nil, comes first, and sets what is shown.
func saying(look func() error, format string, args ...any) func(io.Writer) error {
	return func(w io.Writer) (err error) {
		if look != nil {
			err = look()
		}
		if err == nil {
			_, err = fmt.Fprintf(w, format+"\n", args...)
		}
		return err
	}
}

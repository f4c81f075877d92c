package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/bridge"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/schema"
)

func newBridgeCommand() *cobra.Command {
	command := nodeCommand("bridge", "Run a bridge, which reaches thermostats through their makers' clouds; invite it as a gateway", "", server.RunBridge)
	command.AddCommand(newBridgeAccountCommand())
	return command
}

// accountEdit is what is given of a bridge's account.
type accountEdit struct {
	bridge.Settings
	dir, thermostats, passwords, secret string
}

func newBridgeAccountCommand() *cobra.Command {
	var e accountEdit
	command := &cobra.Command{
		Use: "account NAME", Short: "Add an account in a maker's cloud to a bridge, or change what is given", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error { return e.apply(command, args[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&e.dir, "dir", "", "the bridge's `directory`, from join")
	flags.StringVar(&e.Driver, "driver", "", "the `name` of the maker's interface: "+bridge.DriverNames)
	flags.StringVar(&e.URL, "url", "", "the `address` of ecobee's API")
	flags.StringVar(&e.Set, "set", "", "ecobee's management `set` that has the thermostats (default /)")
	flags.StringVar(&e.Listen, "listen", "", "the `host:port` at which to serve an OpenADR client")
	flags.StringVar(&e.Fingerprint, "fingerprint", "", "the SHA-256 `digest` of that client's certificate")
	flags.Float64Var(&e.RequestsPerMin, "requests-per-min", 0, "the allowance that the maker has agreed to; for OpenADR, the events that it can pass on")
	flags.IntVar(&e.AtOnce, "at-once", 0, "the most requests that may be open (default 2)")
	flags.Float64Var(&e.StepF, "step-f", 0, "the step of the thermostats' setpoints, in `degrees` Fahrenheit (default 0.1)")
	flags.StringVar(&e.thermostats, "thermostats", "", "CSV `file` with the columns device_id, thermostat_id, variable_speed")
	flags.StringVar(&e.passwords, "passwords", "", "the output of 'rebound credential export', as a `file`; - reads standard input")
	flags.StringVar(&e.secret, "secret-file", "", "`file` with ecobee's tokens, or with an OpenADR server's certificate and key; - reads standard input")
	return required(command, "dir")
}

func (e *accountEdit) apply(command *cobra.Command, name string) error {
	config, err := setup.LoadConfig(e.dir)
	if err != nil {
		return err
	}
	if config.Role != identity.Gateway {
		return fmt.Errorf("%s belongs to a %s; invite a bridge with 'rebound cluster add --gateway', and join into a new directory", e.dir, config.Role)
	}
	folder, err := bridge.FolderOf(e.dir, name)
	if err != nil {
		return exitError{2, err}
	}
	s, err := folder.Load()
	if err != nil {
		return err
	}
	for flag, take := range map[string]func(){
		"driver": func() { s.Driver = e.Driver }, "url": func() { s.URL = e.URL }, "set": func() { s.Set = e.Set }, "step-f": func() { s.StepF = e.StepF },
		"requests-per-min": func() { s.RequestsPerMin = e.RequestsPerMin }, "at-once": func() { s.AtOnce = e.AtOnce },
		"listen": func() { s.Listen = e.Listen }, "fingerprint": func() { s.Fingerprint = e.Fingerprint },
	} {
		if command.Flags().Changed(flag) {
			take()
		}
	}
	var secret []byte
	for _, file := range []struct {
		path string
		take func([]byte) error
	}{{e.thermostats, s.ListThermostats}, {e.passwords, s.TakePasswords}, {e.secret, func(text []byte) error { secret = text; return nil }}} {
		if err := takeFile(command.InOrStdin(), file.path, file.take); err != nil {
			return err
		}
	}
	if err := folder.Save(s, secret); err != nil {
		return exitError{2, err}
	}
	fmt.Fprintf(command.OutOrStdout(), "Account %s has %s, and may make %g requests a minute. Start the bridge, or restart it:\n  rebound bridge --dir %s\n",
		name, schema.Count(len(s.Thermostats), "thermostat"), s.RequestsPerMin, e.dir)
	return nil
}

// takeFile passes on the contents of a file, or of standard input for "-", or does nothing for "".
func takeFile(stdin io.Reader, path string, take func([]byte) error) (err error) {
	var text []byte
	switch path {
	case "":
		return nil
	case "-":
		text, err = io.ReadAll(stdin)
	default:
		text, err = os.ReadFile(path)
	}
	if err != nil {
		return err
	}
	if err := take(text); err != nil {
		return exitError{2, fmt.Errorf("%s: %w", path, err)}
	}
	return nil
}

package command

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/hub"
)

// setting is a flag of init, and where its value goes.
type setting struct {
	flag, usage string
	inFile      bool
	place       func(*hub.Config) *string
}

var settings = []setting{
	{"ca", "the cluster's ca.pem", true, func(c *hub.Config) *string { return &c.Authority }},
	{"zigbee2mqtt", "Zigbee2MQTT's broker and base topic, as mqtt://USER@localhost:1883/zigbee2mqtt", false, func(c *hub.Config) *string { return &c.Zigbee.URL }},
	{"zigbee2mqtt-password-file", "a file with that user's password", true, func(c *hub.Config) *string { return &c.Zigbee.Password }},
	{"ocpp", "where car chargers connect: this computer's address in the home and a port, as 192.168.1.20:9000", false, func(c *hub.Config) *string { return &c.OCPP.Listen }},
	{"ocpp-certificate", "a certificate that the chargers trust, to serve them by wss", true, func(c *hub.Config) *string { return &c.OCPP.Certificate }},
	{"ocpp-key", "its key", true, func(c *hub.Config) *string { return &c.OCPP.Key }},
	{"sunspec", "batteries' inverters, as HOST:502/UNIT/METER_UNIT with commas between", false, func(c *hub.Config) *string { return &c.SunSpec }},
	{"home-assistant", "Home Assistant's address, as http://homeassistant.local:8123", false, func(c *hub.Config) *string { return &c.HomeAssistant.URL }},
	{"home-assistant-token-file", "a file with a long-lived access token", true, func(c *hub.Config) *string { return &c.HomeAssistant.Token }},
}

func newInit() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Say where the dispatcher and the home's devices are", Args: cobra.NoArgs,
		Long: "Say where the dispatcher and the home's devices are. Run it again to change any setting; the others stay.\nAn empty value clears one.",
		RunE: func(command *cobra.Command, _ []string) error { return runInit(command) },
	}
	command.Flags().StringSlice("gateways", nil, "the dispatcher's gateways, as HOST:PORT with commas between")
	for _, s := range settings {
		command.Flags().String(s.flag, "", s.usage)
	}
	return command
}

func runInit(command *cobra.Command) error {
	dir, flags := dirOf(command), command.Flags()
	if _, err := os.Stat(string(dir)); errors.Is(err, fs.ErrNotExist) {
		if err := durable.MkdirAll(string(dir)); err != nil {
			return err
		}
		defer os.Remove(string(dir)) // which it is only if nothing was saved in it
	}
	config, done, err := dir.Edit()
	defer done()
	if err != nil && !errors.Is(err, hub.ErrNoHub) {
		return err
	}
	if flags.Changed("gateways") {
		config.Gateways, _ = flags.GetStringSlice("gateways")
	}
	for _, s := range settings {
		if value := command.Flag(s.flag).Value.String(); s.inFile && value != "" {
			if *s.place(&config), err = readFile(command, s.flag); err != nil {
				return err
			}
		} else if flags.Changed(s.flag) {
			*s.place(&config) = value
		}
	}
	dialer, err := config.Dialer()
	if err != nil {
		return err
	}
	dialer.Close()
	seen, err := look(command, &config)
	if err == nil && flags.Changed(hub.SunSpec) {
		err = followInverters(&config, seen)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := dir.Save(&config); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "The settings are in %s.\n", dir)
	return printSeen(command, &config, seen)
}

// followInverters gives each paired battery the address at which its serial number is now found.
func followInverters(config *hub.Config, seen []hub.Seen) error {
	for i := range config.Devices {
		p := &config.Devices[i]
		if p.Driver != hub.SunSpec || slices.ContainsFunc(seen, func(s hub.Seen) bool { return pairedTo(config, &s) == i }) {
			continue
		}
		same := slices.DeleteFunc(slices.Clone(seen), func(s hub.Seen) bool { return s.Driver != p.Driver || s.Name != p.Name || pairedTo(config, &s) >= 0 })
		if len(same) != 1 {
			return fmt.Errorf("%s is paired at %s, and no one inverter in --sunspec has its serial number; unpair it first", p.ID, p.Address)
		}
		p.Address = same[0].Address
	}
	return nil
}

func look(command *cobra.Command, config *hub.Config) ([]hub.Seen, error) {
	drivers, err := config.Connect(time.Now)
	if err != nil {
		return nil, err
	}
	defer drivers.Close()
	return drivers.List(command.Context())
}

func newList() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the devices that can be found in the home", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := dirOf(command).Load()
			if err != nil {
				return err
			}
			seen, err := look(command, &config)
			return errors.Join(printSeen(command, &config, seen), err)
		},
	}
}

func pairedTo(config *hub.Config, s *hub.Seen) int {
	return slices.IndexFunc(config.Devices, func(p hub.Pairing) bool { return p.Driver == s.Driver && p.Address == s.Address })
}

func printSeen(command *cobra.Command, config *hub.Config, seen []hub.Seen) error {
	if config.OCPP.Listen != "" {
		defer command.Println("Car chargers are not listed. Pair each by its OCPP identity, with --charger.")
	}
	if len(seen) == 0 {
		command.Println("No device was found.")
		return nil
	}
	rows := [][]string{{"NAME", "ADDRESS", "KIND", "MODEL", "STANDING"}}
	for _, s := range seen {
		standing := "can be paired"
		if i := pairedTo(config, &s); i >= 0 {
			standing = "paired as " + config.Devices[i].ID
		} else if s.Unfit != "" {
			standing = "cannot be paired: " + s.Unfit
		} else if len(s.Needs) > 0 {
			standing += " with --" + strings.Join(s.Needs, " and --")
		}
		rows = append(rows, []string{s.Name, s.Address, string(s.Kind), s.Model, standing})
	}
	return printTable(command.OutOrStdout(), rows)
}

package command

import (
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/hub"
	"northmere.example/rebound/internal/hub/driver"
)

func newPair() *cobra.Command {
	command := &cobra.Command{
		Use: "pair DEVICE", Short: "Tie a device in the home to its enrolment", Args: cobra.ExactArgs(1),
		Long: "Tie a device, given by the name or address that list shows, to its enrolment.\nGive the same ratings as in the fleet's devices file.",
		RunE: func(command *cobra.Command, args []string) error { return runPair(command, args[0]) },
	}
	command.Flags().String("id", "", "its device_id")
	command.Flags().String("password-file", "", "a file with its password, or what 'rebound credential export' wrote; - is standard input")
	command.Flags().Bool("charger", false, "DEVICE is a car charger's OCPP identity")
	command.Flags().String("charger-password-file", "", "a password for the charger to sign in with, if it cannot take one of 32 characters")
	command.Flags().String("cards", "", "the cards that may start a charge, with commas between, or any (default: the first that the charger is shown)")
	command.Flags().Bool("allow-ws", false, "let a charger that cannot use wss send its password in the clear")
	addNameplateFlags(command)
	for _, flag := range []string{"id", "password-file", "kw"} {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
	return command
}

func runPair(command *cobra.Command, name string) error {
	ctx, dir, id := command.Context(), dirOf(command), command.Flag("id").Value.String()
	config, done, err := dir.Edit()
	defer done()
	switch {
	case err != nil:
		return err
	case id == "" || len(id) > 128 || strings.ContainsAny(id, "/+#"):
		return errors.New("--id must be a device_id: up to 128 bytes, with no /, + or #")
	case slices.ContainsFunc(config.Devices, func(p hub.Pairing) bool { return p.ID == id }):
		return fmt.Errorf("--id %s is paired already; unpair it first", id)
	case len(config.Devices) >= hub.MaxDevices:
		return fmt.Errorf("a hub drives at most %d devices", hub.MaxDevices)
	}
	drivers, err := config.Connect(time.Now)
	if err != nil {
		return err
	}
	defer drivers.Close()
	isCharger, _ := command.Flags().GetBool("charger")
	seen, err := choose(ctx, &config, drivers, name, isCharger)
	if err != nil {
		return err
	}
	p := hub.Pairing{ID: id, Driver: seen.Driver, Name: seen.Name, Target: driver.Target{Address: seen.Address}}
	if err := describe(command, &seen, &p); err != nil {
		return err
	}
	if p.Password, err = readPassword(command, id); err != nil {
		return err
	}
	var authority string
	if isCharger {
		if p.Secret, err = chargerKey(command); err != nil {
			return err
		}
		if p.Access, err = chargerAccess(command); err != nil {
			return err
		}
		if authority, err = dir.SecureChargers(&config); err != nil {
			return err
		}
	} else if command.Flags().Changed("cards") || command.Flags().Changed("allow-ws") {
		return errors.New("--cards and --allow-ws are only for a charger")
	} else if err := try(ctx, drivers[p.Driver].Open(p.Target), &p); err != nil {
		return fmt.Errorf("%s cannot be paired: %w", p.Name, err)
	}
	unchecked := signIn(ctx, &config, &p)
	if errors.Is(unchecked, link.ErrRefused) {
		return fmt.Errorf("the dispatcher refused %s; check --id and --password-file, and that the device is enrolled", id)
	}
	config.Devices = append(config.Devices, p)
	if err := errors.Join(dir.Attach(&p), dir.Save(&config)); err != nil {
		return err
	}
	if command.Printf("%s is paired as %s.\n", p.Name, id); unchecked != nil {
		command.Printf("Its password could not be tried: %v. If the network is up, check --gateways and --ca.\n", unchecked)
	}
	if isCharger {
		printChargerSettings(command, &config, &p, authority)
	}
	return nil
}

func printChargerSettings(command *cobra.Command, config *hub.Config, p *hub.Pairing, authority string) {
	var root string
	if authority != "" {
		root = "  root CA   " + authority + "\n"
		if p.SecureOnly {
			command.Println("A charger that cannot take a root CA must be paired with --allow-ws.")
		} else {
			command.Println("A charger that cannot take a root CA needs ws:// for wss://. Its password then crosses the home's network in the clear.")
		}
	}
	command.Println(describeCards(p))
	command.Printf("Give the charger these, and run the hub:\n  address   %s\n%s  identity  %s\n  password  %s\n", config.OCPP.URL(), root, p.Address, p.Secret)
}

// choose finds the one device that has a name or an address.
func choose(ctx context.Context, config *hub.Config, drivers hub.Drivers, name string, isCharger bool) (hub.Seen, error) {
	var seen []hub.Seen
	var err error
	switch {
	case !isCharger:
		seen, err = drivers.List(ctx)
	case drivers[hub.OCPP] == nil:
		return hub.Seen{}, errors.New("--charger needs a place for chargers to connect; run init with --ocpp")
	case name == "" || strings.ContainsAny(name, ":/"):
		return hub.Seen{}, errors.New("a charger's identity has no : or /")
	default:
		seen = []hub.Seen{{Driver: hub.OCPP, Found: driver.Found{Address: name, Name: name, Kind: driver.Charger}}}
	}
	seen = slices.DeleteFunc(seen, func(s hub.Seen) bool { return s.Name != name && s.Address != name })
	switch {
	case len(seen) == 0:
		return hub.Seen{}, errors.Join(fmt.Errorf("no device is called %q; see what list shows", name), err)
	case len(seen) > 1:
		return hub.Seen{}, fmt.Errorf("%d devices are called %q; give an address", len(seen), name)
	case seen[0].Unfit != "":
		return hub.Seen{}, fmt.Errorf("%s cannot be paired: %s", name, seen[0].Unfit)
	}
	if i := pairedTo(config, &seen[0]); i >= 0 {
		return hub.Seen{}, fmt.Errorf("%s is paired already, as %s", name, config.Devices[i].ID)
	}
	return seen[0], nil
}

// chargerKey returns what a charger is to sign in with: by default the 16 bytes in hexadecimal that the standard asks for.
func chargerKey(command *cobra.Command) (string, error) {
	const flag, shortest = "charger-password-file", 12
	if !command.Flags().Changed(flag) {
		var key [16]byte
		_, _ = rand.Read(key[:]) // it never fails
		return hex.EncodeToString(key[:]), nil
	}
	key, err := readFile(command, flag)
	if err == nil && len(key) < shortest {
		err = fmt.Errorf("--%s must hold at least %d characters", flag, shortest)
	}
	return key, err
}

// try reads a device until it has said all that the hub needs, which may come in pieces.
func try(ctx context.Context, port driver.Port, p *hub.Pairing) error {
	for tries := 1; ; tries++ {
		reading, err := port.Read(ctx)
		if err != nil {
			return err
		}
		if err = p.Check(&reading); p.PowerSensor != "" && !reading.Power.Known {
			err = errors.New("--power-sensor gives no reading in W or kW")
		} else if p.TemperatureSensor != "" && !reading.Temperature.Known {
			err = errors.New("--temperature-sensor gives no reading in °C or °F")
		}
		if err == nil || tries == 4 || !clock.Sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

// readPassword takes a file that holds only a password, or a table that has the device's.
func readPassword(command *cobra.Command, id string) (string, error) {
	text, err := readFile(command, "password-file")
	if err != nil || text != "" && !strings.ContainsAny(text, ",;\t\r\n") {
		return text, err
	}
	table := csv.NewReader(strings.NewReader(text))
	if table.FieldsPerRecord = -1; text != "" {
		if mark := rune(text[strings.IndexAny(text, ",;\t\r\n")]); mark == ';' || mark == '\t' {
			table.Comma = mark
		}
	}
	rows, err := table.ReadAll()
	for _, row := range rows {
		// An export guards a cell that a spreadsheet would take for a formula.
		if len(row) > 1 && (row[0] == id || row[0] == "'"+id) {
			return strings.TrimPrefix(strings.TrimSpace(row[1]), "'"), nil
		}
	}
	return "", errors.Join(fmt.Errorf("--password-file has no password for %s", id), err)
}

// signIn tries a device's password.
func signIn(ctx context.Context, config *hub.Config, p *hub.Pairing) error {
	dialer, err := config.Dialer()
	if err != nil {
		return err
	}
	defer dialer.Close()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	accepted := errors.New("accepted")
	defer dialer.Open(p.ID, p.Password, link.Handler{Up: func() { end(accepted) }, Down: end}).Close()
	select {
	case <-time.After(2 * driver.Patience):
		return errors.New("no gateway answered")
	case <-ctx.Done():
	}
	if err := context.Cause(ctx); !errors.Is(err, accepted) {
		return err
	}
	return nil
}

func newUnpair() *cobra.Command {
	return &cobra.Command{
		Use: "unpair ID", Short: "Give a device back to its resident, and drive it no more", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			givenBack, err := hub.Unpair(command.Context(), dirOf(command), args[0])
			if err != nil {
				return err
			}
			if !givenBack {
				return fmt.Errorf("%s is unpaired, but did not answer, and may still be held; set it by hand", args[0])
			}
			command.Printf("%s is unpaired, and has its resident's own setting.\n", args[0])
			return nil
		},
	}
}

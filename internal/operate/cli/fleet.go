package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func newFleetCommand() *cobra.Command {
	return family("fleet", "Import and show transformers, homes, devices, history and weather",
		remote(&cobra.Command{Use: "show", Short: "Sum up what is enrolled, by feeder"}, showFleet),
		newListCommand("homes", "List every home, as CSV that imports back unchanged", (*session).ExportHomes),
		newListCommand("devices", "List every device, as CSV that imports back unchanged", (*session).ExportDevices),
		newImportCommand("import", "Add, update and remove transformers, homes and devices, all or nothing", fleetcsv.FleetTables, importFleet),
		newImportCommand("import-history", "Import meter and device history", fleetcsv.HistoryTables, importReadings((*client.Client).ImportHistory)),
		newImportCommand("import-house-meters", "Import billing meters' readings, of enrolled and other homes", fleetcsv.HouseTables, importReadings((*client.Client).ImportHouseMeters)),
		newImportCommand("import-weather", "Import observed and forecast temperatures", []string{schema.TableWeather}, importReadings((*client.Client).ImportWeather)),
		newPastOverridesCommand(),
	)
}

func newCredentialCommand() *cobra.Command {
	return family("credential", "Provision, revoke and reset devices' credentials",
		newCredentialExportCommand(),
		confirming(changing(&cobra.Command{Use: "revoke DEVICE", Short: "End a device's password and its connection"}, revokeDevice)),
		confirming(changing(&cobra.Command{Use: "reset DEVICE", Short: "Take back a device after a factory reset, with a new password"}, revealing(resetDevice))),
	)
}

func showFleet(s *session, _ []string) error {
	fleet, err := s.Fleet(s.ctx)
	return s.show(fleet, err, func(p page) {
		p.line("%s, %s and %s are enrolled.", schema.Count(fleet.Transformers, "transformer"), schema.Count(fleet.Homes, "home"), schema.Count(fleet.Devices, "device"))
		p.heading("FEEDER", "REGION", "TRANSFORMERS", "HOMES")
		for _, feeder := range fleet.Feeders {
			p.row(feeder.Name, cmp.Or(feeder.Region, "-"), feeder.Transformers, feeder.Homes)
		}
	})
}

func newListCommand(use, short string, list func(*session, context.Context, client.Format, io.Writer) error) *cobra.Command {
	return exporting(remote(&cobra.Command{Use: use, Short: short}, func(s *session, _ []string) error {
		return s.export(func(format client.Format, w io.Writer) error { return list(s, s.ctx, format, w) })
	}))
}

type importFunc func(s *session, files fleetcsv.Files, options schema.ImportOptions) error

// newImportCommand returns a command with a flag for each table's file.
func newImportCommand(use, short string, tables []string, send importFunc) *cobra.Command {
	var options schema.ImportOptions
	paths := make([]string, len(tables))
	command := changing(&cobra.Command{Use: use, Short: short}, func(s *session, _ []string) (err error) {
		files := fleetcsv.Files{}
		for i, path := range paths {
			if path == "" {
				continue
			}
			if files[tables[i]], err = os.ReadFile(path); err != nil {
				return err
			}
		}
		return send(s, files, options)
	})
	flags := command.Flags()
	var fileFlags []string
	for i, table := range tables {
		fileFlags = append(fileFlags, flagOf(table))
		flags.StringVar(&paths[i], fileFlags[i], "", fileHelp(table))
	}
	command.MarkFlagsOneRequired(fileFlags...)
	flags.BoolVar(&options.DryRun, "dry-run", false, "check and compare, and change nothing")
	flags.BoolVarP(&options.Confirm, "yes", "y", false, "go ahead with an import that is refused as needing confirming")
	readingFlags(flags, &options)
	return command
}

// flagOf returns the name of the flag that takes a table's file.
func flagOf(table string) string { return strings.ReplaceAll(table, "_", "-") }

func fileHelp(table string) string {
	return "CSV `file` with the columns " + strings.Join(fleetcsv.Columns(table), ", ")
}

// readingFlags declares the options for files that look different.
func readingFlags(flags *pflag.FlagSet, options *schema.ImportOptions) {
	flags.StringArrayVar(&options.Map, "map", nil, "take a column from under another header: `table.column=Header`")
	flags.StringArrayVar(&options.Set, "set", nil, "fill a column that is absent or blank: `table.column=value`")
	flags.StringArrayVar(&options.Unit, "unit", nil, "give a column's unit, such as kWh, W or F: `table.column=unit`")
	flags.StringVar(&options.TimeZone, "time-zone", "", "`zone` of times without an offset, such as America/New_York or -05:00")
	flags.StringVar(&options.DateOrder, "date-order", "", "mdy or dmy, for dates such as 01/02/2027")
	flags.StringVar(&options.Decimal, "decimal", "", "point or comma, for numbers such as 1,250")
}

func importFleet(s *session, files fleetcsv.Files, options schema.ImportOptions) error {
	result, err := s.change().ImportFleet(s.ctx, files, options)
	return s.show(result, err, func(p page) {
		p.heading("TABLE", "ADDED", "CHANGED", "UNCHANGED", "REMOVED", "SKIPPED")
		for i, diff := range []schema.Diff{result.Transformers, result.Homes, result.Devices} {
			p.row(fleetcsv.FleetTables[i], diff.Added, diff.Changed, diff.Unchanged, diff.Removed, diff.Skipped)
		}
		if len(result.Changes)+len(result.SkippedRows) > 0 {
			p.gap()
		}
		for _, change := range slices.Concat(result.Changes, result.SkippedRows) {
			p.row(change.Table, change.ID, change.Change)
		}
		if result.Overruled > 0 {
			p.gap()
			p.line("Operators' corrections and earlier removals overrule %s of these files:", schema.Count(result.Overruled, "row"))
		}
		for _, row := range result.OverruledRows {
			p.row(row.Table, row.ID, row.Change)
		}
		if needs := result.NeedsConfirming; needs != nil && result.DryRun {
			p.gap()
			p.line("This import needs confirming with --yes: %s.", strings.Join(needs.Reasons, "; "))
			for _, row := range needs.Rows {
				p.row(row.Table, fmt.Sprint("line ", row.Line), row.ID, row.Message)
			}
		}
		writeImportNotes(p, result.Notes, result.IgnoredColumns, result.DryRun)
	})
}

func importReadings(send func(*client.Client, context.Context, map[string][]byte, schema.ImportOptions) (schema.Accepted, error)) importFunc {
	return func(s *session, files fleetcsv.Files, options schema.ImportOptions) error {
		accepted, err := send(s.change(), s.ctx, files, options)
		return s.show(accepted, err, func(p page) {
			p.line("Readings: %d.", accepted.Readings)
			writeUnused(p, accepted)
			writeImportNotes(p, accepted.Notes, accepted.IgnoredColumns, accepted.DryRun)
		})
	}
}

func writeImportNotes(p page, notes, ignored []string, dryRun bool) {
	for _, note := range notes {
		p.line("%s", note)
	}
	if len(ignored) > 0 {
		p.line("Columns not used: %s.", strings.Join(ignored, ", "))
	}
	if dryRun {
		p.line("This was a dry run, and nothing was changed.")
	}
}

func newCredentialExportCommand() *cobra.Command {
	var request schema.CredentialsRequest
	command := remote(&cobra.Command{Use: "export [DEVICE...]", Short: "Export the passwords of some devices, a scope, or the whole fleet"},
		revealing(func(s *session, devices []string) error {
			request.Devices = devices
			return s.export(func(format client.Format, w io.Writer) error { return s.ExportCredentials(s.ctx, request, format, w) })
		}))
	scopeFlag(command, &request.Scope)
	return exporting(command)
}

// confirmOnDevice asks about a device's credential. The request counts as sent before the question, so a change meanwhile refuses it.
func (s *session) confirmOnDevice(device, format string) error {
	asked := time.Now()
	err := s.confirmThat(format, device)
	if err == nil {
		s.firstSent = cmp.Or(s.firstSent, asked)
	}
	return err
}

func revokeDevice(s *session, args []string) error {
	if err := s.confirmOnDevice(args[0], "Device %s will be cut off until it is given a new password. It follows any plan that it holds."); err != nil {
		return err
	}
	return s.done(s.change().RevokeDevice(s.ctx, args[0]), "The password of %s is revoked. 'rebound credential export' gives its next one.", args[0])
}

func resetDevice(s *session, args []string) error {
	if err := s.confirmOnDevice(args[0], "Device %s will be taken to have lost its storage, and its present password will end."); err != nil {
		return err
	}
	credential, err := s.change().ResetDevice(s.ctx, args[0])
	return s.show(credential, err, func(p page) {
		p.row("Device", credential.Device)
		p.row("Password", credential.Password)
	})
}

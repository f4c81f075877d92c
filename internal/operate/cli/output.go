package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/schema"
)

// grouped prints numbers with thousands marks.
var grouped = message.NewPrinter(language.English)

// page is output for people. Consecutive rows line up in columns.
type page struct{ columns *tabwriter.Writer }

func writePage(w io.Writer, fill func(page)) error {
	p := page{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	fill(p)
	return p.columns.Flush()
}

func (p page) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		format := "%v"
		if value, isFloat := cell.(float64); isFloat {
			format, cell = "%.1f", tenths(value)
		}
		texts[i] = printable(grouped.Sprintf(format, cell))
	}
	fmt.Fprintln(p.columns, strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

func (p page) line(format string, args ...any) { p.row(grouped.Sprintf(format, args...)) }

// heading starts a table.
func (p page) heading(titles ...string) {
	fmt.Fprintln(p.columns, strings.Join(titles, "\t"))
}

func (p page) gap() { fmt.Fprintln(p.columns) }

// missing warns that figures leave out some shards.
func (p page) missing(shards int) {
	if shards > 0 {
		p.line("%s", incomplete(shards))
	}
}

// lagging warns that a report has older figures for some shards.
func (p page) lagging(shards int) {
	if shards > 0 {
		p.line("Incomplete: %s did not answer, so the delivery has figures up to five minutes old.", schema.Count(shards, "shard"))
	}
}

func incomplete(shards int) string {
	return fmt.Sprintf("Incomplete: %s did not answer, so some transformers are left out.", schema.Count(shards, "shard"))
}

// usuallyListed is the length of a forecast's or a survey's list, if it is asked for with no limit.
const usuallyListed = 100

// stopsAt says that a list is as long as --limit lets it be, if so.
func (p page) stopsAt(listed, limit int) {
	if limit > 0 && listed >= limit {
		p.line("The list stops at %d. To see any more, raise --limit.", listed)
	}
}

// printable keeps users' text within its cell.
func printable(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsGraphic(c) {
			return c
		}
		return unicode.ReplacementChar
	}, text)
}

// show prints a successful result, as JSON or as the page that fill writes.
func (s *session) show(result any, err error, fill func(page)) error {
	switch {
	case err != nil:
		return err
	case s.json:
		encoder := json.NewEncoder(s.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	return writePage(s.out, fill)
}

// done reports a change that has no result.
func (s *session) done(err error, format string, args ...any) error {
	return s.show(map[string]bool{"done": true}, err, func(p page) { p.line(format, args...) })
}

// exporting gives a command the flag that export looks at.
func exporting(command *cobra.Command) *cobra.Command {
	command.Flags().StringP("out", "o", "", "write to this `file`, which appears only when complete")
	return command
}

// export writes CSV, or JSON Lines with --json or to a .jsonl file.
func (s *session) export(write func(client.Format, io.Writer) error) error {
	path, _ := s.command.Flags().GetString("out")
	format := client.CSV
	if s.json || filepath.Ext(path) == ".jsonl" {
		format = client.JSONLines
	}
	if _, mode := fileBehind(s.out); path == "" && format == client.CSV && mode&fs.ModeCharDevice != 0 {
		return write(format, &oneLineRows{to: s.out})
	}
	if path == "" {
		return write(format, s.out)
	}
	return saveWhole(path, func(w io.Writer) error { return write(format, w) })
}

// saveWhole makes path appear, readable by its owner only, once write has succeeded.
func saveWhole(path string, write func(io.Writer) error) error {
	// Renaming would replace a pipe or a device, and whatever reads it would get nothing.
	if info, err := os.Stat(path); path == "-" || err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; name one, and pass it on once it is whole", path)
	}
	return durable.Write(path, write)
}

// revealing wraps a command that prints a secret unless it is given --out.
func revealing(run func(*session, []string) error) func(*session, []string) error {
	return func(s *session, args []string) error {
		if out, _ := s.command.Flags().GetString("out"); out == "" {
			if err := s.keepPrivate(); err != nil {
				return err
			}
		}
		return run(s, args)
	}
}

// power writes kW, or MW from 1,000 kW up.
func power(kw float64) string {
	if kw >= 1000 || kw <= -1000 {
		return grouped.Sprintf("%.2f MW", kw/1000)
	}
	return grouped.Sprintf("%.1f kW", tenths(kw))
}

// tenths readies a figure for printing to one decimal, where a trifle below zero would show as -0.0.
func tenths(value float64) float64 {
	if value > -0.05 && value <= 0 {
		return 0
	}
	return value
}

func perHome(kw float64) string { return fmt.Sprintf("%.2f", kw) }

// local writes a moment in the cluster's zone.
func (s *session) local(at time.Time) string { return s.format(at, "Mon 2 Jan 15:04 MST") }

func (s *session) format(at time.Time, layout string) string {
	if at.IsZero() {
		return "-"
	}
	return at.In(s.zone).Format(layout)
}

// age says how long ago at was, on the cluster's clock.
func (s *session) age(at time.Time) string {
	if at.IsZero() {
		return "never"
	}
	return max(s.now.Sub(at), 0).Round(time.Second).String() + " ago"
}

// marks joins the words whose conditions hold, in alphabetical order.
func marks(conditions map[string]bool) string {
	maps.DeleteFunc(conditions, func(_ string, holds bool) bool { return !holds })
	return strings.Join(slices.Sorted(maps.Keys(conditions)), ", ")
}

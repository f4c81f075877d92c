package cli_test

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestThePracticeFleetHasAPastAndGoesOnFromIt(t *testing.T) {
	short.Skip(t)
	t.Setenv(apitest.AsProgram, "1")
	ctx, stop := context.WithCancel(t.Context())
	out := t.TempDir()
	printed, stdout := io.Pipe()
	go func() {
		defer stdout.Close()
		cli.Run(ctx, []string{"demo", "--stay", "--speed", "60", "--out", out}, nil, stdout, stdout)
	}()
	var said string
	for lines := bufio.NewScanner(printed); !strings.Contains(said, "notices.jsonl") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	ended := make(chan struct{})
	go func() { _, _ = io.Copy(io.Discard, printed); close(ended) }()
	defer func() { stop(); <-ended }()

	profile, err := client.LoadConfig(filepath.Join(out, "cluster", "billing.json"))
	if err != nil {
		t.Fatalf("%v, after:\n%s", err, said)
	}
	billing, err := client.New(profile)
	if err != nil {
		t.Fatal(err)
	}
	defer billing.Close()
	var report schema.SeasonReport
	apitest.Eventually(t, "the past's events are final", func() bool {
		report, err = billing.SeasonReport(ctx, "winter", schema.Period{})
		return err == nil && !slices.ContainsFunc(report.Events[:4], func(e schema.SeasonEvent) bool { return !e.Final })
	})
	if len(report.Statements) != 1 || report.Statements[0].Earnings != report.Events[0].Earnings || report.DeliveredKWh < report.PromisedKWh || report.PromisedKWh == 0 {
		t.Errorf("the season is %+v", report)
	}
	overrode := map[string]bool{}
	err = billing.Record(ctx, schema.RecordQuery{Event: 1, Kind: "override"}, func(e schema.Entry) error { overrode[e.Home] = true; return nil })
	if err != nil || len(overrode) == 0 || len(overrode) < report.Events[0].Overrides {
		t.Errorf("the record has %d homes that overrode, and the report %d: %v", len(overrode), report.Events[0].Overrides, err)
	}
	apitest.Eventually(t, "the same homes are armed for the next event, and their residents told", func() bool {
		status, _ := billing.EventStatus(ctx, 5)
		told, _ := os.ReadFile(filepath.Join(out, "cluster", "notices.jsonl"))
		return status.Homes.Armed > 200 && status.Event.AdmittedKWPerHome > 0.6 && strings.Contains(string(told), `"event":5`)
	})
}

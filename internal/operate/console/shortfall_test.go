package console_test

import (
	"bytes"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/schema"
)

func TestEveryInterfaceSaysWhenAnEventFallsShort(t *testing.T) {
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	town, ctx := apitest.Start(t), t.Context()
	start := newestEvent(t, town).Call.Start.Add(23 * time.Hour)
	called, err := town.Admin.Call(ctx, schema.Call{RequestID: "tomorrow", Name: "tomorrow", Scope: schema.Scope{"east"}, Start: start, DurationMin: 60, AskKWPerHome: 0.3})
	if err != nil || called.AdmittedKW == 0 || called.ExpectedKW != called.AdmittedKW {
		t.Fatalf("got %+v (error: %v)", called, err)
	}
	transformers, err := town.Admin.Transformers(ctx, schema.TransformerQuery{Feeder: "quarry"})
	for _, transformer := range transformers {
		ledger, failed := town.Admin.Ledger(ctx, transformer.ID, schema.Span{})
		err = errors.Join(err, failed)
		for _, device := range ledger.Devices {
			err = errors.Join(err, town.Admin.SetMedical(ctx, device.Home, true))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	apitest.Eventually(t, "nothing is expected", func() bool { return newestEvent(t, town).ExpectedKW == 0 })
	if event := newestEvent(t, town); event.AdmittedKW != called.AdmittedKW || !slices.Contains(event.Shortfall.Causes, schema.CauseWithdrawn) {
		t.Errorf("%.1f kW are admitted, and it is short by %+v", event.AdmittedKW, event.Shortfall)
	}

	const cause = "homes have since been excluded"
	for command, says := range map[string]string{"event show tomorrow": cause, "event list": "short", "alarm list": "Event 2: only 0.0 of"} {
		var out bytes.Buffer
		if cli.Run(ctx, append(strings.Fields(command), "--profile", town.ProfilePath()), strings.NewReader(""), &out, &out); !strings.Contains(out.String(), says) {
			t.Errorf("rebound %s does not say %q:\n%s", command, says, &out)
		}
	}

	b := openBrowser(t, chromium)
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], "vic", schema.RoleViewer)))
	b.await("td", "falls short")
	b.click("td a", "tomorrow")
	b.await(".shortfall", cause)
	b.await(".tile", "its worst")
}

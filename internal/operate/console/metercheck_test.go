package console_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/schema"
)

func TestEveryInterfaceShowsWhatHouseMetersMakeOfAnEvent(t *testing.T) {
	t.Parallel()
	town := apitest.Run(t, `
run: {start: d1 16:40, end: d2 16:40, clock_speedup_x: 200, servers: 3}
grid:
  limit_x_nameplate: 1.5
  meters: {pct_of_transformers_without_meter: 100, house_meters: {interval_s: 900, lag_s: 60}}
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, unenrolled_homes_per_transformer: 2, transformers: [{count: 3, kva: 50, homes_each: 12}]}
timeline:
- {at: d1 16:41, do: call_event, event: E1, operator: ann, scope: all, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1}
`)
	apitest.Eventually(t, "the meters have been read for the cut", func() bool {
		check, _ := town.Admin.MeterCheck(t.Context(), 1)
		return check.HomesRead == 36 && len(check.Hours) == 1
	})
	var out bytes.Buffer
	if cli.Run(t.Context(), []string{"event", "check", "1", "--profile", town.ProfilePath()}, strings.NewReader(""), &out, &out); !strings.Contains(out.String(), "By the meters") {
		t.Errorf("rebound event check says:\n%s", &out)
	}
	t.Log(&out)
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	b := openBrowser(t, chromium)
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], "vic", schema.RoleViewer)))
	b.click("a", "E1")
	b.await("th", "By the meters")
}

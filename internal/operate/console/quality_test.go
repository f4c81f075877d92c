package console_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/schema"
)

func TestEveryInterfaceSaysWhatDataIsDoubted(t *testing.T) {
	t.Parallel()
	town, ctx := apitest.Start(t), t.Context()
	status, err := town.Admin.Status(ctx)
	if err != nil {
		t.Fatal(err)
	}
	reasons := func(accepted schema.Accepted, err error) (list string) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		for _, unused := range accepted.Unused {
			list += unused.ID + " " + unused.Reason + ";"
		}
		return list
	}
	weather := func(zone string, outdoor float64) []schema.Weather {
		return []schema.Weather{{Zone: zone, Points: []schema.Temperature{{At: status.Now.Add(time.Hour), OutdoorC: outdoor}}}}
	}
	history := "transformer_id,interval_end,load_kw\n"
	for hour := range 3 {
		end := status.Now.Truncate(time.Hour).Add(time.Duration(hour-3) * time.Hour).Format(time.RFC3339)
		history += "t0," + end + ",41000\nretired," + end + ",12\n"
	}
	got := reasons(town.Admin.FeedMeters(ctx, []schema.MeterReading{
		{Transformer: "gone", End: status.Now, IntervalS: 60, LoadKW: 20},
		{Transformer: "t4", End: status.Now.Add(5 * time.Hour), IntervalS: 60, LoadKW: 20},
	})) + reasons(town.Admin.FeedWeather(ctx, append(weather("Default", -10), weather("default", 13)...), false)) +
		reasons(town.Admin.ImportHistory(ctx, map[string][]byte{schema.TableMeterHistory: []byte(history)}, schema.ImportOptions{}))
	if want := "gone unknown_transformer;t4 ahead;Default unknown_zone;default fahrenheit;retired unknown_transformer;t0 wrong_unit;"; got != want {
		t.Errorf("the answers name %q, want %q", got, want)
	}

	for scope, want := range map[string]int{"west": 1, "east": 0} {
		quality, err := town.Admin.Quality(ctx, schema.QualityQuery{Kind: schema.SourceHistory, Scope: schema.Scope{scope}})
		if err != nil || len(quality.Sources) != want || len(quality.Kinds) == 0 {
			t.Errorf("in the %s: %+v (error: %v)", scope, quality, err)
		}
	}
	const why = "seems to be in watts"
	for _, command := range []string{"quality", "alarm list"} {
		var out bytes.Buffer
		if cli.Run(ctx, append(strings.Fields(command), "--profile", town.ProfilePath()), strings.NewReader(""), &out, &out); !strings.Contains(out.String(), why) {
			t.Errorf("rebound %s does not say %q:\n%s", command, why, &out)
		}
	}

	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	b := openBrowser(t, chromium)
	b.do(chromedp.Navigate(linkFor(t, town, town.Profile.Servers[0], "vic", schema.RoleViewer)))
	b.click("nav a", "Data")
	b.await("td", why)
	b.find("tr", "history", `found.textContent.includes("It does not return by itself. Correct the file")`)
	says(t, town, "quality", "Correct the file, and import it again.")
}

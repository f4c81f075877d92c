package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"northmere.example/rebound/internal/verify/short"
)

func TestAnEstimateRefusesBadFlagsWithTheReason(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("transformers.csv", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		"--enrolment 0.2":                         "a percentage from 1 to 100",
		"--mix heatpump=50":                       "is not one of heat_pump",
		"--behind-hubs 60 --through-cloud 50":     "less --behind-hubs",
		"--lockout 32":                            "in °C",
		"--start 5pm":                             "such as 17:00",
		"--for 20h":                               "from 30m to 6h",
		"--date 2026-03-01":                       "the weather does not cover 2026-03-01",
		"--scope Elm":                             `no feeder or region "Elm"`,
		"--time-zone -05:00":                      "give a name such as",
		"--capacity-price -1":                     "0 or more",
		"--transformers transformers.csv":         "needs --transformers, --weather and --time-zone",
		"--transformers transformers.csv --out .": "would replace transformers.csv",
		"--weather a.csv --weather b.csv":         "takes one file",
		"--transformers no.csv --weather no.csv --time-zone UTC": "no.csv",
	} {
		terminal{t, ""}.expect(2, "", "estimate "+line, want)
	}
}

func TestTheSampleIsEstimatedFromAnyFolder(t *testing.T) {
	short.Skip(t)
	t.Chdir(t.TempDir())
	terminal{t, ""}.run("estimate --scope orchard --enrolment 10 --for 1h --cooling slow --capacity-price 100",
		"made-up utility", "Playing the days", "With 31 of 309 homes enrolled", "Net value a year, USD", "estimate.html")
	feeders, err := os.ReadFile(filepath.Join("rebound-estimate", "feeders.csv"))
	if err != nil || !strings.Contains(string(feeders), "\nOrchard,south,25,309,31,no,") {
		t.Errorf("feeders.csv: %v\n%s", err, feeders)
	}
}

func TestBuiltInScenariosRunAndExportByName(t *testing.T) {
	short.Skip(t)
	t.Chdir(t.TempDir())
	term := terminal{t, ""}
	term.run("sim list", "\ntextbook ", "\ncold-week ")
	term.run("sim list textbook", "name: textbook")
	term.expect(2, "", "sim run textbok --out out", "'rebound sim list'")
	term.expect(2, "", "sim run burlington --out out", "that data is not built in")
	// A directory of that name, such as the results of an earlier run, is no scenario.
	for range 2 {
		term.run("sim run all-electric --scale 0.0001 --until 12:05 --out all-electric", "all-electric, seed")
	}
	if err := os.WriteFile("mine.yaml", []byte("extends: textbook.yaml\nname: mine\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	term.run("sim export mine.yaml --scale 0.05 --out files", "devices.csv", "meter-history.csv", "weather.csv")
}

func TestAnEstimatesPageShowsItsFiguresAndKeepsNamesAsText(t *testing.T) {
	short.Skip(t)
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	weather, _ := filepath.Abs("../../../examples/estimate/weather.csv")
	dir := t.TempDir()
	t.Chdir(dir)
	const name = `=1+1<img src=x onerror=document.title='run'>`
	if err := os.WriteFile("grid.csv", []byte("transformer_id,feeder,kva,other_homes\nt1,"+name+",25,12\nt2,"+name+",100,12\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	terminal{t, ""}.run("estimate --transformers grid.csv --weather "+weather+" --time-zone America/New_York --enrolment 100 --for 1h --capacity-price 100 --out .", "estimate.html")
	if rows, _ := os.ReadFile("transformers.csv"); !strings.Contains(string(rows), ",'"+name) {
		t.Errorf("a spreadsheet would evaluate a name in\n%s", rows)
	}
	ctx, closeAllocator := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.WindowSize(500, 900))...)
	defer closeAllocator()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	if err := chromedp.Do(ctx, chromedp.Navigate("file://"+filepath.Join(dir, "estimate.html"))); err != nil {
		t.Fatal(err)
	}
	for claim, script := range map[string]string{
		"it has a firm cut and a range": `/Firm cut\s*[1-9]\d* kW\s*From \d+ kW to \d+ kW/.test(document.querySelector('#firm').innerText)`,
		"names are text":                `document.images.length === 0 && document.querySelector('#feeders td').textContent.includes('<img')`,
		"every line is drawn":           `[...document.querySelectorAll('polyline')].filter(line => line.getBBox().width > 800).length === 9`,
		"the strained one is listed":    `document.querySelector('#transformers td').textContent === 't1'`,
		"it has money and assumptions":  `/Net/.test(document.querySelector('#money').innerText) && /100% of homes are enrolled/.test(document.body.innerText)`,
		"every figure is a number":      `!/NaN|Inf|%!|ZgotmplZ/.test(document.documentElement.outerHTML)`,
		"it needs no other file":        `performance.getEntriesByType('resource').length === 0`,
		"it fits a narrow screen":       `document.documentElement.scrollWidth <= innerWidth`,
	} {
		if holds, err := chromedp.Run(ctx, chromedp.Evaluate[bool](script)); !holds || err != nil {
			t.Errorf("it is not so that %s: %v", claim, err)
		}
	}
}

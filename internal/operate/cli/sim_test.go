package cli_test

import (
	"bytes"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/cli"
)

func TestARunRefusesFlagsThatItWouldIgnore(t *testing.T) {
	for line, want := range map[string]string{
		"--trace t":                 "--trace needs --mode live",
		"--mode virtual --shards 4": "--shards needs --mode live",
		"--speed 20":                "--speed needs --mode live",
		"--worker-cpus 0":           "--worker-cpus needs --mode live",
		"--mode live --start-at -":  "--start-at needs --part",
		"--mode live --trace t --strategy all-at-once": "--trace needs --strategy ledger",
	} {
		var out bytes.Buffer
		args := append([]string{"sim", "run", "textbook", "--out", t.TempDir()}, strings.Fields(line)...)
		if status := cli.Run(t.Context(), args, nil, &out, &out); status != 2 || !strings.Contains(out.String(), want) {
			t.Errorf("%q: status %d, want 2 and %q:\n%s", line, status, want, &out)
		}
	}
}

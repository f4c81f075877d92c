package cli_test

import (
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
)

func TestNoFlagDropsTheFirstOfTwoValues(t *testing.T) {
	short.Skip(t)
	admin := terminal{t, apitest.Start(t).ProfilePath()}
	const transformers = " --transformers ../../../examples/fleet/transformers.csv"
	admin.expect(2, "", "fleet import --transformers lost.csv"+transformers, "--transformers takes one value", "lost.csv")
	admin.expect(2, "", "record -o a.csv --out b.csv", "--out takes one value")
	admin.expect(2, "", "--profile other.json status", "--profile takes one value")
	admin.expect(2, "", "fleet import --dry-run --dry-run=false"+transformers, "--dry-run takes one value")
	admin.run("fleet import --dry-run --dry-run --set transformers.region=a --set transformers.weather_zone=b"+transformers+transformers, "nothing was changed")
	admin.run("init --server a=127.0.0.2 --server b=127.0.0.3 --server c=127.0.0.4 --site a=east --site b=west --site c=north --dir " + t.TempDir())
}

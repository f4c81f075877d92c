package cli_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
)

func TestATargetMovesFromTheCommandLine(t *testing.T) {
	short.Skip(t)
	ana := terminal{t, apitest.StartAfter(t, 10*time.Minute, 1).ProfilePath()}
	ana.run("event retarget 1 --kw-per-home 0.1 --dry-run", "would be 4.5 kW")
	ana.expect(1, "n\n", "event retarget 1 --kw-per-home 0.1", "nothing was changed")
	ana.expect(0, "y\n", "event retarget 1 --mw 0.004", "is 4.0 kW")
	ana.expect(3, "", "event retarget 1 --kw-per-home 9 --min-kw-per-home 8 --yes", "below the minimum")
	ana.run("event show 1", "a target of 4.0 kW, of the 4.0 kW asked", "a target of 405.0 kW was refused")
}

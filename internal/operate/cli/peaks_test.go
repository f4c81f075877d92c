package cli_test

import (
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
)

func TestDaysOfPeaksFromTheCommandLine(t *testing.T) {
	short.Skip(t)
	ana := terminal{t, apitest.Start(t).ProfilePath()}
	ana.run("preview --scope east --start 19:00 --shape 30m=0.1,1h=0.009MW", "4.5 kW of the 4.5 kW asked", "9.0 kW of the 9.0 kW asked")
	ana.expect(1, "", "event call --shape 1h", `"1h" is not a step`)
	ana.expect(0, "y\n", "event call --name tonight --scope east --start 22:00 --shape 30m=0.1,1h=0.2", "2 (tonight): admitted", "7.5 kW on average")

	ana.run("event amend tonight --start 22:30 --dry-run", "would take its place", "22:30")
	ana.expect(3, "", "event amend tonight --kw-per-home 9 --min-kw-per-home 8 --yes", "Event 2 stands as it was")
	ana.expect(0, "y\n", "event amend tonight --start 22:30", "4 (tonight): admitted", "23:00 EST to Tue 19 Jan 00:00 EST")

	const series = "event series --name week --scope east --start 2027-01-20T06:00 --start 2027-01-20T16:00 --days 2 --for 2h --kw-per-home 0.2 --request-id w"
	ana.expect(1, "n\n", series, "Thu 21 Jan 16:00", "nothing was changed")
	for range 2 {
		ana.expect(0, "y\n", series, "5 (week 1)", "8 (week 4)")
	}
	ana.expect(1, "", "event series --start 06:00 --days 15 --for 1h --mw 1", "from 1 to 14 peaks")
	ana.run("event list", "goes on as 4")

	ana.run("programme set winter --from 2027-01-01 --until 2027-04-01 --rate 0.5 --currency USD --max-events-per-day 1 --yes")
	ana.run("event series --scope east --start 2027-01-23T06:00 --start 2027-01-23T21:00 --for 1h --kw-per-home 0.2 --dry-run", "admitted", "refused")
}

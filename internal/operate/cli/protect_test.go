package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// The steps follow docs/protection.md.
func TestProtectingATransformerFromTheListToTheRecord(t *testing.T) {
	short.Skip(t)
	town := apitest.Start(t)
	admin := terminal{t, town.ProfilePath()}
	admin.run("transformer derate t4 --limit-kw 42 --yes", "is changed")
	admin.run("protect list", "There is no protection order")
	admin.run("transformer tonight --scope east", "Of 3 transformers", "t4 ", "quarry")
	admin.expect(1, "", "protect --scope nowhere --yes", `no region, feeder or transformer is named "nowhere"`)
	admin.expect(1, "", "protect --for 0m --yes", "not a length")
	admin.expect(1, "n\n", "protect --scope t4", "Of 1 transformer", "It stands until it is ended", "nothing was changed")

	const order = "protect --scope t4 --name elm --request-id p1 --yes"
	admin.run(order, "1 ", "elm", "in force", "no end", "admin")
	admin.run(order, "protect end 1")
	admin.run("protect --scope west --start +2h --for 3h --yes", "2 ", "scheduled")
	admin.run("protect preview --scope t4", ", and is on")

	admin.run("protect pickup quarry", "Of 3 transformers, none seems to be without power")
	admin.run("protect pickup quarry t0 --at +3h --out-for 2h", "Without power: 4 of 4 transformers", "NO TURNS KW", "t4 ")
	admin.expect(1, "", "protect pickup quarry --at +20h", "next 18 hours")
	admin.expect(1, "", "protect pickup nowhere", `is named "nowhere"`)

	const home = "h62" // the third behind t4
	apitest.Eventually(t, "a home's story has its turns", func() bool {
		story, _ := admin.typed("", "home story "+home)
		return strings.Contains(story, "to keep its transformer under its limit") && strings.Contains(story, "admin gave an order")
	})
	admin.run("event call --scope t3,t5 --start +10m --for 1h --kw-per-home 0.3 --yes", "t3, t5, 30 homes")
	admin.run("home story "+home+" --event 2", "Its transformer, t4, is outside the scope")
	admin.expect(1, "", "protect end 9 --yes", "there is no protection order 9")
	admin.expect(0, "y\n", "protect end 1", "one at a time", "ended")
	admin.run("transformer wear --feeder quarry", "of 3 transformers", "NEEDED KW", "t4 ")
	admin.expect(1, "", "transformer wear --from +2h", "must begin before it ends")
	file := filepath.Join(t.TempDir(), "wear.csv")
	admin.run("transformer wear -o "+file, "")
	if rows, err := os.ReadFile(file); err != nil || strings.Count(string(rows), "\n") != 7 {
		t.Errorf("the export has %s: %v", rows, err)
	}
	admin.run("protect end 1 --yes", "ended")
	admin.run("record --transformer t4 --kind action", "order 1 protects t4", "ended order 1")

	admin.expect(1, "", "protect --scope oak,t4 --limit-kw 90 --yes", "whole feeders")
	admin.expect(1, "", "protect --scope quarry --limit-kw 0 --yes", "--limit-kw must be above 0")
	admin.expect(0, "y\n", "protect --scope quarry --limit-kw 90", "Feeder quarry would reach", "quarry, under 90 kW")
	admin.run("record --kind action", "holds it under 90 kW")

	admin.run("protect preview --scope oak,east --limit-kw 200", "Feeder oak would reach", "Feeder quarry would reach")
	const shared = "protect --scope oak,east --limit-kw 200 --request-id p2 --yes --json"
	var first, again schema.Protection
	for _, into := range []*schema.Protection{&first, &again} {
		if err := json.Unmarshal([]byte(admin.run(shared, "{")), into); err != nil {
			t.Fatal(err)
		}
	}
	if again.ID != first.ID {
		t.Fatalf("it gave %+v, and then %+v", first, again)
	}
	apitest.Eventually(t, "all of the limit is divided", func() bool {
		first, _ = town.Admin.Protection(t.Context(), again.ID)
		return len(first.Shares) == 2 && first.Shares[0].LimitKW+first.Shares[1].LimitKW >= 199.9
	})
	if sum := first.Shares[0].LimitKW + first.Shares[1].LimitKW; sum > 200 || first.Shares[0].LimitKW < 50 || first.Shares[1].LimitKW < 50 {
		t.Errorf("its shares are %+v", first.Shares)
	}
	admin.expect(1, "", "protect --scope oak,east --limit-kw 300 --request-id p2 --yes", "p2")

	feeders := filepath.Join(t.TempDir(), "feeders.csv")
	if err := os.WriteFile(feeders, []byte("Feeder;Substation;Limit (MW)\noak;Mill Road;0,11\nquarry;Mill Road;\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	admin.run("rating import --feeders "+feeders, "The feeder oak: 110 kW in substation Mill Road", "2 changes")
	admin.run("rating feeder oak --substation mill --yes", "1 change")
	admin.expect(1, "", "rating feeder quarry --substation MILL --yes", "spelt in another way")
	admin.expect(1, "", "rating feeder ash --limit-kw 50 --yes", "import the fleet first")
	admin.run("rating feeder quarry --substation mill --yes", "1 change")
	admin.expect(1, "n\n", "rating substation mill --limit-kw 0.2", "check the unit")
	admin.run("rating substation mill --limit-kw 210 --yes", "210 kW")
	admin.run("rating list", "mill", "210", "110")
	admin.run("transformer tonight --scope mill", "substation mill", "feeder oak", "order 3")
	admin.run("record --kind action", "substation mill to 210 kW")
}

func TestAHomeSaysWhichOrderHoldsItAndThatAReleaseDoesNotEndThat(t *testing.T) {
	short.Skip(t)
	town := apitest.Start(t)
	admin := terminal{t, town.ProfilePath()}
	admin.run("transformer derate t4 --limit-kw 42 --yes", "is changed")
	admin.run("protect --scope t4 --name elm --yes", "in force")
	says := func(home string, words ...string) {
		apitest.Eventually(t, home+" says "+words[0], func() bool {
			page, _ := admin.typed("", "home show "+home)
			return !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(page, w) })
		})
	}
	says("h62", "under their limits, for protection order 1 (elm).", "Protection order 1 was given by admin.")
	says("h63", "for protection order 1 (elm).")
	admin.run("home release h63 --force", "Protection may hold it again")
	admin.run("protect end 1 --yes", "ended")
	says("h62", "is let go in its turn, after protection order 1 (elm).", "given by admin, and ended by admin.")
}

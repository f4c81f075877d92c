package season

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestPayIsTheExactProductToTheNearestUnit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		wh, rate := random.Int32N(1<<uint(1+random.IntN(30))), Rate{Millionths: random.Int64N(power(1 + random.IntN(12))), Digits: random.Int32N(4)}
		exact, _ := new(big.Rat).SetString(rate.String())
		if got, want := rate.Write(rate.Pay(wh)), exact.Mul(exact, big.NewRat(int64(wh), 1000)).FloatString(int(rate.Digits)); got != want {
			t.Fatalf("%d Wh at %s earn %s, want %s", wh, rate, got, want)
		}
		if back, ok := ParseRate(rate.String()); !ok || back != rate.Millionths {
			t.Fatalf("the rate %s reads back as %d", rate, back)
		}
	}
	if paid := (Rate{Millionths: 550_000, Digits: 2}).Pay(-900); paid != 0 {
		t.Errorf("an override was charged %d", paid)
	}
	for _, text := range []string{"", ".", "-1", "+1", "0,55", "1e3", "$1", "0.1234567", "1000000", "1.2.3", "1_0"} {
		if _, ok := ParseRate(text); ok {
			t.Errorf("%q was taken for a rate", text)
		}
	}
}

func TestLimitsCountByDayAndBySeason(t *testing.T) {
	const day = protocol.Horizon
	use := &Use{Seasons: []Limits{
		{Days: []protocol.Minute{day, 2 * day, 3 * day, 4 * day, 5 * day}, Events: 4, Minutes: 600, DayEvents: 2, DayMinutes: 300},
		{Days: []protocol.Minute{5 * day, 6 * day}, Events: 1},
	}}
	for i, c := range []struct {
		start, minutes protocol.Minute
		allowed        bool
	}{
		{0, 720, true}, // before any season
		{day, 301, false}, {day, 200, true}, {day + 600, 101, false}, {day + 600, 50, true},
		{2*day - 1, 10, false}, // a third on that day, though it runs into the next
		{2 * day, 300, true}, {4 * day, 51, false}, {4 * day, 20, true}, {4*day + 99, 1, false},
		{5 * day, 720, true}, {5*day + 800, 1, false},
	} {
		event, cut := protocol.EventID(i+1), grid.Span{From: c.start, Until: c.start + c.minutes}
		if use.Allows(event, cut) != c.allowed {
			t.Fatalf("event %d: allowed is not %t", event, c.allowed)
		}
		if c.allowed {
			if use.Add(event, cut, c.start-day); !use.Allows(event, cut) {
				t.Errorf("event %d was taken back", event)
			}
		}
	}
}

func TestEachEventPaysTheAccountOfItsTime(t *testing.T) {
	payee := Payee{}
	change := func(account string, from protocol.Minute, want ...string) {
		t.Helper()
		payee = Payee{Account: account, Former: Succeed(payee.Former, payee.Account, from)}
		if got := []string{payee.At(5), payee.At(15), payee.At(25), payee.At(35)}; !slices.Equal(got, want) {
			t.Errorf("with %s from %d, the payees are %q", account, from, got)
		}
	}
	change("a", 10, "a", "a", "a", "a")
	change("b", 20, "a", "a", "b", "b")
	change("c", 30, "a", "a", "b", "c")
	change("d", 10, "a", "d", "d", "d")
	change("e", 1, "e", "e", "e", "e")
}

func TestAStatementAddsUpToItsBooks(t *testing.T) {
	random, rate := rand.New(rand.NewPCG(2, 2)), Rate{Millionths: 555_550, Digits: 2}
	payees := make([]Payee, 3*PageRows)
	for i := range payees {
		payees[i] = Payee{Home: fmt.Sprint("h", i), Enrolled: i%9 > 0}
		if i%5 > 0 {
			payees[i].Account = fmt.Sprint(random.IntN(len(payees)))
		}
		if i%7 == 0 {
			payees[i].Former = []Tenancy{{Account: fmt.Sprint(random.IntN(len(payees))), Until: 3}}
		}
	}
	tally, owed, want := NewTally(payees), map[string]Sum{}, Sum{}
	for start := range protocol.Minute(6) {
		var rows []Row
		for _, i := range random.Perm(len(payees))[:4000] {
			if start != 2 || i/PageRows != 1 { // one book has an empty page
				row := Row{Home: int32(i), Wh: random.Int32N(9000) - 500, Overrode: random.IntN(10) == 0}
				sum := owed[payees[i].At(start)]
				sum.Count(row, rate.Pay(row.Wh))
				rows, owed[payees[i].At(start)] = append(rows, row), sum
			}
		}
		pages, sum := Bind(rows)
		var spread Spread
		if err := wire.Decode(pages[0], &spread); err != nil {
			t.Fatal(err)
		}
		sum.Amount = spread.Pay(rate)
		want.Add(sum)
		for n, stored := range pages[1:] {
			var page Page
			if err := wire.Decode(stored, &page); err != nil || slices.ContainsFunc(page.Rows, func(r Row) bool { return PageOf(r.Home) != n+1 }) {
				t.Fatalf("page %d has another's rows: %v", n+1, err)
			}
			tally.Add(&page, start, rate)
		}
	}
	lines := tally.Lines()
	if _, total := Print(lines); total != want {
		t.Errorf("the lines come to %+v, and the books to %+v", total, want)
	}
	for i, line := range lines {
		if line.Account != "" && (line.Sum != owed[line.Account] || line.Account == lines[i-1].Account) {
			t.Fatalf("the line %+v is a second one, or is owed %+v", line, owed[line.Account])
		}
	}
}

func TestAnAccountHasEveryRowOfAllItsHomes(t *testing.T) {
	holding, page := Holding{Account: "a"}, Page{Rows: []Row{{Home: 0, Wh: 1}}}
	for position := range int32(30) {
		holding.Add(Payee{Account: "a", Former: []Tenancy{{Account: "b", Until: protocol.Minute(position)}}}, position)
		page.Rows = append(page.Rows, Row{Home: position, Wh: 1})
	}
	var wh int32
	for _, row := range holding.Rows(&page, 24) {
		wh += row.Wh
	}
	if wh != 26 || len(holding.Pages()) != 1 {
		t.Errorf("25 homes, of which one has two rows, have %d Wh on pages %v", wh, holding.Pages())
	}
}

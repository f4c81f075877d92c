package backend

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// mostHomesOfAccount bounds the homes whose events an account lists, since a landlord may have thousands.
const mostHomesOfAccount = 20

// Account implements api.Programmes.
func (b *Backend) Account(ctx context.Context, number string) (schema.Account, error) {
	account := schema.Account{Account: number, Homes: []string{}, Events: []schema.AccountEvent{}, Payments: []schema.Payment{}}
	holding := season.Holding{Account: number}
	var statements []control.Statement
	entries, err := read(ctx, b, func(s *control.State) ([]control.Entry, error) {
		for _, home := range s.Directory.HomesOf(number) {
			payee, position, _ := s.Directory.Payee(home)
			if holding.Add(payee, position); payee.Account == number || payee.At(b.Host.Clock.Now().Minute()) == number {
				account.Homes = append(account.Homes, home)
			} else {
				account.FormerHomes = append(account.FormerHomes, home)
			}
		}
		statements = s.Statements("")
		return s.Entries(always, b.Host.Clock.Now()), nil
	})
	earned := map[string]season.Money{} // by statement
	kept := map[string]int{}            // events, by statement
	for _, e := range slices.Backward(entries) {
		if kept[e.Statement]++; e.Closed == nil {
			continue
		}
		for _, n := range holding.Pages() {
			err = cmp.Or(err, eachPage(b, e.Closed.Book, n, n+1, func(page *season.Page) error {
				for home, row := range holding.Rows(page, e.Start) {
					if earned[e.Statement] += e.Rate.Pay(row.Wh); home < mostHomesOfAccount {
						account.Events = append(account.Events, schema.AccountEvent{
							Event: e.ID, Home: holding.Homes[home].Home, Start: e.Start.Start().Time(), End: e.End, SettledKWh: float64(row.Wh) / 1000, Overrode: row.Overrode,
							Amount: e.Rate.Write(e.Rate.Pay(row.Wh)), Currency: e.Rate.Currency, Statement: e.Statement,
						})
					}
				}
				return ctx.Err()
			}))
		}
	}
	// What was paid is read from the statements themselves, since an account can be corrected backwards and they cannot.
	for i := len(statements) - 1; err == nil && i >= 0; i-- {
		var line *season.Line
		if line, err = b.lineOf(statements[i].Paper, number); line == nil && earned[statements[i].ID()] == 0 {
			continue
		}
		issued, rate, sum := statements[i].Describe(), statements[i].Rate, cmp.Or(line, new(season.Line)).Sum
		paid := schema.Payment{Statement: issued.ID, From: issued.From, Until: issued.Until, Earnings: control.Earnings(sum, rate), Currency: rate.Currency}
		// Once retention has erased any of its events, nothing shows what it would pay now.
		if kept[issued.ID] == len(issued.Events) && earned[issued.ID] != sum.Amount {
			paid.Corrected = rate.Write(earned[issued.ID])
		}
		account.Payments = append(account.Payments, paid)
	}
	if err == nil && len(holding.Homes)+len(account.Payments) == 0 {
		err = schema.Errorf(schema.NotFound, "no home has the account %q", number)
	}
	return account, err
}

// lineOf returns an account's line in a statement, or nil.
func (b *Backend) lineOf(statement control.Paper, account string) (found *season.Line, err error) {
	sort.Search(statement.Pages, func(page int) (reaches bool) {
		err = cmp.Or(err, eachPage(b, statement, page, page+1, func(sheet *season.Sheet) error {
			at, here := slices.BinarySearchFunc(sheet.Lines, account, func(l season.Line, account string) int { return cmp.Compare(l.Account, account) })
			if reaches = at < len(sheet.Lines); here && account != "" {
				found = &sheet.Lines[at]
			}
			return nil
		}))
		return reaches
	})
	return found, err
}

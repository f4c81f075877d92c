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

// mostHomesOfAccount bounds the homes whose rows an account lists one by one, since a landlord may have thousands.
const mostHomesOfAccount = 100

// Account implements api.Programmes.
func (b *Backend) Account(ctx context.Context, number string) (schema.Account, error) {
	account := schema.Account{Account: number, Homes: []string{}, Events: []schema.AccountEvent{}, Payments: []schema.Payment{}}
	holding := season.Holding{Account: number}
	var statements []control.Statement
	entries, err := read(ctx, b, func(s *control.State) ([]control.Entry, error) {
		for _, home := range s.Directory.HomesOf(number) {
			payee, position, _ := s.Directory.Payee(home)
			holding.Add(payee, position)
			switch now := b.Host.Clock.Now().Minute(); {
			case payee.At(now) == number:
				account.Homes = append(account.Homes, home)
			case payee.Awaits(number, now):
				account.ComingHomes = append(account.ComingHomes, home)
			default:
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
		rows := accountRows{entry: &e}
		for _, n := range holding.Pages() {
			err = cmp.Or(err, eachPage(b, e.Closed.Book, n, n+1, func(page *season.Page) error {
				for home, row := range holding.Rows(page, e.Start) {
					earned[e.Statement] += e.Rate.Pay(row.Wh)
					rows.add(holding.Homes[home].Home, home < mostHomesOfAccount, row)
				}
				return ctx.Err()
			}))
		}
		account.Events = append(account.Events, rows.all()...)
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

// accountRows gathers what an account earned in one event. Rows that are not listed are added up in one, so the list still has the whole amount.
type accountRows struct {
	entry  *control.Entry
	listed []schema.AccountEvent
	rest   season.Sum
}

func (a *accountRows) add(home string, listed bool, row season.Row) {
	pay := a.entry.Rate.Pay(row.Wh)
	if !listed {
		a.rest.Count(row, pay)
		return
	}
	var one season.Sum
	one.Count(row, pay)
	a.listed = append(a.listed, a.describe(one, home, 0))
}

func (a *accountRows) all() []schema.AccountEvent {
	if a.rest.Rows == 0 {
		return a.listed
	}
	return append(a.listed, a.describe(a.rest, "", int(a.rest.Rows)))
}

func (a *accountRows) describe(sum season.Sum, home string, others int) schema.AccountEvent {
	e := a.entry
	return schema.AccountEvent{
		Event: e.ID, Home: home, OtherHomes: others, Start: e.Start.Start().Time(), End: e.End, SettledKWh: sum.KWh(), Overrode: sum.Overrides > 0, LeftOut: sum.Holdouts > 0,
		Amount: e.Rate.Write(sum.Amount), Currency: e.Rate.Currency, Statement: e.Statement,
	}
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

package season

import (
	"cmp"
	"iter"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
)

// Tenancy is an account that a home had until some minute.
type Tenancy struct {
	Account string          `wire:"1"`
	Until   protocol.Minute `wire:"2"`
	// ByClock means that Until was not given, but is when the change was made.
	ByClock bool `wire:"1360,since6"`
	// Import, unless zero, names the import that made it, on a time that is still in doubt.
	Import uint64 `wire:"1361,since6"`
	// Prolongs means that it corrects the date of the change before it. Its Account is whoever had the home until that change.
	Prolongs bool `wire:"740,since7"`
}

// Payee says whom a home's earnings go to.
type Payee struct {
	Home, Account string
	Enrolled      bool
	// Former is in the order in which the changes were made, and each overrules those before it from its minute on.
	// Those that a doubted date has overruled are kept, since that date may move.
	Former []Tenancy
}

// At returns the account that is paid for an event that starts in some minute.
func (p *Payee) At(start protocol.Minute) string {
	account := p.Account
	for _, former := range slices.Backward(p.Former) {
		if start >= former.Until {
			break
		}
		account = former.Account
	}
	return account
}

// Changes yields each minute after some minute at which another account takes over, with that account.
func (p *Payee) Changes(after protocol.Minute) iter.Seq2[protocol.Minute, string] {
	return func(yield func(protocol.Minute, string) bool) {
		var dates []protocol.Minute
		for _, former := range p.Former {
			if former.Until > after && p.At(former.Until) != p.At(former.Until-1) {
				dates = append(dates, former.Until)
			}
		}
		slices.Sort(dates)
		for _, date := range slices.Compact(dates) {
			if !yield(date, p.At(date)) {
				return
			}
		}
	}
}

// Awaits reports whether an account takes the home over after some minute.
func (p *Payee) Awaits(account string, after protocol.Minute) bool {
	for _, next := range p.Changes(after) {
		if next == account {
			return true
		}
	}
	return false
}

// Had reports whether an account is among a home's former ones, for some time that no later change has overruled.
func Had(former []Tenancy, account string) bool {
	payee := Payee{Former: former}
	return slices.ContainsFunc(former, func(t Tenancy) bool {
		return t.Until <= former[len(former)-1].Until && payee.At(t.Until-1) == account
	})
}

// Succeed returns a home's former accounts, once the present one is replaced from a given minute on. An earlier
// minute than some former change corrects that too, for good unless the date of that change is in doubt.
func Succeed(former []Tenancy, present string, from protocol.Minute) []Tenancy {
	return End(former, Tenancy{Account: present, Until: from})
}

// End returns a home's former accounts with one more. It forgets the changes that this overrules for good, because
// neither date is in doubt or both move together. A home's first account is paid for all its past.
func End(former []Tenancy, ended Tenancy) []Tenancy {
	for i := len(former) - 1; i >= 0 && former[i].Until >= ended.Until && former[i].Import == ended.Import; i-- {
		former, ended.Account, ended.Prolongs = former[:i], former[i].Account, former[i].Prolongs
	}
	if ended.Account == "" && len(former) == 0 {
		return nil
	}
	return append(slices.Clip(former), ended)
}

// Redate returns a home's former accounts, once its present one is known to have taken over in another minute.
func Redate(former []Tenancy, from protocol.Minute) []Tenancy {
	if len(former) == 0 {
		return nil
	}
	return Succeed(former[:len(former)-1], former[len(former)-1].Account, from)
}

// Correct is Redate where dates may be in doubt. The change that is corrected is then kept, since the accounts that it
// overruled had the home only if it proves to have come after them.
func Correct(former []Tenancy, from protocol.Minute) []Tenancy {
	if last := len(former) - 1; last > 0 && former[last].Prolongs && !former[last].ByClock {
		former = former[:last]
	}
	if !slices.ContainsFunc(former, func(t Tenancy) bool { return t.Import != 0 }) {
		return Redate(former, from)
	}
	return append(slices.Clip(former), Tenancy{Account: lastReplaced(former), Until: from, Prolongs: true})
}

// lastReplaced returns the account that had the home until its last change.
func lastReplaced(former []Tenancy) string {
	if len(former) == 0 {
		return ""
	}
	payee := Payee{Former: former}
	return payee.At(former[len(former)-1].Until - 1)
}

// Move returns a home's former accounts, once each change that a clock dated is as mend gives it.
// proven are the imports whose dates have just become sure.
func Move(former []Tenancy, mend func(Tenancy) Tenancy, proven []uint64) (mended []Tenancy, moved bool) {
	if !slices.ContainsFunc(former, func(t Tenancy) bool { return t.ByClock && mend(t) != t }) {
		return former, false
	}
	for _, t := range former {
		if t.Prolongs {
			t.Account = lastReplaced(mended)
		}
		switch {
		case !t.ByClock:
			mended = append(mended, t)
		case slices.Contains(proven, t.Import):
			mended = End(mended, mend(t))
		default:
			mended = append(mended, mend(t))
		}
	}
	return mended, true
}

// Line is one account's part of a statement. A home that has no account has a line to itself.
type Line struct {
	Account string   `wire:"1"`
	Homes   []string `wire:"2"`
	Sum     `wire:"3"`
}

// Sheet is a page of a statement.
type Sheet struct {
	Lines []Line `wire:"1"`
}

// Tally adds up books by account.
type Tally struct {
	payees []Payee // by position
	sums   []Sum
	former map[tenant]*Sum
}

type tenant struct {
	home    int32
	account string
}

// NewTally returns an empty tally for all the directory's homes, in order of position.
func NewTally(payees []Payee) *Tally {
	return &Tally{payees: payees, sums: make([]Sum, len(payees)), former: map[tenant]*Sum{}}
}

// Add counts a page of the book of an event.
func (t *Tally) Add(page *Page, start protocol.Minute, rate Rate) {
	for _, row := range page.Rows {
		sum := &t.sums[row.Home]
		if payee := &t.payees[row.Home]; len(payee.Former) > 0 && payee.At(start) != payee.Account {
			key := tenant{row.Home, payee.At(start)}
			if sum = t.former[key]; sum == nil {
				sum = new(Sum)
				t.former[key] = sum
			}
		}
		sum.Count(row, rate.Pay(row.Wh))
	}
}

// Lines returns, in order of account, a line for each that is enrolled or has a row.
func (t *Tally) Lines() []Line {
	lines := make([]Line, 0, len(t.payees)+len(t.former))
	for i, payee := range t.payees {
		if payee.Enrolled || t.sums[i].Rows > 0 {
			lines = append(lines, Line{payee.Account, []string{payee.Home}, t.sums[i]})
		}
	}
	for key, sum := range t.former {
		lines = append(lines, Line{key.account, []string{t.payees[key.home].Home}, *sum})
	}
	slices.SortFunc(lines, func(a, b Line) int {
		if a.Account != b.Account {
			return cmp.Compare(a.Account, b.Account)
		}
		return cmp.Compare(a.Homes[0], b.Homes[0])
	})
	joined := lines[:0]
	for _, line := range lines {
		if n := len(joined) - 1; n >= 0 && line.Account != "" && joined[n].Account == line.Account {
			joined[n].Homes = append(joined[n].Homes, line.Homes...)
			joined[n].Add(line.Sum)
		} else {
			joined = append(joined, line)
		}
	}
	return joined
}

// Print returns the pages of a statement, and its total.
func Print(lines []Line) (pages [][]byte, total Sum) {
	for chunk := range slices.Chunk(lines, PageRows) {
		pages = append(pages, wire.Append(nil, &Sheet{chunk}))
	}
	for i := range lines {
		total.Add(lines[i].Sum)
	}
	return pages, total
}

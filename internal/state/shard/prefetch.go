package shard

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A server's shards are far larger than its caches, and each device is a chain of pointers. Taken one device at a time, each link is
// a wait for memory. A short loop over several devices beforehand lets those waits overlap. These functions change nothing.
// They are not inlined, since the compiler would then drop reads whose sum nobody wants.

// prefetchBatch is how many statements are fetched ahead at once.
const prefetchBatch = 32

// prefetchStatements fetches what taking some statements will read, one link of every chain at a time.
//
//go:noinline
func (s *State) prefetchStatements(statements []Statement) (sum protocol.Minute) {
	var room [prefetchBatch]*ledger.Account
	accounts := room[:0]
	for i := range statements {
		if account := s.Account(statements[i].Slot); account != nil {
			accounts = append(accounts, account)
		}
	}
	for _, account := range accounts {
		sum += s.prefetchDevice(account)
	}
	for _, account := range accounts {
		sum += account.Prefetch()
	}
	return sum
}

// prefetchLedger fetches what checking or issuing a transformer's plans will read.
//
//go:noinline
func (s *State) prefetchLedger(l *ledger.Ledger) (sum protocol.Minute) { //nolint:unparam // the sum keeps the reads
	for i := range l.Accounts {
		sum += l.Accounts[i].Prefetch()
	}
	for i := range l.Accounts {
		if account := &l.Accounts[i]; !account.Departed {
			sum += s.prefetchDevice(account)
		}
	}
	return sum
}

func (s *State) prefetchDevice(account *ledger.Account) protocol.Minute {
	d := &s.Devices[account.Slot]
	home := &s.Homes[d.home]
	sum := len(d.ID) + int(d.AmendedAt) + len(home.OptOuts) + len(home.Devices)
	if len(home.Transformers) > 0 {
		sum += int(home.Transformers[0])
	}
	if n := len(d.Served); n > 0 {
		sum += int(d.Served[n-1].From)
	}
	return protocol.Minute(sum)
}

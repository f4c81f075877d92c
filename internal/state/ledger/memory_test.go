package ledger_test

import (
	"runtime"
	"testing"
	"weak"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

func TestAnAccountLetsGoOfThePlanThatAnAnswerReplaces(t *testing.T) {
	account := new(ledger.Account)
	account.Add(&protocol.Plan{Version: 1}, 0, false)
	account.Add(&protocol.Plan{Version: 2}, 0, false)
	former := weak.Make(account.Plans[0])
	account.Acknowledge(2, 0, 0)
	if runtime.GC(); former.Value() != nil || account.Acknowledged() == nil {
		t.Errorf("the former plan is still in memory, beside %v", account.Plans)
	}
}

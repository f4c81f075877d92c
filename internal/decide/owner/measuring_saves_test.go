package owner_test

import (
	"bytes"
	"strings"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
)

// modelsAge returns how long ago the models were saved that a new owner would start from.
func (r *rig) modelsAge() protocol.Millis {
	heir := owner.New(roundTrip(r, r.follower), r.term+1, r.now, r.inheritance())
	return r.now.Sub(heir.ModelsAsOf("elm"))
}

func (r *rig) modelRows() (n int) {
	for key := range r.record {
		if strings.HasPrefix(key, "m") {
			n++
		}
	}
	return n
}

func TestANewOwnerHasModelsOfTheLastQuarterHourOrWithNoLoanOfTheLastHour(t *testing.T) {
	r := newRig(t, 1, 3)
	for range 20 * 60 / 7 {
		r.run(7)
		if age := r.modelsAge(); age > 16*protocol.OneMinute {
			t.Fatalf("the lent models are %v old", age.Duration())
		}
		loans := r.loans
		r.loans = nil
		if age := r.modelsAge(); age > 61*protocol.OneMinute {
			t.Fatalf("the lasting models are %v old", age.Duration())
		}
		r.loans = loans
	}
	section := r.state.Sections[0]
	if section.Kept.Number < 2 || r.modelRows() != int(section.Kept.Links) || section.Models != nil {
		t.Errorf("%d rows are left for chain %+v, and the state has %d bytes of models", r.modelRows(), section.Kept, len(section.Models))
	}
}

func TestModelsThatOutlastEveryServerAreOfTheLastQuarterHourInACut(t *testing.T) {
	r := newRig(t, 1, 3)
	r.call(1)
	for cut := r.state.Event(1).Cut(); r.now.Minute() < cut.Until; r.run(1) {
		if clear(r.loans); cut.Has(r.now.Minute()-1) && r.modelsAge() > 16*protocol.OneMinute {
			t.Fatalf("the lasting models are %v old", r.modelsAge().Duration())
		}
	}
}

func TestALoanFromBeforeTheLastSaveIsIgnored(t *testing.T) {
	r := newRig(t, 1, 3)
	r.run(20)
	old := r.loans[0]
	for r.state.Sections[0].Kept == old.After {
		r.run(1)
	}
	if r.loans[0] = old; r.modelsAge() > 2*protocol.OneMinute {
		t.Errorf("the models are %v old", r.modelsAge().Duration())
	}
}

func TestSavesInFlightTogetherOrLostLeaveModelsThatCanBeRead(t *testing.T) {
	r := newRig(t, 1, 3)
	r.call(1)
	r.run(30)
	r.stalled = true
	r.run(80)
	lost := r.log[0]
	r.log, r.stalled = r.log[1:], false
	r.owner.Dropped(r.now, lost)
	r.run(1)
	if age := r.modelsAge(); age > 16*protocol.OneMinute {
		t.Errorf("the models are %v old", age.Duration())
	}
	r.checkReplicas()
}

func TestFormat4LogsModelsWholeAndAnUpgradeMovesThemToRows(t *testing.T) {
	r := newSilentRig(t, 1, 3)
	r.state.Level, r.follower.Level = wire.Format4, wire.Format4
	r.run(40)
	section := r.state.Sections[0]
	before := section.Models
	if r.run(15); len(before) == 0 || bytes.Equal(before, section.Models) || r.modelRows() > 0 || len(r.loans) > 0 {
		t.Fatalf("format 4 has %d bytes of models, %d rows and %d loans", len(section.Models), r.modelRows(), len(r.loans))
	}
	r.state.Level, r.follower.Level = wire.Format5, wire.Format5
	for range 3 {
		r.failOver()
		if r.run(8); r.modelsAge() > 16*protocol.OneMinute {
			t.Fatalf("the models are %v old", r.modelsAge().Duration())
		}
	}
	if section = r.state.Sections[0]; section.Models != nil || r.modelRows() == 0 {
		t.Errorf("format 5 has %d bytes of models and %d rows", len(section.Models), r.modelRows())
	}
}

package owner_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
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
	t.Parallel()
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
	t.Parallel()
	r := newRig(t, 1, 3)
	r.call(1)
	for cut := r.state.Event(1).Cut(); r.now.Minute() < cut.Until; r.run(1) {
		if clear(r.loans); cut.Has(r.now.Minute()-1) && r.modelsAge() > 16*protocol.OneMinute {
			t.Fatalf("the lasting models are %v old", r.modelsAge().Duration())
		}
	}
}

func TestALoanFromBeforeTheLastSaveIsIgnored(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestModelsThatFormat4LoggedWholeAreMovedToRows(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 1, 3)
	r.run(40)
	whole, err := r.state.Sections[0].Kept.Read(r.record.scan, 0)
	if err != nil {
		t.Fatal(err)
	}
	r.log = append(r.log, &shard.Command{Epoch: r.term, At: r.now, Change: &shard.Learn{Models: whole, Totals: r.state.Sections[0].Totals, At: r.now}})
	r.commit()
	if clear(r.loans); r.modelRows() > 0 || r.modelsAge() > 61*protocol.OneMinute {
		t.Fatalf("there are %d rows, and the whole models are %v old", r.modelRows(), r.modelsAge().Duration())
	}
	for range 3 {
		r.failOver()
		r.run(8)
	}
	if section := r.state.Sections[0]; section.Models != nil || r.modelRows() == 0 || r.modelsAge() > 16*protocol.OneMinute {
		t.Errorf("there are %d bytes of models and %d rows, which are %v old", len(section.Models), r.modelRows(), r.modelsAge().Duration())
	}
}

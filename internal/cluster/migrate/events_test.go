package migrate

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/migrate/format3/commitment"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
)

func TestAShareBecomesACommitmentOfTheSameWattsInEachMinute(t *testing.T) {
	first := protocol.Schedule{{From: 100, Watts: 900}, {From: 200, Watts: protocol.Free}}
	for name, c := range map[string]struct {
		share old.Share
		want  commitment.Profile
	}{
		"as called":            {old.Share{End: 200, Firm: 900}, commitment.Profile{{From: 100, Watts: 900}, {From: 200}}},
		"extended":             {old.Share{End: 260, Firm: 500, Earlier: first}, commitment.Profile{{From: 100, Watts: 900}, {From: 200, Watts: 500}, {From: 260}}},
		"extended for nothing": {old.Share{End: 260, Earlier: first}, commitment.Profile{{From: 100, Watts: 900}, {From: 200}}},
		"shortened again":      {old.Share{End: 200, Firm: 900, Earlier: first}, commitment.Profile{{From: 100, Watts: 900}, {From: 200}}},
		"cancelled":            {old.Share{End: 100, Firm: 900}, nil},
	} {
		order := old.Order{Event: 1, Revision: 2, Start: 100, End: c.share.End}
		c.share.Section, c.share.Revision = 3, 2
		e, err := convert[shard.Event](&old.Event{Order: order, Stage: old.Released, Shares: []old.Share{c.share}})
		check(t, err)
		if got := e.Commitment(3); e.Stage != shard.Admitted || got.Revision != 2 || got.Cut != e.Cut() || !slices.Equal(got.Promised, c.want) {
			t.Errorf("%s: got %+v, want %v", name, got, c.want)
		}
	}
}

func TestAnEventKeepsWhatItWasAdmittedWith(t *testing.T) {
	f := newFollower()
	f.replay(oldLog())
	check(t, errOf(f.BeginTerm()))
	if event, err := f.inner.state.Event(1, noon); err != nil || event.AdmittedKW != 0.6 || event.ExpectedKW != 0.6 {
		t.Errorf("got %+v (error: %v)", event, err)
	}
}

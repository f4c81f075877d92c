package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAStatusAsSurveyedMakesNoSurveyAndShowsNoOldOne(t *testing.T) {
	r := newRig(t, 2, 20)
	fresh := *r.view(owner.Query{Status: true}).Status
	last := owner.Request{Query: &owner.Query{Status: true, AsSurveyed: true}}
	r.now = r.now.Add(45 * protocol.Second)
	if got := r.replies[r.send(last)]; got.Err != nil || !got.View.Status.AsOf.Equal(fresh.AsOf) || got.View.Status.LoadKW != fresh.LoadKW || got.View.Status.Homes != 40 {
		t.Errorf("after 45 s it is %+v, and it was %+v", got, fresh)
	}
	r.now = r.now.Add(45 * protocol.Second)
	if got := r.replies[r.send(last)]; got.Err == nil || got.Err.Code != schema.Unavailable {
		t.Errorf("after 90 s it is %+v", got)
	}
}

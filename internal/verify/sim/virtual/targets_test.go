package virtual

import (
	"reflect"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// atSmallDesk has an operator work on 60 homes.
func atSmallDesk(t *testing.T, work func(*desk)) {
	t.Parallel()
	atDesk(t, parse(t, `
run: {start: d1 16:00, end: d2 06:00}
grid:
  limit_x_nameplate: 1.4
  feeders: [{name: west, home_mix: heat_pumps, transformers: [{count: 3, kva: 150, homes_each: 20}]}]
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -4}]}
timeline: []
`), work)
}

func (d *desk) callDeep(notice, minutes int, kWPerHome float64) schema.Event {
	return d.call(schema.Call{Start: d.in(notice), DurationMin: minutes, AskKWPerHome: kWPerHome, ReboundCeilingPct: 200})
}

func (d *desk) mustChange(e schema.Event, change schema.ChangeRequest) schema.ChangeResult {
	d.Helper()
	result, err := d.change(e.ID, change)
	d.check(err)
	return result
}

func TestAnAmendmentKeepsATargetThatHasJustMoved(t *testing.T) {
	atSmallDesk(t, func(d *desk) {
		e := d.callDeep(10, 60, 0.4)
		d.wait(e.Call.Start.Sub(d.Now()) - 170*time.Second)
		d.mustChange(e, schema.ChangeRequest{Retarget: &schema.Retarget{AskKW: 4}})
		if moved := d.mustChange(e, schema.ChangeRequest{Amend: &schema.Amendment{Start: d.in(20)}}).Event; moved.AdmittedKW != 4 {
			t.Errorf("it was lowered to 4 kW, and once put off it has %.1f", moved.AdmittedKW)
		}
	})
}

func TestARepeatedTargetOrReleaseGetsItsFirstAnswer(t *testing.T) {
	atSmallDesk(t, func(d *desk) {
		e := d.callDeep(4, 60, 0.5)
		d.wait(10 * time.Minute)
		ask := func() (result schema.ChangeResult, released schema.ReleaseResult) {
			arrival := api.Arrival{OwnIDs: true}
			result, err := d.Change(api.WithArrival(d.Context(), arrival), "ana", e.ID, schema.ChangeRequest{RequestID: "lower", Retarget: &schema.Retarget{AskKW: 10}})
			d.check(err)
			released, err = d.Release(api.WithArrival(d.Context(), arrival), "ana", "h0", schema.Release{RequestID: "release", Force: true})
			d.check(err)
			return result, released
		}
		result, released := ask()
		_, err := d.Protect(d.Context(), "ana", schema.Protect{RequestID: "protect"})
		d.check(err)
		d.wait(time.Minute)
		if again, releasedAgain := ask(); !reflect.DeepEqual(again, result) || !reflect.DeepEqual(releasedAgain, released) {
			t.Errorf("the answers were %+v and %+v, and then %+v and %+v", result, released, again, releasedAgain)
		}
	})
}

func TestARefusedRaiseMakesNoCancelLate(t *testing.T) {
	atSmallDesk(t, func(d *desk) {
		e := d.callDeep(4, 60, 0.3)
		d.wait(6 * time.Minute)
		sent := d.Receive(api.WithArrival(d.Context(), api.Arrival{OwnIDs: true}))
		d.wait(time.Second)
		if target := d.mustChange(e, schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: 3, MinKWPerHome: 3}}).Target; target.Decision != schema.Refused {
			t.Errorf("the raise got %+v", target)
		}
		_, err := d.Change(sent, "ben", e.ID, schema.ChangeRequest{RequestID: "cancel", Cancel: true})
		d.check(err)
	})
}

func TestARefusedRaiseLeavesTheRecoveryThatAnExtensionForesaw(t *testing.T) {
	atSmallDesk(t, func(d *desk) {
		e := d.callDeep(4, 10, 0.3)
		d.wait(6 * time.Minute)
		end := d.mustChange(e, schema.ChangeRequest{ByMin: 360}).Event.End
		if target := d.mustChange(e, schema.ChangeRequest{Retarget: &schema.Retarget{AskKWPerHome: 3, MinKWPerHome: 3}}).Target; target.Decision != schema.Refused {
			t.Errorf("the raise got %+v", target)
		}
		d.Host.PeekControl(func(s *control.State) {
			if later, _ := s.Event(e.ID, protocol.InstantOf(end.Add(30*time.Minute))); later.Phase != schema.Recovering {
				t.Errorf("half an hour after its cut, it will be %s", later.Phase)
			}
		})
	})
}

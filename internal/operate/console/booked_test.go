package console_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestNoMoreIsBookedThanIsAdmitted(t *testing.T) {
	t.Parallel()
	town := apitest.Start(t)
	// Each home's part is rounded up to the watt, so the feeder promises more than this.
	call := schema.Call{Scope: schema.Scope{"east"}, Start: newestEvent(t, town).End, DurationMin: 30, AskKW: 4.501}
	event, err := town.Admin.Call(t.Context(), call)
	must(t, err)
	status, err := town.Admin.EventStatus(t.Context(), event.ID)
	if err != nil || event.AdmittedKW != call.AskKW || math.Abs(status.BookedKW+status.MovingKW-event.AdmittedKW) > 1e-6 {
		t.Errorf("%g kW are admitted, with %g booked and %g moving (error: %v)", event.AdmittedKW, status.BookedKW, status.MovingKW, err)
	}
}

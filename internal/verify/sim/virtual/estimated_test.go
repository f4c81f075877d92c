package virtual

import (
	"math"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

func TestAnEstimateIsNearItsPreviewAndLabelled(t *testing.T) {
	t.Parallel()
	atDesk(t, drawnFleet(t, 3), func(d *desk) {
		request := schema.PreviewRequest{Start: d.in(15), DurationsMin: []int{120}, Estimate: true}
		estimate := func() schema.Offer {
			preview, err := d.Preview(d.Context(), request)
			if err != nil || !preview.Estimated {
				d.Errorf("the estimate is %+v: %v", preview, err)
				return schema.Offer{}
			}
			return preview.Offers[0]
		}
		all, exact := estimate(), d.preview(schema.Call{Start: request.Start, DurationMin: 120})
		if exact.FirmKW == 0 || math.Abs(all.FirmKW/exact.FirmKW-1) > 0.03 || all.Load != nil {
			d.Errorf("the estimate is %.1f kW, and the preview %.1f", all.FirmKW, exact.FirmKW)
		}
		for i, want := range []schema.Decision{schema.Admitted, schema.ScaledDown} {
			request.AskKW = math.Round((0.5 + float64(i)) * all.FirmKW)
			if got := estimate(); got.Decision != want || math.Abs(got.FirmKW/min(request.AskKW, all.FirmKW)-1) > 0.03 {
				d.Errorf("%.0f of %.1f kW are estimated as %s, with %.1f", request.AskKW, all.FirmKW, got.Decision, got.FirmKW)
			}
		}
		event := d.call(schema.Call{Start: request.Start, DurationMin: 120, AllAvailable: true})
		d.wait(20 * time.Second)
		_, err := d.change(event.ID, schema.ChangeRequest{Cancel: true})
		d.check(err)
		asked := d.Now()
		if estimate(); d.Now().Sub(asked) > time.Second {
			d.Errorf("an estimate waited %v for a cancel's answers", d.Now().Sub(asked))
		}
		request.Shed = "t0"
		if _, err := d.Preview(d.Context(), request); schema.CodeOf(err) != schema.Invalid {
			d.Errorf("an estimate of a shed gives %v", err)
		}
	})
}

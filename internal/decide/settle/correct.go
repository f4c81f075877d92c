package settle

import (
	"math"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/schema"
)

// Correct moves a report to what the holdout says of its whole event, whose own modelled report is given. A part of
// the event gets the share that it has of the model's baseline, so parts add up. With no estimate, the report is only labelled.
func Correct(r schema.Reduction, whole *schema.Reduction, estimate *holdout.Estimate) schema.Reduction {
	if r.Method = schema.Modelled; estimate == nil {
		r.NetKWh = r.CutKWh - r.PreheatKWh - r.ReboundKWh
		return r
	}
	c := correction{Estimate: estimate, whole: whole, total: estimate.Blended, hours: min(whole.AsOf.Sub(whole.Start), whole.End.Sub(whole.Start)).Hours()}
	if r.Method = schema.Blended; !whole.AsOf.Before(whole.End) {
		if c.total = estimate.Total; estimate.Precise {
			r.Method = schema.ByHoldout
		}
	}
	r.Holdout = &schema.Holdout{
		Homes: estimate.LeftOut, SpeaksFor: estimate.Homes, MeteredHomes: estimate.Metered, ModelledKWh: whole.CutKWh,
		AloneKWh: whole.CutKWh + estimate.Alone.Own*estimate.Alone.By*c.hours, AloneErrorKWh: holdout.BandWidth * estimate.Alone.Error * c.hours,
		CutErrorKWh: holdout.BandWidth * c.total.Error * c.hours, PreheatErrorKWh: holdout.BandWidth * estimate.Before.Error, ReboundErrorKWh: holdout.BandWidth * estimate.After.Error,
	}
	own := schema.ReductionPart{Homes: r.Homes, BaselineKW: r.BaselineKW, MeanKW: r.MeanKW, PreheatKWh: r.PreheatKWh, ReboundKWh: r.ReboundKWh}
	share := c.share(&own)
	c.move(&own)
	r.CutKWh += (own.MeanKW - r.MeanKW) * c.hours
	r.BaselineKW, r.MeanKW, r.PreheatKWh, r.ReboundKWh = own.BaselineKW, own.MeanKW, own.PreheatKWh, own.ReboundKWh
	r.Parts, r.Points = slices.Clone(r.Parts), slices.Clone(r.Points)
	for i := range r.Parts {
		c.move(&r.Parts[i])
	}
	for i := range r.Points {
		c.movePoint(&r.Points[i], share)
	}
	r.FirmKW, r.NetKWh = firm(&r), r.CutKWh-r.PreheatKWh-r.ReboundKWh
	return r
}

// correction is an estimate that is being applied.
type correction struct {
	*holdout.Estimate
	whole *schema.Reduction
	// total is for the mean of the cut so far, which has lasted so many hours.
	total holdout.Correction
	hours float64
}

// share returns a part's share of every correction.
func (c *correction) share(part *schema.ReductionPart) float64 {
	return holdout.Portion{Homes: part.Homes, BaselineKW: part.BaselineKW}.ShareOf(holdout.Portion{Homes: c.whole.Homes, BaselineKW: c.whole.BaselineKW})
}

func (c *correction) move(part *schema.ReductionPart) {
	share := c.share(part)
	part.BaselineKW += share * c.total.By
	part.MeanKW += share * c.total.By * c.total.Own
	part.PreheatKWh -= share * c.Before.By
	part.ReboundKWh -= share * c.After.By
}

// movePoint gives a point of the cut its quarter hour's blend, and one of the recovery an even part of that one's correction.
// Only the whole event's band is known to narrow.
func (c *correction) movePoint(p *schema.ReductionPoint, share float64) {
	if !p.At.Before(c.whole.End) {
		last := min(c.whole.AsOf.Sub(c.whole.End), time.Duration(Recovery)*time.Minute)
		by := share * c.After.By / max(last, time.Minute).Hours()
		p.BaselineKW, p.ReductionKW = p.BaselineKW+by, p.ReductionKW+by
		return
	}
	q := c.Quarters[min(int(p.At.Sub(c.whole.Start).Minutes())/int(Quarter), len(c.Quarters)-1)]
	by := share * (q.By + c.total.By - c.Blended.By)
	own := by * c.total.Own
	p.BaselineKW, p.ReductionKW, p.OtherEventsKW = p.BaselineKW+by, p.ReductionKW+own, p.OtherEventsKW+by-own
	if share == 1 {
		p.ErrorKW = holdout.BandWidth * math.Hypot(q.Error, c.total.By-c.Blended.By)
		p.CommonErrorKW = min(holdout.BandWidth*c.total.Error, p.ErrorKW)
	}
}

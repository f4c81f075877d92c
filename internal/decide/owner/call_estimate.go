package owner

import (
	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Estimate marks a preview as one of many, of which only the firm watts and the load are wanted. It leaves the quotes that calls rely on alone.
type Estimate struct {
	// Outdoor, unless nil, asks what a day that stayed at that temperature would give, with no other event and no limit used up.
	// The cut must be over a day ahead, so that nothing of the present is simulated.
	Outdoor *protocol.CentiC `wire:"1"`
	// Rough asks only about how much there is, with no load. A large event's sections then simulate just their samples.
	Rough bool `wire:"4200,since7"`
}

func (s *section) estimate(errand *Errand, r *Request, asked planner.Order, total *Reply) (work, then func()) {
	problem := s.problem(errand, s.beside(asked))
	if r.Estimate.Outdoor != nil {
		problem.Section, problem.Asks = supposing{onErrand{s, errand}, *r.Estimate.Outdoor}, nil
	}
	asked, _ = s.drawing(r.Preview, nil).least(asked)
	problem = problem.Snapshot(asked)
	var offer planner.Offer
	if r.Estimate.Rough {
		return func() { offer = planner.Roughly(problem, asked) }, func() {
			total.Offer.Add(commitment.Offer{Firm: commitment.Watts(offer.Capacity)})
			total.Drag = offer.Drag
		}
	}
	return func() { offer = planner.Propose(problem, asked) }, func() {
		total.Offer.Add(commitment.Offer{Firm: commitment.Watts(offer.Firm)})
		total.addLoad(r.Preview, &offer)
	}
}

// supposing is a section on a day of one temperature.
type supposing struct {
	onErrand
	outdoor protocol.CentiC
}

// LaterOutlook implements planner.Section.
func (s supposing) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return s.owner.models.OutlookAt(s.stored().Feeder, s.owner.now, at, s.outdoor)
}

// Read implements planner.Section.
func (s supposing) Read(position int, into *planner.Transformer) {
	s.onErrand.Read(position, into)
	for i := range into.Homes {
		for j := range into.Homes[i].Devices {
			into.Homes[i].Devices[j].Use = nil
		}
	}
}

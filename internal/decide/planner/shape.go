package planner

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// mostStretch is how far a shallow step is aimed past its ask, when its order is. Any deeper would spend the heat of the deep ones.
const mostStretch = 1.1

// stretched returns what a simulation aims at in a step of the order's shape that asks for so much.
func (o *Order) stretched(asked protocol.Watts) protocol.Watts {
	if asked >= o.Ask {
		return o.aimed()
	}
	return min(o.aimed(), protocol.Watts(float64(asked)*min(max(float64(o.aimed())/float64(o.Ask), 1), mostStretch)))
}

// answerSteps gives each step of a shaped order its own promise, so that one which falls short lowers no other. The capacity is the deepest step's.
func (r *round) answerSteps(offer *Offer, order *Order) {
	var deepest protocol.Watts
	for i := 0; i+1 < len(order.Shape); i++ {
		step, asked := *order, min(order.Shape[i].Watts, order.Ask)
		step.Start, step.End, step.Shape = max(order.Shape[i].From, order.Start), min(order.Shape[i+1].From, order.End), nil
		if max(step.Start, order.Earlier.End(), r.Origin()) >= step.End || asked == protocol.Free {
			continue
		}
		gives, expected := r.promise(&step)
		offer.Steps = offer.Steps.Plus(commitment.Flat(step.cut(), commitment.Watts(min(gives, asked))))
		if gives == 0 && len(r.orders) > 1 {
			offer.Drag = offer.Drag.Plus(r.excess(&step))
		}
		if gives >= asked {
			gives = max(gives, order.Ask)
		}
		if asked > deepest || asked == deepest && gives > offer.Capacity {
			deepest, offer.Capacity, offer.Expected = asked, gives, expected
		}
	}
}

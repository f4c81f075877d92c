package backend

import (
	"cmp"
	"context"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	previewLimits = 100
	// previewNotice is how far ahead a previewed cut may start: any time tomorrow, even after a day of 25 hours.
	previewNotice = 2*protocol.Horizon + 60
)

// Preview implements api.Events.
func (b *Backend) Preview(ctx context.Context, request schema.PreviewRequest) (schema.Preview, error) {
	done, err := b.Host.AdmitPreview()
	if err != nil {
		return schema.Preview{}, err
	}
	defer done()
	preview := schema.Preview{AsOf: b.Now(), Start: request.Start}
	call := schema.Call{
		Scope: request.Scope, Start: request.Start,
		AskKWPerHome: cmp.Or(request.AskKWPerHome, control.MostAsked.KW()), ReboundCeilingPct: request.ReboundCeilingPct,
	}
	for _, call.DurationMin = range request.DurationsMin {
		if err := b.addOffer(ctx, &preview, call); err != nil {
			return schema.Preview{}, err
		}
	}
	return preview, nil
}

// addOffer goes through the same rounds as the call would, and reserves nothing.
func (b *Backend) addOffer(ctx context.Context, preview *schema.Preview, call schema.Call) error {
	var reach control.Reach
	order, err := read(ctx, b, func(s *control.State) (order shard.Order, err error) {
		order, reach, err = s.OrderFor(control.Call{Call: call}, protocol.InstantOf(preview.AsOf), previewNotice)
		return order, err
	})
	if err != nil {
		return err
	}
	round := control.Round{Call: call, Homes: reach.Homes, AskPerHome: order.AskPerHome}
	for {
		asked := order
		asked.AskPerHome = round.AskPerHome
		replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Preview: &asked})
		if err != nil {
			return err
		}
		next, again := round.Next(yieldOf(replies))
		if !again || missing > 0 {
			preview.Homes, preview.MissingShards = reach.Homes, max(preview.MissingShards, missing)
			preview.Offers = append(preview.Offers, mergeOffers(round, replies))
			return nil
		}
		round = next
	}
}

func mergeOffers(round control.Round, replies []shardReply) schema.Offer {
	call, homes, yield := round.Call, round.Homes, yieldOf(replies)
	offer := schema.Offer{DurationMin: call.DurationMin, PlannedHomes: yield.PlannedHomes}
	offer.FirmKW = min(float64(yield.FirmWatts)/1000, call.AskKWPerHome*float64(homes))
	offer.FirmKWPerHome = offer.FirmKW / float64(homes)
	if yield.RecoveredBy != 0 {
		offer.RecoveredBy = yield.RecoveredBy.Start().Time()
	}
	var limits control.Limits
	for _, r := range replies {
		limits = append(limits, round.Restate(r.Offer.Limits)...)
		for i, point := range r.Offer.Load {
			if i == len(offer.Load) {
				offer.Load = append(offer.Load, schema.LoadPoint{At: point.At})
			}
			offer.Load[i].BaselineKW += point.BaselineKW
			offer.Load[i].PredictedKW += point.PredictedKW
		}
	}
	slices.SortStableFunc(limits, func(a, b schema.Limit) int { return cmp.Compare(a.OfferedKW/a.AskedKW, b.OfferedKW/b.AskedKW) })
	offer.Limited, offer.Limits = limits.ByReason(), limits[:min(len(limits), previewLimits)]
	return offer
}

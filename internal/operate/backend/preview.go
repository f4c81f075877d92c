package backend

import (
	"cmp"
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/coordinator"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	previewLimits = 100
	// leastRecoveryShown is for how long after the cut a preview gives the load, if every plan ends sooner.
	leastRecoveryShown protocol.Minute = 8 * 60
)

// Preview implements api.Events.
func (b *Backend) Preview(ctx context.Context, request schema.PreviewRequest) (schema.Preview, error) {
	if request.Estimate && (request.Shed != "" || len(request.Shape) > 0) {
		return schema.Preview{}, schema.Errorf(schema.Invalid, "an estimate is of a flat cut; leave it out to preview a shape or an emergency cut")
	}
	done, err := b.Host.AdmitPreview()
	if err != nil {
		return schema.Preview{}, err
	}
	defer done()
	preview := schema.Preview{AsOf: b.Now(), Start: schema.NextMinute(request.Start), Estimated: request.Estimate}
	call := schema.Call{
		Scope: request.Scope, Start: request.Start, ReboundCeilingPct: request.ReboundCeilingPct, NoHoldout: request.NoHoldout,
		AskKW: request.AskKW, AskKWPerHome: request.AskKWPerHome, MinKW: request.MinKW, MinKWPerHome: request.MinKWPerHome,
	}
	call.Shape, call.AllAvailable = request.Shape, call.AskKW == 0 && call.AskKWPerHome == 0 && len(request.Shape) == 0
	if request.Shed != "" {
		preview.Start = schema.NextMinute(preview.AsOf.Add(time.Millisecond))
		call = schema.Call{Start: preview.Start, AllAvailable: true}
	}
	durations := request.DurationsMin
	if len(durations) == 0 {
		durations = []int{call.Length()}
	}
	for _, call.DurationMin = range durations {
		trial, err := read(ctx, b, func(s *control.State) (t control.Trial, err error) {
			t.Order, t.Reach, err = s.OrderFor(control.Call{Call: call, Shed: request.Shed}, protocol.InstantOf(preview.AsOf), s.MaxNotice())
			t.Round = control.Round{Call: call, Homes: t.Reach.Homes, AskPerHome: t.Order.AskPerHome}
			return t, err
		})
		if err != nil {
			return schema.Preview{}, err
		}
		if request.Estimate {
			err = b.addEstimate(ctx, &preview, trial)
		} else {
			_, err = b.addOffer(ctx, &preview, trial, nil)
		}
		if err != nil {
			return schema.Preview{}, err
		}
	}
	return preview, nil
}

// addEstimate adds about what a call would be admitted: the lesser of its ask and all that there is. It leaves nothing for a call to rely on.
func (b *Backend) addEstimate(ctx context.Context, preview *schema.Preview, trial control.Trial) error {
	request, round := owner.Request{Preview: &trial.Order, Estimate: &owner.Estimate{Rough: true}}, trial.Round
	b.Host.PeekControl(func(s *control.State) { request.NextEvent = s.NextEvent() })
	replies, missing, err := b.gather(ctx, trial.Reach.Shards, request)
	if err != nil {
		return err
	}
	offer, firm := schema.Offer{DurationMin: round.Call.DurationMin, Decision: schema.Admitted}, sumOffers(replies).Firm
	switch {
	case firm == 0 || firm < round.Minimum():
		offer.Decision = schema.Refused
	case round.Call.AllAvailable:
	case firm < round.Asked():
		offer.Decision = schema.ScaledDown
	default:
		firm = round.Asked()
	}
	offer.FirmKW, offer.FirmKWPerHome = firm.KW(), firm.KW()/float64(round.Homes)
	preview.Homes, preview.MissingShards, preview.Offers = round.Homes, max(preview.MissingShards, missing), append(preview.Offers, offer)
	return nil
}

// addOffer goes through the same rounds as the call would, and reserves nothing.
func (b *Backend) addOffer(ctx context.Context, preview *schema.Preview, trial control.Trial, before []owner.Supposed) (owner.Supposed, error) {
	var id protocol.EventID
	b.Host.PeekControl(func(s *control.State) { id = s.NextEvent() + protocol.EventID(len(before)) })
	order, reach, round := trial.Order, trial.Reach, trial.Round
	for first := true; ; first = false {
		sounding := first && coordinator.Sounds(round)
		asked := order
		asked.AskPerHome, asked.KeepsPct = round.AskPerHome, round.KeepsPct
		if round.Raises > 0 {
			asked.OwnAsk = order.AskPerHome
		}
		replies, missing, err := b.gather(ctx, reach.Shards, owner.Request{Preview: &asked, NextEvent: id, Sounding: sounding, Quoted: !first || round.Call.ShownKW != nil, Supposed: before})
		if err != nil {
			return owner.Supposed{}, err
		}
		offers := sumOffers(replies)
		offers.Missing = missing
		next, again := offers.Next(round)
		if !again && !sounding {
			preview.Homes, preview.MissingShards = reach.Homes, max(preview.MissingShards, missing)
			offer := b.describeOffers(round, &order, &offers)
			if preview.Offers = append(preview.Offers, offer); offer.Decision == schema.Refused {
				offers.Parts = nil
			}
			asked.Event, asked.Peers = id, nil
			return owner.Supposed{Order: asked, Parts: offers.Parts}, nil
		}
		round = next
	}
}

func (b *Backend) describeOffers(round control.Round, order *shard.Order, offers *coordinator.Offers) schema.Offer {
	offer := schema.Offer{DurationMin: round.Call.DurationMin, MinKW: round.Minimum().KW(), PlannedHomes: offers.PlannedHomes, Load: offers.Load}
	flat, mean := round.Flattened(offers.Offer)
	if offer.FirmKW = mean.Firm.KW(); !round.Call.AllAvailable {
		offer.FirmKW = min(mean.Firm, flat.Asked()).KW()
	}
	offer.Steps = round.Steps(round.Admissible(&offers.Offer), offers.From)
	offer.FirmKWPerHome, offer.ExpectedKW = offer.FirmKW/float64(round.Homes), mean.Firm.KW()*(1+offers.Margin.KW()/max(offers.Firm, 1).KW())
	if least, _ := commitment.Corridor(mean.Firm, 0, round.Homes, commitment.Doubt(0, round.Homes), false); round.Homes >= commitment.FewestSteered && !round.Call.AllAvailable && mean.Firm >= flat.Asked() {
		offer.ExpectedKW = min(offer.ExpectedKW, least.KW()) // steering hands back the rest of the plans' margin
	}
	if offer.ExpectedKWPerHome = offer.ExpectedKW / float64(round.Homes); round.Homes >= schema.ConfidentHomes {
		offer.ConfidencePct = 100 * schema.PromiseConfidence
	}
	if offers.RecoveredBy != 0 {
		offer.RecoveredBy = offers.RecoveredBy.Start().Time()
	}
	until := max(offers.RecoveredBy, order.End+leastRecoveryShown).Start().Time()
	offer.Load = slices.DeleteFunc(offer.Load, func(p schema.LoadPoint) bool { return !p.At.Before(until) })
	limits := offers.Short(round)
	slices.SortStableFunc(limits, func(a, b schema.Limit) int { return cmp.Compare(a.OfferedKW/a.AskedKW, b.OfferedKW/b.AskedKW) })
	offer.Limited, offer.Limits = limits.ByReason(), limits[:min(len(limits), previewLimits)]
	b.Host.PeekControl(func(s *control.State) {
		now := b.Host.Clock.Now()
		offer.Decision, offer.Reason = s.Foresee(round, order, &control.Decide{Offer: offers.Offer, Missing: offers.Missing, Limits: limits}, now.Minute())
		offer.Beside = s.Beside(&offers.Offer, now)
	})
	for i := range offer.Beside {
		b.followRecovery(&offer.Beside[i])
	}
	return offer
}

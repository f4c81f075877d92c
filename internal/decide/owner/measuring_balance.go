package owner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/holdout"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// BalanceMinutes is how many of the latest minutes a Balance measures.
const BalanceMinutes = 2

// Balance says how an event stands against its promise, in one shard or several.
type Balance struct {
	// Promised and Measured are for the latest minutes of a cut under way. Both are zero where those were not measured.
	Promised, Measured commitment.Watts
	// Reported is the report's mean so far, unless Unmeasured. One standard deviation of its error has a part that adds up over
	// shards, in watts, and one that adds in squares.
	Reported                 commitment.Watts
	CommonError, OwnVariance float64
	Unmeasured               bool
	// Steered means that some section trims its plans by its report. Stuck is what those expect to stay short all the same.
	Steered bool
	Stuck   commitment.Watts
	// Holdout is what Blend goes by.
	Holdout *holdout.Sums `json:",omitempty"`
	// BaselineKW is the model's, by which a correction is shared out.
	BaselineKW float64 `json:",omitempty"`
	// Kept is the newest steer that any owner has, if the query resumed.
	Kept *Steer `json:",omitempty"`
	// RoomyHomes is as in an offer. Only those are asked to make up for others.
	RoomyHomes int
	// Committed is all that sections have promised, whether or not the control group has been told.
	// Copied is the part of that which moves have made two sections promise. Only its sum over all shards can be taken off.
	Committed, Copied commitment.Profile
	// Drag is as in a commitment. It has yet to be taken off Committed, and ExpectedDrag off Expected.
	Drag, ExpectedDrag commitment.Profile
	// Expected is what the rest of the cut is now expected to give, unless Unsure.
	Expected commitment.Profile
	Unsure   bool
	// Causes says why some sections expect less than they promised. Changes says what has changed in any since its
	// promise, which explains a cut that is only measured to be short. Both are sorted.
	Causes, Changes []string
}

// Add takes in the balance of other shards.
func (b *Balance) Add(other *Balance) {
	b.Promised, b.Measured, b.RoomyHomes = b.Promised+other.Promised, b.Measured+other.Measured, b.RoomyHomes+other.RoomyHomes
	b.Reported, b.Unmeasured, b.Steered = b.Reported+other.Reported, b.Unmeasured || other.Unmeasured, b.Steered || other.Steered
	b.CommonError, b.OwnVariance, b.Stuck = b.CommonError+other.CommonError, b.OwnVariance+other.OwnVariance, b.Stuck+other.Stuck
	b.Holdout, b.BaselineKW = b.Holdout.Plus(other.Holdout), b.BaselineKW+other.BaselineKW
	if other.Kept != nil && (b.Kept == nil || other.Kept.Balances > b.Kept.Balances) {
		b.Kept = other.Kept
	}
	b.Expected, b.Unsure = b.Expected.Plus(other.Expected), b.Unsure || other.Unsure
	b.Committed, b.Copied, b.Drag = b.Committed.Plus(other.Committed), b.Copied.Plus(other.Copied), b.Drag.Plus(other.Drag)
	b.ExpectedDrag = b.ExpectedDrag.Plus(other.ExpectedDrag)
	union := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b)))) }
	b.Causes, b.Changes = union(b.Causes, other.Causes), union(b.Changes, other.Changes)
}

// Blend corrects the balance of all of an event's shards by its holdout. It leaves Measured alone, and returns what the latest quarter hour
// would add to that, and one standard deviation of the sum. Both are zero if nothing was measured.
func (b *Balance) Blend() (by, doubt commitment.Watts) {
	estimate := b.Holdout.Estimate()
	if b.Holdout = nil; b.Unmeasured {
		return 0, 0
	} else if estimate == nil {
		return 0, commitment.Watts(math.Sqrt(b.CommonError*b.CommonError + b.OwnVariance))
	}
	latest, whole := estimate.Quarters[len(estimate.Quarters)-1], estimate.Blended
	b.Reported += commitment.Watts(1000 * whole.By * whole.Own)
	b.CommonError, b.OwnVariance = 1000*whole.Error, 0
	return commitment.Watts(1000 * latest.By * whole.Own), commitment.Watts(1000 * latest.Error)
}

func (o *Owner) balance(id protocol.EventID) *Balance {
	e := o.state.Event(id)
	if e == nil || e.Stage != shard.Admitted || e.End <= o.now.Minute() {
		return &Balance{Unsure: true, Unmeasured: true}
	}
	balance := o.measure(e)
	balance.Copied = e.Copied
	for _, s := range o.sections {
		balance.Committed = balance.Committed.Plus(e.Promised(s.index))
		if s.owes(e) && !s.barred() {
			balance.Unsure = true
		} else if c := e.Commitment(s.index); c != nil {
			part := Balance{Unsure: true}
			current := func(x expectation) bool {
				return x.event == id && x.revision == c.Revision && slices.Equal(x.eased, e.Eased)
			}
			if i := slices.IndexFunc(s.expected, current); i >= 0 {
				part = Balance{Expected: s.expected[i].gives, ExpectedDrag: s.expected[i].drag, Causes: s.expected[i].causes, Changes: s.expected[i].changes}
			}
			part.Drag = c.Drag
			balance.Add(&part)
		}
	}
	return balance
}

// measure compares the latest minutes of a cut with the promise for them.
func (o *Owner) measure(e *shard.Event) *Balance {
	balance, now := new(Balance), o.now.Minute()
	// A new owner only estimates the minutes before it took over.
	if now < e.Start || !o.measures() {
		return &Balance{Unmeasured: true}
	}
	report, sums, _ := o.book.Compared(e.Event, o.lastPlan)
	if balance.Holdout, balance.BaselineKW = sums, report.BaselineKW; len(report.Points) < BalanceMinutes {
		return balance
	}
	for _, point := range report.Points[len(report.Points)-BalanceMinutes:] {
		balance.Measured += commitment.Watts(1000 * point.ReductionKW / BalanceMinutes)
	}
	const perBand = 1000 / 2 // from a band's kW to one standard deviation's watts
	latest := report.Points[len(report.Points)-BalanceMinutes]
	balance.Reported, balance.CommonError = commitment.Watts(1000*(report.MeanKW+report.HeldKW)), perBand*latest.CommonErrorKW
	balance.OwnVariance = perBand * perBand * (latest.ErrorKW*latest.ErrorKW - latest.CommonErrorKW*latest.CommonErrorKW)
	balance.Promised = -e.Copied.At(now)
	for _, s := range o.covered(&e.Order) {
		order, homes := s.order(&e.Order)
		if s.steeredIn >= now-1 {
			balance.Steered, balance.Stuck = true, balance.Stuck+commitment.Watts(s.stuck)
		} else {
			balance.Stuck += commitment.Watts(order.PromisedAt(now)) // for all that is known
		}
		if c := e.Commitment(s.index); c != nil {
			balance.Promised -= c.Drag.At(now)
		}
		// The least of the minutes that were measured, or a promise that has just begun would seem to be missed.
		if balance.Promised += commitment.Watts(min(order.PromisedAt(now), order.PromisedAt(max(now-BalanceMinutes, e.Start)))); s.roomy(e, homes) {
			balance.RoomyHomes += homes
		}
	}
	return balance
}

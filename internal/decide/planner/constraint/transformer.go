package constraint

import (
	"math"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// peakSigmas is how far above the peak of its mean a transformer's load would very likely go with no event, in swings.
const peakSigmas = 1.7

// Transformer is the room that one transformer has, in kW.
type Transformer struct {
	risk.Exposure
	Limit float32
	// Phase is the minutes by which its turns change later than the steps.
	Phase protocol.Minute
	// Headroom is what to commit to the ledger, and Ceiling the ledger's bound on the whole load with catching up.
	Headroom ledger.Headroom
	Ceiling  float32

	// The rest is by step. Other is the load that is not enrolled, and Baseline the whole load with no event.
	Other, Baseline []float32
	// Available is what enrolled devices may draw together, and Grantable what the ledger will let them be charged, which is a little more.
	Available, Grantable []float32
	// Calm is what should be available when the time comes. It reckons with no overrides: those homes repay
	// their own debt, and the margin for them is freed as the cut goes by. Spare is the part of it that can repay debt.
	Calm, Spare []float32
	// Harmless is the load up to which free devices add no overload, since the transformer would have carried it anyway.
	// Relief is the load up to which they may be let go where turns cannot repay them, or zero.
	Harmless, Relief []float32
	// Lent is the part of Available that comes out of the reserve while recovery is behind. It is for cold homes only.
	Lent []float32
	// Surges is the room that is not counted on, because other load comes in surges.
	Surges []float32
	// Withheld is the room held back for sunshine, or while its meter or its weather is doubted.
	Withheld []float32

	// Timed says that most of what could be held is on timed holds. TimedBound is then by step.
	Timed      bool
	TimedBound []float32

	margins []float32
	// unproven is the part of Baseline that excuses no load, since it may never have come. Nil is none.
	unproven []float32
}

// Open starts a transformer's series. Its devices are then to be added to its baseline and exposure.
func (t *Transformer) Open(f *Frame, outlook *forecast.Transformer, limit protocol.Watts, position int) {
	t.Exposure, t.Limit, t.Phase, t.Headroom.Limit = risk.Exposure{}, measure.KW(limit), protocol.Minute(position%Phases), limit
	t.Other, t.Baseline, t.Available, t.Grantable, t.Lent = f.Series(), f.Series(), f.Series(), f.Series(), f.Series()
	t.Calm, t.Spare, t.Harmless, t.Relief, t.Surges, t.Withheld = f.Series(), f.Series(), f.Series(), f.Series(), f.Series(), f.Series()
	t.unproven = f.Series()
	for k := range f.Steps {
		t.Other[k], t.unproven[k] = f.Mean(&outlook.Other, k), f.unproven(&outlook.Unproven, k)
		t.Baseline[k] = t.Other[k]
	}
}

func (t *Transformer) proven(k int) float32 {
	if t.unproven == nil {
		return t.Baseline[k]
	}
	return t.Baseline[k] - t.unproven[k]
}

func (t *Transformer) swingIn(k int) float32 { return t.SwingAt(t.Baseline[k] - t.Other[k]) }

// usualPeaks returns, for each step, a load that the transformer would very likely reach with no event,
// from the first cut until that step or until recovery is due. Neighbours is the number of transformers in its section.
func (t *Transformer) usualPeaks(f *Frame, other *forecast.Blocks, neighbours int) []float32 {
	// A burst of other load says nothing of a peak that has passed. The forecast's day ends at about this hour, and has none.
	burst := max(0, t.Other[0]-measure.KW(other[f.Outlook.Block(f.Steps[0].From+protocol.Horizon)]))
	// A peak that has passed is known only for the section. The smaller that is, the more of the swing it already holds.
	peaks, peak := f.Series(), (t.Baseline[0]-burst)*f.Rise+peakSigmas*t.swingIn(0)*(1-1/measure.Sqrt(float32(neighbours)))
	filled := 0
	for k := range f.Steps {
		step := &f.Steps[k]
		if len(f.Cuts) > 0 && step.Until > f.Cuts[0].Start {
			peak = max(peak, t.proven(k)+peakSigmas*t.swingIn(k))
		}
		if len(f.Cuts) == 0 || step.Until >= f.Cuts[len(f.Cuts)-1].Due || k == len(f.Steps)-1 {
			for ; filled <= k; filled++ {
				peaks[filled] = peak
			}
		}
	}
	return peaks
}

// Close works out the room, once every device has been added. Overriding is as Frame.Overriding gives it.
// Lower gives a limit for each minute beside its own, or Free.
//
// The reserve covers error in the forecast of other load, and the overrides that are
// expected; those that have happened are simulated. Below that, plans keep a margin for
// a run of bad luck in overrides, which is also the slack in which replans move.
func (t *Transformer) Close(f *Frame, outlook *forecast.Transformer, overriding []float32, first bool, neighbours int, lower func(protocol.Minute) protocol.Watts) {
	room, peaks := &t.Headroom, t.usualPeaks(f, &outlook.Other, neighbours)
	load := func(k, block int) risk.Load {
		var barred float32
		if limit := lower(f.Steps[k].Middle()); limit != protocol.Free {
			barred = max(0, t.Limit-measure.KW(limit))
		}
		var timed float32
		if t.Timed {
			timed = max(peaks[k]-peakSigmas*t.swingIn(k), 1)
		}
		return risk.Load{
			Limit: t.Limit, UsualPeak: peaks[k], Timed: timed, Normal: t.Baseline[k] - t.Other[k],
			Other: measure.KW(outlook.Other[block]), Error: measure.KW(outlook.Error[block]), Withheld: measure.KW(outlook.Allowance[block]) + barred,
			Hidden: measure.KW(outlook.Hidden[block]), Behind: f.Behind && !f.Steps[k].Ahead(),
		}
	}
	room.From = f.Steps[0].From / ledger.Block * ledger.Block
	room.Other, room.Reserve, t.margins = room.Other[:0], room.Reserve[:0], t.margins[:0]
	k := 0
	for i, share := range overriding {
		from := room.From + protocol.Minute(i)*ledger.Block
		for k+1 < len(f.Steps) && f.Steps[k].Until <= from {
			k++
		}
		l := load(k, f.block(from))
		available, reserve := t.Room(l, share)
		if first {
			reserve = max(0, reserve-t.Surge(share)) // the allowances of homes that are off stand in for overrides
		}
		// The ledger counts an export as no load, and so withholds that much itself.
		exported := measure.Clamp(-l.Other, 0, max(0, min(l.Withheld, reserve)))
		room.Other, room.Reserve = append(room.Other, outlook.Other[f.block(from)]), append(room.Reserve, measure.Watts(reserve-exported))
		t.margins = append(t.margins, t.Limit-l.Other-reserve-available)
	}
	for k := range f.Steps {
		l := load(k, f.block(f.Steps[k].Middle()))
		l.Other, t.Withheld[k] = t.Other[k], l.Withheld
		if t.Surges[k] = l.Surges(); t.Timed {
			t.TimedBound = append(t.TimedBound[:k], l.TimedBound())
		}
		t.setRoom(f, k, l)
		t.setRelief(&f.Steps[k], k, l)
	}
}

// setRoom turns the headroom, and the margins just worked out with it, into the room for turns in step k.
func (t *Transformer) setRoom(f *Frame, k int, l risk.Load) {
	// No turn is granted past the limit, and the forecast may yet turn for the worse.
	t.Calm[k], _ = t.Room(l, 0)
	if usual := l; l.Behind {
		usual.Behind = false
		available, _ := t.Room(usual, 0)
		t.Lent[k] = t.Calm[k] - available
	}
	t.Calm[k] = min(t.Calm[k], l.Limit-l.Other-l.Withheld-risk.Likely*l.Error-l.Surges())
	t.Spare[k] = t.Calm[k] - t.MeanTurn()/2 - l.Normal // on average, half a turn is too little to use

	room := &t.Headroom
	t.Available[k], t.Grantable[k] = math.MaxFloat32, math.MaxFloat32
	for m, until := f.Boundary(k, t.Phase), f.Boundary(k+1, t.Phase); m < until; m += ledger.Block - m%ledger.Block {
		grantable := measure.KW(room.Available(m))
		t.Grantable[k] = min(t.Grantable[k], grantable)
		t.Available[k] = min(t.Available[k], grantable-t.margins[min(int((m-room.From)/ledger.Block), len(t.margins)-1)])
	}
}

// setRelief works out how much free devices may draw in step k.
//
// A transformer may pass its limit with no event: it has been derated, or the night is colder than it was built for.
// Turns must fit under the limit, so its homes would stay cold for as long as they were held. They are let go instead,
// a few at a time.
func (t *Transformer) setRelief(step *Step, k int, l risk.Load) {
	surePeak, swing := max(l.Limit, l.UsualPeak)-l.Error, t.swingIn(k)
	// However poor the forecast of other load, they may draw a little more than they usually do.
	t.Harmless[k] = max(surePeak, t.proven(k)+risk.Quantile*swing)
	if step.Cut == nil || step.Ahead() && !step.Cutting {
		return
	}
	late := step.From >= step.Cut.Due-60
	// Room that is only withheld may truly be taken, so its lack is no reason to let homes go into it.
	if t.Spare[k]+l.Withheld < 0 || surePeak-risk.Likely*swing > l.Limit || late && t.Baseline[k]+swing > l.Limit {
		t.Relief[k] = max(surePeak, t.proven(k)+(1+risk.Quantile)*swing)
	}
}

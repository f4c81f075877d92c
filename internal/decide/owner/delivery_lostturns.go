package owner

import (
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Homes under lost plans are soon to have their turns once they are lostChill short of their setpoints on average, in hundredths of
// a degree. The coolest few of a warm street can be nearly that, so with those that were released the mean tells sooner.
const lostChill, streetChill = 50, 30

// chill is how far some homes are below their setpoints.
type chill struct{ sum, homes float64 }

func (c *chill) add(short protocol.CentiC) { c.sum, c.homes = c.sum+float64(short), c.homes+1 }

func (c *chill) mean() float64 { return max(0, c.sum) / max(1, c.homes) }

// addLostTurns tells a release which neighbours follow plans that a restore lost, and what to leave for their turns.
func (o *Owner) addLostTurns(release *shard.FreeHome, index int32) {
	var needed, oneTurn, drawn protocol.Watts
	var lost, street chill
	now := o.now.Minute()
	for i, a := range o.state.Transformers[index].Ledger.Accounts {
		if a.Departed || o.silent(a.Slot) {
			continue
		}
		d, latest := &o.state.Devices[a.Slot], o.models.Latest(a.Slot)
		held := o.state.UnsureUntil(&a) > now && latest.Mode == protocol.ModePlan
		if held || d.ReleasedUntil > now {
			street.add(latest.Setpoint - latest.Indoor)
		}
		if !held {
			continue
		}
		lost.add(latest.Setpoint - latest.Indoor)
		if i < len(release.Forecast.Normal) {
			a.Normal = release.Forecast.Normal[i]
		}
		release.Lost = append(release.Lost, d.ID)
		needed, oneTurn, drawn = needed+a.Normal, max(oneTurn, a.Draws()), drawn+max(0, latest.Power)
	}
	// The turn of a home that was released in it goes on to another all the same.
	soft := &o.transformers[index]
	if o.elapsed(soft.lostTurnsAt, protocol.Hour) || drawn > soft.lostTurns {
		soft.lostTurns, soft.lostTurnsAt = drawn, o.now
	}
	// Homes that are held off now get their heat later, and in whole turns. While the street is still warm, a release has
	// caught up before then. Once it is not, homes that are released together also come back together, hours later.
	soon := min(max(lost.mean()/lostChill, street.mean()/streetChill), 1)
	release.LostTurns = max(soft.lostTurns, protocol.Watts(soon*float64(needed+oneTurn)))
}

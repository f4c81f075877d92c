package owner

import (
	"slices"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A new owner starts from models that are up to an hour old, and must not take their meters for the present.

// recentMinutes reaches back to the start of the quarter hour in which the models were last saved for good.
const recentMinutes = 75

// recentReadings returns a File of the minutes that have lately been metered, and reports whether it would change the state's.
func (o *Owner) recentReadings() (file shard.File, changes bool) {
	known, from := o.state.Recent, o.minute-recentMinutes
	file.RecentFrom = from
	for i, t := range o.state.Transformers {
		for m := from; m < o.minute; m++ {
			load, read := o.models.Metered(t.ID, m)
			reading := shard.MeterMinute{Transformer: int32(i), Minute: m, Load: load}
			for len(known) > 0 && known[0].Compare(reading) < 0 {
				known = known[1:]
			}
			if read && (len(known) == 0 || known[0] != reading) {
				file.Recent = append(file.Recent, reading)
			}
		}
	}
	return file, len(file.Recent) > 0 || slices.ContainsFunc(o.state.Recent, func(r shard.MeterMinute) bool { return r.Minute < from })
}

// recallReadings takes up the last owner's, and notes from when on it may have had more.
func (o *Owner) recallReadings() {
	for _, r := range o.state.Recent {
		if int(r.Transformer) < len(o.transformers) && r.Minute < o.now.Minute() {
			o.models.RecallMeter(o.state.Transformers[r.Transformer].ID, r.Minute, r.Load)
			o.transformers[r.Transformer].recalledUntil = r.Minute + 1
		}
	}
}

// addLostReadings marks the minutes before the takeover whose readings may have gone with the last owner, and have not come again.
func (o *Owner) addLostReadings(page *record.Page, transformer int32, from, until protocol.Minute) {
	recalled := o.transformers[transformer].recalledUntil
	if recalled == 0 {
		return
	}
	lost := record.Stretch{Transformer: transformer, From: max(from, recalled), Until: min(until, o.started.Minute())}
	for ; lost.From < lost.Until; lost.Until-- {
		if _, read := o.models.Metered(o.state.Transformers[transformer].ID, lost.Until-1); !read {
			page.Lost = append(page.Lost, lost)
			return
		}
	}
}

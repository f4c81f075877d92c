package owner

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
)

// learnImport takes a history, or house meters' readings.
func (o *Owner) learnImport(r *Request) {
	learn := func() {
		if r.Houses != nil {
			o.learnHouses(r)
		} else {
			o.learnHistory(r.ID, r.History)
		}
	}
	if o.relearn(); r.DryRun || !shard.MayStepBack(o.unproven) && !o.state.MayReturn(o.now) {
		learn()
		return
	}
	o.propose(&shard.Lesson{At: o.now, Request: wire.Append(nil, r)}, func(result *shard.Result) {
		if result.Err != nil { // if it were taken all the same, a leap could lose it, or put an older one in its place
			o.reply(r.ID, Reply{}, result.Err)
			return
		}
		learn()
	})
}

// relearn takes up the imports that a wrong time has left behind.
func (o *Owner) relearn() {
	if o.relearning || o.suspect {
		return
	}
	first := slices.IndexFunc(o.state.Lessons, func(l shard.Lesson) bool { return l.LeftBehind(o.now) })
	if first < 0 {
		return
	}
	o.relearning = true
	for _, lesson := range o.state.Lessons[first:] {
		var r Request
		o.modelsLost = errors.Join(o.modelsLost, wire.Decode(lesson.Request, &r))
		o.models.LearnHistory(o.now, r.History, o.pastEvents())
		o.models.ShareHouses(o.now, r.Houses, o.pastEvents(), o.book.TakeHouseMeter)
	}
	sections := o.taught(len(o.state.Transformers), func(i int) string { return o.state.Transformers[i].ID })
	left := len(sections)
	for _, s := range sections {
		s.checkCuts()
		s.onceSaved(func(err error) {
			if err != nil {
				return // the next owner does it again
			}
			if left--; left == 0 {
				o.propose(&shard.Relearned{At: o.now}, func(result *shard.Result) { o.relearning = result.Err != nil })
			}
		})
	}
}

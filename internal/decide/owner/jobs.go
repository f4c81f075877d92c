package owner

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxOpen bounds the requests and commands that an owner has in hand.
const maxOpen = 1024

// job is a request that takes more than one Tick.
type job struct {
	// step does the next piece. It reports whether that was heavy work, and returns the reply once there is one.
	step func() (worked bool, reply *Reply)
	id   uint64
	// reserves is its request, if that is a Reserve, and askedAt is when that came.
	reserves *Request
	askedAt  protocol.Instant
	// revised is its question, if that is a Revised. repeats are the requests that have asked it since, and get the same reply.
	revised *Revised
	repeats []uint64
	// errands are those of a preview, which end with it.
	errands []*Errand
}

// Request takes a request, which must stay as it is until it is answered. Every request gets one reply.
func (o *Owner) Request(now protocol.Instant, r *Request) {
	o.now = now
	switch {
	case r.Query != nil && r.Query.Overloads != nil && r.Query.Overloads.Kept:
		o.previews = append(o.previews, o.tonight(r))
	case r.Query != nil && r.Query.Overloads != nil:
		o.previews = append(o.previews, o.foresee(r))
	case r.Query != nil && r.Query.Pickup != nil:
		o.previews = append(o.previews, o.foreseePickup(r))
	case r.Query != nil && r.Query.Needs != nil:
		o.previews = append(o.previews, o.needs(r))
	case r.Query != nil && r.Query.Rest != nil:
		o.previews = append(o.previews, o.rests(r))
	case r.Query != nil:
		view, err := o.view(r.Query)
		o.reply(r.ID, Reply{View: view}, err)
	case r.Readings != nil:
		for _, reading := range r.Readings {
			o.watchLimit(reading)
			o.noteLateReading(reading)
		}
		o.reply(r.ID, Reply{Unused: o.models.ObserveMeters(now, r.Readings).List}, nil)
	case r.DryRun && r.Houses == nil:
		o.reply(r.ID, Reply{Unused: o.models.CheckHistory(now, r.History).List}, nil)
	case r.Change != nil: // the coordinator bounds these, and no other work may crowd them out
		o.change(r.ID, r.Change)
	case r.Reserve != nil && r.SoFar:
		o.reply(r.ID, *o.reserved(r), o.refusal(r.Reserve))
	case len(o.jobs)+len(o.previews)+len(o.proposals) >= maxOpen:
		o.reply(r.ID, Reply{}, schema.Errorf(schema.Unavailable, "the shard has too many requests in hand; try again"))
	case r.Revised != nil:
		if e := o.state.Event(r.Revised.Event); e != nil && e.Revision < r.Revised.Revision {
			o.reply(r.ID, Reply{}, errors.New("this owner has yet to hear of the revision"))
			return
		}
		// The answer may take a rehearsal of every section. If each repeat began another, a slow shard would never catch up.
		if i := slices.IndexFunc(o.jobs, func(j *job) bool { return j.revised != nil && *j.revised == *r.Revised }); i >= 0 {
			o.jobs[i].repeats = append(o.jobs[i].repeats, r.ID)
			return
		}
		o.jobs = append(o.jobs, &job{step: o.revised(r.Revised), id: r.ID, revised: r.Revised})
	case r.Reserve != nil:
		o.calledAt, o.jobs = now, append(o.jobs, &job{step: o.reserve(r), id: r.ID, reserves: r, askedAt: now})
	case r.Preview != nil:
		o.previews = append(o.previews, o.preview(r, o.covered(r.Preview), o.previewRank(r)))
	case o.suspect && !r.DryRun: // what is learned on a wrong time is left behind with it
		o.reply(r.ID, Reply{}, schema.Errorf(schema.Unavailable, "readings cannot be dated while the time is not known; 'rebound cluster show' says why, and what to do"))
	default:
		o.learnImport(r)
	}
}

// reply answers a request. An error that is not meant for an operator is the log's, and worth a retry.
func (o *Owner) reply(id uint64, reply Reply, err error) {
	if err != nil {
		public, ok := errors.AsType[*schema.Error](err)
		if !ok {
			public = schema.Errorf(schema.Unavailable, "%v; try again", err)
		}
		reply = Reply{Err: public}
	}
	reply.ID = id
	o.effects.Replies = append(o.effects.Replies, reply)
}

// advance steps some jobs, oldest first, until one does heavy work. It reports whether one did.
func (o *Owner) advance(jobs *[]*job) (worked bool) {
	*jobs = slices.DeleteFunc(*jobs, func(j *job) bool {
		if worked {
			return false
		}
		var reply *Reply
		if worked, reply = j.step(); reply != nil {
			o.reply(j.id, *reply, nil)
			for _, id := range j.repeats {
				o.reply(id, *reply, nil)
			}
		}
		return reply != nil
	})
	return worked
}

func (o *Owner) change(id uint64, change shard.Change) {
	switch change.(type) {
	case *shard.Book, *shard.Reports, *shard.Learn, *shard.Fence, *shard.Sweep, *shard.Absence, *shard.Unreserve, *shard.File, *shard.FileWear, *shard.Lesson, *shard.Relearned:
		o.reply(id, Reply{}, schema.Errorf(schema.Internal, "only a shard's owner can make a change of kind %T", change))
		return
	}
	update, ok := change.(*shard.Update)
	if ok {
		change = o.withModels(o.state.Abridged(update))
	}
	command := o.propose(o.withSilence(change), func(result *shard.Result) { o.reply(id, Reply{Receipt: result.Receipt}, result.Err) })
	command.OrdersOnly = ok && !update.HasRows()
}

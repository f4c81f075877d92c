package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/operate/webhook"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

const (
	// noticeHomes keep a post near 30 KB, which common receivers take on their defaults.
	noticeHomes = 500
	postsAtOnce = 8
	// mostRefusals in a row end the search for homes that the receiver will take, until the next round.
	mostRefusals = 32
	// thoroughRound is how seldom a round goes on past what seems an outage, in case it is only one post that hangs.
	thoroughRound = 4
)

// courier posts residents' notices so that one which fails holds up no other. It lasts until a round has had no failure.
type courier struct {
	*Backend
	// edition and failure are this round's.
	edition      string
	failure      error
	failedRounds int
	// failing says that the last post failed.
	failing bool
	// again says that another round is due at once, to book the accounts that take over from those freed.
	again bool
	// refused has the homes that the receiver has refused in a post of their own.
	refused control.RowSet
}

// deliver posts one type of notice. A post that is refused is tried again in halves. It returns an error only if the round should end.
func (c *courier) deliver(ctx context.Context, e schema.Event, kind schema.NoticeType, homes []int32) error {
	parts := c.inTurn(slices.DeleteFunc(slices.Clone(homes), c.refused.Has), noticeHomes)
	parts = append(parts, c.inTurn(slices.DeleteFunc(homes, func(home int32) bool { return !c.refused.Has(home) }), 1)...)
	for refusals := 0; len(parts) > 0 && refusals < mostRefusals; {
		open := parts[:min(len(parts), postsAtOnce)]
		if c.failing {
			open = open[:1]
		}
		fates, err := c.post(ctx, e, kind, open)
		if err != nil {
			return err
		}
		var halves [][]int32
		for i, part := range open {
			switch {
			case fates[i] != webhook.Refused:
				refusals = 0
			case len(part) > 1:
				refusals, halves = refusals+1, append(halves, part[:len(part)/2], part[len(part)/2:])
			default:
				refusals++
				c.refused.Set(part[0], true)
			}
		}
		if best := slices.Min(fates); best > webhook.Failed && (c.failedRounds+1)%thoroughRound != 0 {
			return c.failure
		} else if best >= webhook.Failed {
			return nil
		}
		parts = append(halves, parts[len(open):]...)
	}
	return nil
}

// inTurn parts homes into posts, of which another comes first in each round.
func (c *courier) inTurn(homes []int32, size int) [][]int32 {
	parts := slices.Collect(slices.Chunk(homes, size))
	first := c.failedRounds % max(len(parts), 1)
	return slices.Concat(parts[first:], parts[:first])
}

// post sends some notices at once, and records those that were taken. It catches up first, so a leader that has been replaced sends nothing.
func (c *courier) post(ctx context.Context, e schema.Event, kind schema.NoticeType, parts [][]int32) ([]webhook.Fate, error) {
	telling, zone := control.Telling{Event: e.ID, End: minuteOf(e.End), Type: kind, Homes: slices.Concat(parts...)}, c.zone()
	var before *control.Briefing
	_, err := c.current(ctx, func(s *control.State) { before = s.Briefing(e.ID, telling.End) })
	if err == nil {
		err = c.change(ctx, "", &telling)
	}
	if err != nil {
		return nil, err
	}
	ids, bodies := make([]string, len(parts)), make([]schema.Notice, len(parts))
	n, err := c.current(ctx, func(s *control.State) {
		for i, part := range parts {
			data := schema.NoticeData{Event: e.ID, Name: e.Call.Name, Start: e.Call.Start.In(zone), End: e.End.In(zone), Cancelled: e.Cancelled, ContinuedAs: e.ContinuedAs, Emergency: e.Shed != ""}
			for _, home := range part {
				data.Homes = append(data.Homes, s.Addressee(e.ID, home, minuteOf(e.Call.Start)))
			}
			ids[i] = s.PostID(control.Telling{Event: e.ID, End: telling.End, Type: kind, Homes: part})
			bodies[i] = schema.Notice{Type: kind, Timestamp: c.Host.Clock.Now().Time().In(zone), Data: data}
		}
	})
	fates, failures := slices.Repeat([]webhook.Fate{webhook.Untaken}, len(parts)), make([]error, len(parts))
	if err == nil {
		sched.Each(c.Host, len(parts), func(i int) {
			body, _ := json.Marshal(bodies[i]) // it has nothing that cannot be written
			fates[i], failures[i] = webhook.PostSigned(ctx, n.hook.URL, ids[i], body, n.secrets)
		})
	}
	// The alarm stands until a whole round has gone well.
	told := control.Told{Event: e.ID, End: telling.End, Type: kind, Failure: n.hook.Failure}
	if c.failing = cmp.Or(failures...) != nil; c.failing {
		c.failure = cmp.Or(failures...)
		told.Failure = c.failure.Error()
	}
	for i, part := range parts {
		// A receiver may refuse an account that has closed, which must not keep the news from the next.
		closed := fates[i] == webhook.Refused && len(part) == 1 && kind != schema.NoticeBooked && before.ChangedHands(part[0])
		if fates[i] == webhook.Taken || closed {
			told.Homes = append(told.Homes, part...)
		} else if fates[i] != webhook.Unknown {
			told.Untaken = append(told.Untaken, slices.DeleteFunc(slices.Clone(part), before.Unsure.Has)...)
		}
	}
	if len(told.Homes)+len(told.Untaken) > 0 || told.Failure != n.hook.Failure {
		err = cmp.Or(c.change(ctx, "", &told), err)
	}
	return fates, err
}

// current looks at the state, unless the round is out of date.
func (c *courier) current(ctx context.Context, look func(*control.State)) (bulletin, error) {
	n, err := read(ctx, c.Backend, surely(func(s *control.State) bulletin {
		look(s)
		return bulletinOf(s, c.Host.Clock.Now())
	}))
	if err == nil && (n.edition != c.edition || !c.leadsControl() || c.Host.Unwitnessed() != 0) {
		err = errNewerEdition
	}
	return n, err
}

package audit

import (
	"reflect"
	"slices"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Post is a resident notice as it was received.
type Post struct {
	ID     string
	Sound  bool // it parsed, and was rightly signed
	Notice schema.Notice
}

func (v *Verdict) checkNotices(h *History, events map[protocol.EventID]schema.Event) {
	byID, told := map[string]schema.Notice{}, map[place]schema.Notice{}
	for _, post := range h.Posts {
		notice, event := post.Notice, events[post.Notice.Data.Event]
		v.expect(post.Sound && (event.Decision == schema.Admitted || event.Decision == schema.ScaledDown), Notices, "post %s is unsigned, or is of no admitted event", post.ID)
		if first, repeated := byID[post.ID]; repeated {
			v.expect(first.Type == notice.Type && reflect.DeepEqual(first.Data, notice.Data), Notices, "two different posts had the id %s", post.ID)
		}
		byID[post.ID] = notice
		for _, home := range notice.Data.Homes {
			told[place{event.ID, home.Home}] = notice
		}
	}
	for p, last := range told {
		event := events[p.event]
		settled := !slices.ContainsFunc(event.Changes, func(c schema.Change) bool { return c.At.After(h.Calm) })
		if settled && last.Type != schema.NoticeFree {
			v.expect(last.Data.End.Equal(event.End) && last.Data.Cancelled == event.Cancelled, Notices,
				"%s was last told that event %d ends at %s, and it ends at %s", p.home, p.event, last.Data.End, event.End)
		}
	}
	for _, t := range h.Transformers {
		for _, home := range t.Homes {
			for id := range home.served() {
				if home.keptOffLate(h, events[id]) {
					last, ever := told[place{id, home.ID}]
					v.expect(ever && last.Type != schema.NoticeFree, Notices, "%s is cut for event %d, and was last told %q", home.ID, id, last.Type)
				}
			}
		}
	}
}

// keptOffLate reports whether an event was cutting a home as the run ended. Notices have had time to come by then, and none is queued from earlier.
func (home *Home) keptOffLate(h *History, event schema.Event) bool {
	return event.End.After(h.Ended) && home.cutIn(Span{h.Ended.Add(-time.Minute), h.Ended}, event.ID)
}

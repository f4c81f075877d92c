package control_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var messaging = control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"}

// tell posts what the first home lacks of event 1, and returns the types. Meanwhile happens while each post is open.
func (c *cluster) tell(touched bool, meanwhile ...control.Change) (posts string) {
	var homes control.RowSet
	homes.Set(0, touched)
	e, _ := c.state.Event(1, c.now)
	cut := grid.Span{From: protocol.InstantOf(e.Call.Start).Minute(), Until: protocol.InstantOf(e.End).Minute()}
	due := c.state.Due(1, cut, homes, c.state.LastMove(), c.now.Minute())
	for _, kind := range []schema.NoticeType{schema.NoticeChanged, schema.NoticeBooked, schema.NoticeFree} {
		if len(due[kind]) > 0 {
			c.do(&control.Telling{Event: 1, End: cut.Until, Type: kind, Homes: due[kind]})
			for _, change := range meanwhile {
				c.do(change)
			}
			c.do(&control.Told{Event: 1, End: cut.Until, Type: kind, Homes: due[kind]})
			posts += string(kind) + ";"
		}
	}
	return posts
}

func toldOfAnEvent(t *testing.T) *cluster {
	c := loaded(t)
	c.do(&messaging)
	c.call(smallCall("first"))
	c.tell(true)
	return c
}

func TestResidentsHearOfTheCancelOfASuspendedEvent(t *testing.T) {
	for _, overtakes := range []bool{false, true} {
		c, cancel := toldOfAnEvent(t), &control.Revise{Event: 1, Cancel: true}
		c.restoreAt(c.now)
		c.startAt(c.now)
		c.do(&messaging)
		if overtakes {
			c.tell(false, cancel)
		} else {
			c.tell(false)
			c.do(cancel)
		}
		c.state = recode(t, c.state)
		if got := c.tell(false) + c.tell(false); got != "event.changed;event.free;" {
			t.Errorf("a cancel that overtakes a post (%t) is followed by %q", overtakes, got)
		}
	}
}

func TestResidentsHearTheEndThatARestoreBringsBack(t *testing.T) {
	c := toldOfAnEvent(t)
	c.state.Restore(2, c.now)
	c.do(&messaging)
	if got := c.tell(true) + c.tell(true); got != "event.changed;" {
		t.Errorf("the posts are %q", got)
	}
}

func TestResidentsHearWhatHappenedWhileNoticesWereOff(t *testing.T) {
	c := toldOfAnEvent(t)
	c.do(&control.SetNoticeWebhook{})
	c.do(&messaging)
	if got := c.tell(true); got != "event.booked;" {
		t.Errorf("the receiver, which may be a new one, gets %q", got)
	}
	c.do(&control.SetNoticeWebhook{})
	c.do(&control.Revise{Event: 1, Cancel: true})
	c.do(&messaging)
	if got := c.tell(false); got != "event.changed;event.free;" {
		t.Errorf("a cancel is followed by %q", got)
	}
}

func TestWhatEndedLongBeforeNoticesAreTurnedOnAgainIsNoNews(t *testing.T) {
	for off, want := range map[protocol.Millis]string{12 * protocol.Hour: "event.free;", 7 * 24 * protocol.Hour: ""} {
		c := toldOfAnEvent(t)
		c.do(&control.SetNoticeWebhook{})
		c.sweepAt(c.now.Add(off), 0, 0)
		c.do(&messaging)
		if got := c.tell(false); got != want {
			t.Errorf("after %d hours the posts are %q, want %q", off/protocol.Hour, got, want)
		}
	}
}

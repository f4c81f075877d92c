package control_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// The receiver drops repeats, and any post may be lost, refused or left unanswered.
func TestResidentsEndUpKnowingHowAnEventStands(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(200) {
		c, random := newCluster(t, 1), rand.New(rand.NewPCG(seed, 1))
		fleet := town(1, 4)
		c.do(&control.Import{Rows: fleet.Rows()})
		c.do(&control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"})
		now, seen := c.now.Minute(), map[string]bool{}
		var touched control.RowSet
		var knows [4]protocol.Minute // the end that each expects
		cut := grid.Span{From: now + 60, Until: now + 120}
		tell := func(faults bool) {
			due := c.state.Due(1, cut, touched, c.state.LastMove(), now)
			for _, kind := range []schema.NoticeType{schema.NoticeChanged, schema.NoticeBooked, schema.NoticeFree} {
				telling := control.Telling{Event: 1, End: cut.Until, Type: kind, Homes: due[kind]}
				c.do(&telling)
				id, arrives := c.state.PostID(telling), !faults || random.IntN(4) > 0
				if c.do(&telling); c.state.PostID(telling) != id {
					t.Fatalf("seed %d: a repeat has another id", seed)
				}
				for i := 0; arrives && !seen[id] && i < len(telling.Homes); i++ {
					if home := telling.Homes[i]; kind == schema.NoticeFree {
						knows[home] = 0
					} else if kind == schema.NoticeBooked || knows[home] != 0 {
						knows[home] = cut.Until
					}
				}
				if seen[id] = seen[id] || arrives; arrives && (!faults || random.IntN(3) > 0) {
					c.do(&control.Told{Event: 1, End: cut.Until, Type: kind, Homes: telling.Homes})
				}
			}
			c.state = recode(t, c.state)
		}
		for range 12 {
			touched.Set(random.Int32N(4), random.IntN(2) == 0)
			cut.Until = cut.From + 30*protocol.Minute(1+random.IntN(2))
			tell(true)
		}
		tell(false)
		for home, end := range knows {
			if in := touched.Has(int32(home)); in && end != cut.Until || !in && end != 0 {
				t.Fatalf("seed %d: home %d, which is in the event: %t, expects the end %d, not %d", seed, home, in, end, cut.Until)
			}
		}
	}
}

func TestAfterACutOnlyAHomeThatWasToldItIsFreeHearsOfIt(t *testing.T) {
	c := newCluster(t, 1)
	fleet := town(1, 4)
	c.do(&control.Import{Rows: fleet.Rows()})
	c.do(&control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"})
	now := c.now.Minute()
	c.do(&control.Told{Event: 1, End: now + 30, Type: schema.NoticeBooked, Homes: []int32{0, 1}})
	c.do(&control.Told{Event: 1, End: now + 30, Type: schema.NoticeFree, Homes: []int32{1}})
	due := c.state.Due(1, grid.Span{From: now, Until: now + 45}, control.RowSet{0b111}, c.state.LastMove(), now+50)
	if len(due) != 1 || !slices.Equal(due[schema.NoticeBooked], []int32{1}) {
		t.Errorf("%v is due", due)
	}
}

func TestAnAcknowledgedAlarmLeavesTheWebhooksQueue(t *testing.T) {
	c := newCluster(t, 1)
	c.do(&control.SetSettings{Settings: schema.Settings{AlarmWebhook: "https://pager.example"}})
	c.track([]schema.Alarm{{ID: "odd"}})
	c.do(&control.Posted{Failure: "it answered 422"})
	c.do(&control.AcknowledgeAlarms{IDs: []string{"odd"}})
	if queue, _ := c.state.Notices(10); len(queue)+len(c.state.WebhookAlarms()) > 0 {
		t.Errorf("the queue is %v, with %v", queue, c.state.WebhookAlarms())
	}
}

func TestBeingFreedOfALaterEventBringsNoNewsOfOneThatHasEnded(t *testing.T) {
	c := loaded(t)
	c.do(&control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"})
	c.call(smallCall("later"))
	now := c.now.Minute()
	c.do(&control.Told{Event: 1, End: now + 600, Type: schema.NoticeBooked, Homes: []int32{1}})
	c.do(&control.Told{Event: 1, End: now + 600, Type: schema.NoticeFree, Homes: []int32{1}})
	if due := c.state.Due(2, grid.Span{From: now - 60, Until: now - 5}, control.RowSet{0b111}, c.state.LastMove(), now); len(due) > 0 {
		t.Errorf("%v is due", due)
	}
}

func TestAFinishedEventsBriefingIsKeptThroughItsRecovery(t *testing.T) {
	c := loaded(t)
	c.must(&control.Command{Change: &control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"}})
	c.call(smallCall("first", "f0"))
	c.call(smallCall("next", "f1"))
	end := c.now.Minute() + 30
	c.do(&control.Told{Event: 1, End: end, Type: schema.NoticeBooked, Homes: []int32{1}})
	c.do(&control.Told{Event: 1, End: end, Type: schema.NoticeFree, Homes: []int32{1}})
	c.now = c.now.Add(5 * protocol.Hour)
	c.do(&control.Told{Event: 2, End: end, Type: schema.NoticeBooked, Homes: []int32{2}})
	due := c.state.Due(1, grid.Span{From: end - 30, Until: end}, control.RowSet{0b10}, c.state.LastMove(), c.now.Minute())
	if len(due) == 0 {
		t.Error("a home that its recovery takes back is not told")
	}
}

func TestWhenAHomeChangesHandsOneAccountIsFreedAndTheNextBooked(t *testing.T) {
	c := loaded(t)
	c.do(&control.SetNoticeWebhook{URL: "https://messaging.example", Secret: "s"})
	c.call(smallCall("later"))
	_, home, _ := c.state.Directory.Payee("f0-t0-h0")
	var touched control.RowSet
	touched.Set(home, true)
	now, seen := c.now.Minute(), map[string]bool{}
	for _, step := range []struct{ imports, want string }{
		{"", "event.booked ;"},
		{"a,", "event.booked a;"},
		{"b,", "event.free a;event.booked b;"},
		{"slip, b,", ""},
		{"c, d,", "event.free b;event.booked d;"},
		{"afterwards," + c.now.Time().AddDate(0, 0, 9).Format(time.RFC3339), ""},
	} {
		for row := range strings.FieldsSeq(step.imports) {
			c.sync("home_id,account_number,account_from|f0-t0-h0," + row)
		}
		got := ""
		for range 3 {
			c.state = recode(t, c.state)
			for kind, homes := range c.state.Due(1, grid.Span{From: now + 500, Until: now + 600}, touched, c.state.LastMove(), now) {
				telling := control.Telling{Event: 1, End: now + 600, Type: kind, Homes: homes}
				c.do(&telling)
				if id := c.state.PostID(telling); !seen[id] {
					seen[id], got = true, got+string(kind)+" "+c.state.Addressee(1, home, now+500).Account+";"
				}
				c.do(&control.Told{Event: 1, End: now + 600, Type: kind, Homes: homes})
			}
		}
		if got != step.want {
			t.Errorf("after %q the receiver hears %q, want %q", step.imports, got, step.want)
		}
	}
}

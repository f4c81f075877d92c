package livefeed

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const noon protocol.Instant = 1_800_000_000_000

func nth(n int) time.Time { return noon.Time().Add(time.Duration(n) * schema.LiveEvery) }

func TestAReaderResumesWhereItStoppedAndASlowOneSkipsWhatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var feed Feed
		add := func(n int) { feed.Add(&schema.LiveSample{At: nth(n)}) }
		expect := func(what string, after time.Time, want int) {
			if got, err := feed.Next(t.Context(), after); err != nil || !got.At.Equal(nth(want)) {
				t.Errorf("%s: got %+v, %v; want sample %d", what, got, err, want)
			}
		}
		for n := range Kept + 10 {
			add(n)
		}
		latest := Kept + 9
		expect("a new reader", time.Time{}, latest)
		expect("one that resumes", nth(50), 51)
		expect("one that has fallen behind", nth(2), 10)

		go expect("one that waits", nth(latest), latest+1)
		go expect("one from a server that is ahead", nth(latest+1), latest+2)
		for n := 1; n <= 2; n++ {
			synctest.Wait()
			add(latest + n)
		}
		synctest.Wait()
		go expect("one whose time is set back", nth(latest+2), 20)
		synctest.Wait()
		add(20)
		synctest.Wait()
		expect("a new reader after that", time.Time{}, 20)
	})
}

func TestAServerWithNoFreshSampleTurnsReadersAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var feed Feed
		cutOff := errors.New("cut off")
		refused := func(after time.Time) {
			if _, err := feed.Next(context.Background(), after); !errors.Is(err, cutOff) {
				t.Errorf("after %v, got %v", after, err)
			}
		}
		feed.Add(&schema.LiveSample{At: nth(0)})
		go refused(nth(0))
		synctest.Wait()
		feed.Fail(cutOff)
		refused(time.Time{})
		synctest.Wait()
		feed.Add(&schema.LiveSample{At: nth(1)})
		if _, err := feed.Next(t.Context(), nth(0)); err != nil {
			t.Error(err)
		}
	})
}

func twoShards() []*views.Live {
	section := func(feeder string, promisedKW float64) views.LiveSection {
		return views.LiveSection{Feeder: feeder, LoadKW: 100, DevicesKW: 40, Devices: 100, Cuts: []views.LiveCut{
			{Event: 1, ReductionKW: 20, PromisedKW: promisedKW, RoomKW: 7, ErrorKW: 5, CommonErrorKW: 3},
			{Event: 2, ReductionKW: -4, RoomKW: 50},
			{Event: 3, ReductionKW: 1000},
		}}
	}
	return []*views.Live{
		{AsOf: noon, Sections: []views.LiveSection{section("oak", 10), section("ash", 10)}},
		{AsOf: noon, Sections: []views.LiveSection{section("ash", 20)}},
	}
}

var running = []Event{{ID: 1, Phase: schema.Cutting, TargetKW: 36}, {ID: 2, Phase: schema.Recovering}}

func TestFeedersAndEventsAddUpToTheFleet(t *testing.T) {
	sample := Sum(noon, twoShards(), running, noon)
	want := schema.LiveCut{TargetKW: 36, ReductionKW: 48, ErrorKW: round(math.Sqrt(3*4*4 + 9*9)), RoomUpKW: 21, RoomDownKW: 36}
	if fleet := sample.Fleet; fleet.LiveCut != want || fleet.LoadKW != 300 || fleet.DevicesKW != 120 {
		t.Errorf("the fleet has %+v, want %+v", fleet, want)
	}
	if ash, oak := sample.Feeders[0], sample.Feeders[1]; ash.TargetKW != 27 || oak.TargetKW != 9 || ash.ReductionKW != 32 || oak.ErrorKW != 5 {
		t.Errorf("the feeders have %+v", sample.Feeders)
	}
	if events := sample.Events; events[0].ReductionKW != 60 || events[1].ReductionKW != -12 || events[1].RoomUpKW != 0 {
		t.Errorf("the events have %+v", events)
	}
	if narrow := Narrow(sample, schema.LiveQuery{Feeders: []string{"oak"}}); len(narrow.Feeders) != 1 || narrow.Feeders[0] != sample.Feeders[1] || narrow.Fleet != sample.Fleet {
		t.Errorf("narrowed to oak, it is %+v", narrow)
	}
}

func TestQualityFollowsEachPlacesWorstPart(t *testing.T) {
	for name, c := range map[string]struct {
		change     func([]*views.Live)
		fleet, ash schema.LiveQuality
		loadKW     float64
	}{
		"a shard that is 15 s old":   {func(p []*views.Live) { p[1].AsOf -= 15_000 }, schema.LiveGood, schema.LiveGood, 300},
		"one that is older":          {func(p []*views.Live) { p[1].AsOf -= 16_000 }, schema.LiveStale, schema.LiveStale, 300},
		"one that is too old to use": {func(p []*views.Live) { p[1].AsOf -= 301_000 }, schema.LivePartial, schema.LivePartial, 200},
		"one that never answered":    {func(p []*views.Live) { p[1] = nil }, schema.LivePartial, schema.LivePartial, 200},
		"a feeder with lost links":   {func(p []*views.Live) { p[1].Sections[0].Unheard = 25 }, schema.LiveGood, schema.LiveEstimated, 300},
	} {
		parts := twoShards()
		c.change(parts)
		sample := Sum(noon, parts, running, noon)
		if sample.Fleet.Quality != c.fleet || sample.Feeders[0].Quality != c.ash || sample.Fleet.LoadKW != c.loadKW || sample.Fleet.TargetKW != 36 {
			t.Errorf("%s: the fleet has %+v, and ash %+v", name, sample.Fleet, sample.Feeders[0])
		}
	}
}

func TestWhatOneFeederHasLostComesOffTheFleetsRoom(t *testing.T) {
	parts := twoShards()
	parts[0].Sections[0].Cuts[0].RoomKW = -4
	if sample := Sum(noon, parts, running, noon); sample.Fleet.RoomUpKW != 10 || sample.Feeders[0].RoomUpKW != 14 || sample.Feeders[1].RoomUpKW != 0 {
		t.Errorf("it is %+v", sample)
	}
}

func TestEventsOnTheSameHomesShareTheirRoom(t *testing.T) {
	both := []Event{running[0], {ID: 2, Phase: schema.Cutting}}
	if sample := Sum(noon, twoShards(), both, noon); sample.Fleet.RoomUpKW != 150 || sample.Events[0].RoomUpKW != 21 || sample.Events[1].RoomUpKW != 150 {
		t.Errorf("it is %+v", sample)
	}
}

func TestNoFeederIsShownTheTargetOfAShardThatIsLeftOut(t *testing.T) {
	parts := twoShards()
	parts[1].AsOf -= 301_000
	if oak := Sum(noon, parts, running, noon).Feeders[1]; oak.TargetKW != 10 {
		t.Errorf("it has promised 10 kW, and shows %+v", oak)
	}
}

package server

import (
	"math"
	"testing"
	"time"
)

func TestTheHeapIsKeptWellUnderAHardLimit(t *testing.T) {
	for _, c := range []struct {
		setting string
		allowed uint64
		needed  bool
	}{{"", 1000, true}, {"", math.MaxInt64, false}, {"900", 1000, false}, {"off", 1000, false}} {
		if got, needed := heapLimit(c.setting, c.allowed); needed != c.needed || needed && got != 600 {
			t.Errorf("%+v: got %d and %v", c, got, needed)
		}
	}
}

func TestGarbageIsGivenBackOnlyWhenThereIsMuchOfItAndTheServerIsCalm(t *testing.T) {
	const gb = 1 << 30
	before, tidied := heap{allocated: 9 * gb}, heap{held: 3 * gb}
	for name, c := range map[string]struct {
		heap
		want bool
	}{
		"after a call": {heap{allocated: 9*gb + gb/100, held: 5 * gb, live: 3 * gb}, true},
		"in a call":    {heap{allocated: 10 * gb, held: 5 * gb, live: 3 * gb}, false},
		"at rest":      {heap{allocated: 9*gb + gb/100, held: 3*gb + gb/10, live: 3 * gb}, false},
	} {
		if got := c.worthTidying(before, tidied); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
	if h := readHeap(); h.allocated == 0 || h.held == 0 || h.held < h.live {
		t.Errorf("read %+v", h)
	}
}

func TestALargeServerKeepsMostOfItsMemoryForTheFleet(t *testing.T) {
	if got, _ := heapLimit("", 32<<30); got != 28<<30 {
		t.Errorf("got %d MiB", got>>20)
	}
}

func TestALargeHeapIsCollectedFromHalfWayToItsGoal(t *testing.T) {
	const gb = 1 << 30
	for h, want := range map[heap]bool{
		{allocated: 107 * gb, live: 16 * gb, goal: 28 * gb}: true,
		{allocated: 105 * gb, live: 16 * gb, goal: 28 * gb}: false,
		{allocated: 102 * gb, live: 2 * gb, goal: 4 * gb}:   true,
		{allocated: 101 * gb, live: gb / 4, goal: gb / 2}:   false,
		{allocated: 101 * gb, live: 29 * gb, goal: 28 * gb}: false, // the runtime is collecting all the time
	} {
		if h.due(heap{allocated: 100 * gb}, 0) != want {
			t.Errorf("%+v: want %t", h, want)
		}
	}
}

func TestACollectionThatSeesMuchAllocatedBeginsSoonerButNotAtOnce(t *testing.T) {
	const gb = 1 << 30
	for _, c := range []struct {
		used, more uint64
		want       bool
	}{{4, 1, false}, {4, 3, true}, {2, 9, false}, {4, 9, true}} {
		h := heap{allocated: c.used * gb, live: 12 * gb, goal: 24 * gb}
		if h.due(heap{}, c.more*gb) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestCollectingSoonerIsAffordableOnlyWhileItTakesFewProcessors(t *testing.T) {
	for seconds, want := range map[float64]bool{10: true, 37: false} {
		if got := (heap{collecting: 100 + seconds}).affordable(heap{collecting: 100}, 24*time.Second, 0.8); got != want {
			t.Errorf("%v core-seconds: %t", seconds, got)
		}
	}
}

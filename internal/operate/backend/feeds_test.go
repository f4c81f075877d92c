package backend

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// sparseHistory reads a small file that stands for 45 days by the minute, of four devices on each transformer but the first.
func sparseHistory(t *testing.T, transformers, firstHas int) grid.Histories {
	file := "device_id,interval_end,power_kw,indoor_c\n"
	for i := range transformers {
		for device := range 4 {
			for minute := range 10 {
				file += fmt.Sprintf("t%03d-%d,2027-02-15T10:%02d:00Z,1,20\n", i, device, minute)
			}
			if i > 0 || device < firstHas {
				file += fmt.Sprintf("t%03d-%d,2027-01-01T10:00:00Z,1,20\n", i, device)
			}
		}
	}
	files, _ := fleetcsv.NewReader(schema.ImportOptions{})
	if err := files.Read(schema.TableDeviceHistory, strings.NewReader(file)); err != nil {
		t.Fatal(err)
	}
	history, err := files.History(func(devices []string) (on []string, _ error) {
		for _, id := range devices {
			on = append(on, id[:4])
		}
		return on, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return history
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAHistoryIsHandedInWithBoundedMemory(t *testing.T) {
	const transformers, mostBytes = 32, 12 << 20
	for name, c := range map[string]struct{ shards, firstHas int }{
		"to many shards":          {32, 4},
		"after a short first one": {1, 0},
	} {
		history, sorted := sparseHistory(t, transformers, c.firstHas), map[grid.Shard][]string{}
		for i, id := range history.Transformers {
			sorted[grid.Shard(1+i%c.shards)] = append(sorted[grid.Shard(1+i%c.shards)], id)
		}
		var mu sync.Mutex
		var peak int64
		var given []string
		before := liveHeap()
		synctest.Test(t, func(t *testing.T) {
			_, err := historyFeeds(history, sorted, false).send(sched.Machine{}, func(_ grid.Shard, r owner.Request) (*owner.Reply, error) {
				time.Sleep(time.Second) // until every request that may be in hand is
				mu.Lock()
				peak = max(peak, liveHeap()-before)
				mu.Unlock()
				time.Sleep(time.Second)
				mu.Lock()
				defer mu.Unlock()
				for _, h := range r.History {
					given = append(given, h.Transformer)
				}
				return &owner.Reply{}, nil
			})
			if err != nil {
				t.Error(err)
			}
		})
		if slices.Sort(given); peak > mostBytes || !slices.Equal(given, history.Transformers) {
			t.Errorf("%s: %d MiB were in hand, and the shards got %v", name, peak>>20, given)
		}
	}
}

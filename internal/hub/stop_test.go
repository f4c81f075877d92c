package hub

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"sync"
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

// heldRooms runs a hub whose thermostats it left at 19 °C for their residents' 21, and returns their setpoints once it has stopped.
// Each request is passed to hear first, and an order is lost unless that returns true.
func heldRooms(ctx context.Context, t *testing.T, dir Dir, hear func(room string, ordered bool) bool) map[string]float64 {
	var mu sync.Mutex
	setpoints := map[string]float64{"climate.room": 19, "climate.hall": 19}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		order := struct {
			Room        string `json:"entity_id"`
			Temperature float64
		}{Room: path.Base(r.URL.Path)}
		if ordered := json.NewDecoder(r.Body).Decode(&order) == nil; hear(order.Room, ordered) && ordered {
			setpoints[order.Room] = order.Temperature
		}
		_, _ = fmt.Fprintf(w, `{"unit_system":{"temperature":"°C"},"entity_id":%q,"state":"heat","attributes":{"current_temperature":20,"temperature":%g}}`, order.Room, setpoints[order.Room])
	}))
	defer server.Close()
	config, _ := dir.Load()
	config.Gateways, config.HomeAssistant.URL = []string{server.Listener.Addr().String()}, server.URL // no dispatcher answers there
	config.Devices = append(config.Devices, config.Devices[0])
	config.Devices[1].ID, config.Devices[1].Address = "d1", "climate.hall"
	for _, err := range []error{os.Link(dir.devicePath("d0", ".kept"), dir.devicePath("d1", ".kept")), dir.Save(&config), Run(ctx, dir, ThisMachine(), slog.New(slog.DiscardHandler))} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if kept, _ := dir.kept("d0"); kept.Dial.Ended.Unsure {
		t.Error("it stopped before it saw its order stand")
	}
	return setpoints
}

func TestAHubThatCannotMakeItsSocketGivesBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	dir := released(t)
	if err := os.MkdirAll(dir.path("socket", "in the way"), 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	if got := heldRooms(ctx, t, dir, func(string, bool) bool { stop(); return true }); got["climate.room"] != 21 {
		t.Error(got)
	}
}

func TestAHubThatIsStoppedAsItUnpairsGivesAllBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	dir, orders := released(t), 0
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	got := heldRooms(ctx, t, dir, func(room string, ordered bool) bool {
		if ordered && room == "climate.hall" {
			if orders++; orders == 1 {
				config, _ := dir.Load()
				config.Devices = config.Devices[:1]
				_ = dir.Save(&config)
			} else {
				stop()
			}
		}
		return ctx.Err() != nil
	})
	if got["climate.room"] != 21 || got["climate.hall"] != 21 {
		t.Error(got)
	}
}

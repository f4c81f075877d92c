package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"northmere.example/rebound/acceptance/audit"
)

const (
	wallEntity = "climate.hall"
	wallRoomC  = setpointC - 0.4 // a run is too short to change it
)

// wall is a thermostat behind a stand-in for Home Assistant, and the process of the hub that drives it.
type wall struct {
	*cluster
	dir string
	hub *exec.Cmd // nil while it is stopped

	mutex sync.Mutex
	log   *audit.Wall
}

// install follows docs/hub.md.
func (c *cluster) install(ctx context.Context, device, password string) (*wall, error) {
	w := &wall{cluster: c, dir: filepath.Join(c.run.out, device), log: &audit.Wall{Device: device}}
	w.set(setpointC)
	assistant := httptest.NewServer(w.routes())
	context.AfterFunc(ctx, assistant.Close)
	ca, secret := w.dir+".pem", w.dir+".password"
	err := errors.Join(
		os.WriteFile(ca, []byte(c.run.config.CAPEM), 0o600), os.WriteFile(secret, []byte(password), 0o600),
		execute(ctx, c.binary, "hub", "init", "--dir", w.dir, "--gateways", c.run.gateways, "--ca", ca, "--home-assistant", assistant.URL, "--home-assistant-token-file", secret),
		execute(ctx, c.binary, "hub", "pair", wallEntity, "--dir", w.dir, "--id", device, "--kind", "resistance", "--kw", "3", "--password-file", secret))
	if err != nil {
		return nil, err
	}
	return w, w.startHub()
}

func (w *wall) startHub() error {
	log, err := os.OpenFile(w.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	hub := exec.Command(w.binary, "hub", "run", "--dir", w.dir)
	hub.Stdout, hub.Stderr = log, log
	if err = hub.Start(); err == nil {
		w.hub = hub
	}
	return err
}

func (w *wall) endHub(signal syscall.Signal) {
	if w.hub != nil {
		_ = errors.Join(w.hub.Process.Signal(signal), w.hub.Wait()) // most are killed
		w.hub = nil
	}
}

func (w *wall) set(celsius float64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.log.Settings = append(w.log.Settings, audit.Setting{At: w.run.clock.now(), C: celsius})
}

func (w *wall) state() any {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	setting := w.log.Settings[len(w.log.Settings)-1].C
	return map[string]any{"entity_id": wallEntity, "state": "heat", "attributes": map[string]any{
		"friendly_name": "Hall", "hvac_modes": []string{"off", "heat"}, "supported_features": 1, "min_temp": 7, "max_temp": 35, "target_temp_step": 0.5,
		"current_temperature": wallRoomC, "temperature": setting, "hvac_action": map[bool]string{true: "heating", false: "idle"}[setting > wallRoomC],
	}}
}

func (w *wall) routes() http.Handler {
	routes := http.NewServeMux()
	answer := func(route string, body func(*http.Request) any) {
		routes.HandleFunc(route, func(out http.ResponseWriter, request *http.Request) {
			_ = json.NewEncoder(out).Encode(body(request)) // the hub may have been killed
		})
	}
	answer("GET /api/config", func(*http.Request) any { return map[string]any{"unit_system": map[string]string{"temperature": "°C"}} })
	answer("GET /api/states", func(*http.Request) any { return []any{w.state()} })
	answer("GET /api/states/"+wallEntity, func(*http.Request) any { return w.state() })
	answer("POST /api/services/climate/set_temperature", func(request *http.Request) any {
		var order struct{ Temperature float64 }
		_ = json.NewDecoder(request.Body).Decode(&order) // a bad order sets it to zero, which the audit finds
		w.set(order.Temperature)
		return []any{w.state()}
	})
	return routes
}

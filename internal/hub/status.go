package hub

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/hub/steward"
	"northmere.example/rebound/protocol"
)

// Status is how one device stands.
type Status struct {
	ID   string      `json:"id"`
	Name string      `json:"name"`
	Kind driver.Kind `json:"kind"`
	// Trouble says why the device cannot be reached or held, and Offline why the dispatcher cannot be reached.
	Trouble string `json:"trouble,omitempty"`
	Offline string `json:"offline,omitempty"`
	// Misrated says which of its ratings seems to be wrong.
	Misrated string `json:"misrated,omitempty"`
	// Cards are those that start a charge, if not all do. RefusedCard is the last that was turned away.
	Cards       string `json:"cards,omitempty"`
	RefusedCard string `json:"refused_card,omitempty"`
	// Report is the last, unless the device is out of reach.
	Report  *protocol.Report `json:"report,omitempty"`
	PlanEnd protocol.Minute  `json:"plan_end,omitempty"`
}

func (u *unit) status() Status {
	status := Status{ID: u.ID, Name: u.Name, Kind: u.Kind}
	u.with(func(s *steward.Steward, _ protocol.Millis) {
		if u.last != nil {
			status.Report = new(*u.last)
			status.Report.Notes, status.Report.Plan = nil, nil
		}
		if u.trouble != nil {
			status.Trouble = u.trouble.Error()
		} else if err := s.Unheld(); err != nil {
			status.Trouble = err.Error()
		}
		if u.offline != nil {
			status.Offline = u.offline.Error()
		}
		if err := s.Misrated(); err != nil {
			status.Misrated = err.Error()
		}
		if u.Locked {
			status.Cards, status.RefusedCard = cmp.Or(u.Cards, s.Learned().Card), s.RefusedCard()
		}
		if plan := s.Holds(); plan != nil {
			status.PlanEnd = plan.End()
		}
	})
	return status
}

// serve answers commands on a socket in the hub's folder, which only its owner can enter.
func serve(dir Dir, present *atomic.Pointer[shift]) (server *http.Server, err error) {
	_ = os.Remove(dir.path("socket")) // left by a crash
	listener, err := net.Listen("unix", dir.path("socket"))
	if err != nil {
		return nil, fmt.Errorf("%w; a shorter --dir may help", err)
	}
	present.Store(new(shift))
	routes := http.NewServeMux()
	routes.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		all := []Status{}
		for _, u := range present.Load().units {
			all = append(all, u.status())
		}
		_ = json.NewEncoder(w).Encode(all)
	})
	routes.HandleFunc("POST /override", func(w http.ResponseWriter, r *http.Request) {
		overrode := false
		for _, u := range present.Load().units {
			if u.ID == r.FormValue("id") {
				u.with(func(s *steward.Steward, timer protocol.Millis) { overrode = s.Override(timer) })
			}
		}
		_ = json.NewEncoder(w).Encode(overrode)
	})
	server = &http.Server{Handler: routes, ReadHeaderTimeout: driver.Patience}
	go func() { _ = server.Serve(listener) }() // it ends when closed
	return server, nil
}

// Status asks the running hub about its devices.
func (d Dir) Status(ctx context.Context) (all []Status, err error) {
	err = d.ask(ctx, http.MethodGet, "/status", &all)
	return all, err
}

// Override has the running hub free a device for its resident, and reports whether there was anything to override.
func (d Dir) Override(ctx context.Context, id string) (overrode bool, err error) {
	err = d.ask(ctx, http.MethodPost, "/override?id="+url.QueryEscape(id), &overrode)
	return overrode, err
}

func (d Dir) ask(ctx context.Context, method, path string, answer any) error {
	client := http.Client{Timeout: driver.Patience, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", d.path("socket"))
		},
	}}
	request, err := http.NewRequestWithContext(ctx, method, "http://hub"+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		if _, err := d.Load(); err != nil {
			return err // the wrong folder, or the wrong user
		}
		return fmt.Errorf("no hub answers in %s; start it with run", d)
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}

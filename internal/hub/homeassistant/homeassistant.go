// Package homeassistant drives climate, water-heater and switch entities through Home Assistant's REST API.
package homeassistant

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"northmere.example/rebound/internal/hub/driver"
)

const maxAnswerBytes = 32 << 20

var errNotFound = errors.New("404 Not Found")

// Settings say where Home Assistant is.
type Settings struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

// Instance is a driver.Driver.
type Instance struct {
	base   *url.URL
	token  string
	client http.Client
}

// New checks the settings.
func New(settings Settings) (*Instance, error) {
	base, err := url.Parse(settings.URL)
	if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Host == "" || base.User != nil {
		return nil, errors.New("--home-assistant must be like http://homeassistant.local:8123")
	}
	if settings.Token == "" {
		return nil, errors.New("--home-assistant needs --home-assistant-token-file, with a long-lived access token")
	}
	// A transport of its own uses no proxy, which would see the token.
	return &Instance{base: base, token: settings.Token, client: http.Client{Transport: new(http.Transport), Timeout: 2 * driver.Patience}}, nil
}

// Close implements driver.Driver.
func (h *Instance) Close() { h.client.CloseIdleConnections() }

// call gets a path, or posts a body to it, and decodes the answer.
func (h *Instance) call(ctx context.Context, path string, body map[string]any, answer any) error {
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body) // it has only text and finite numbers
	}
	request, err := http.NewRequestWithContext(ctx, method, h.base.JoinPath("api", path).String(), bytes.NewReader(payload))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+h.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := h.client.Do(request)
	if err != nil {
		return fmt.Errorf("%w; check --home-assistant", err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
	case http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%s refused the token; check --home-assistant-token-file", h.base)
	case http.StatusNotFound:
		err = errNotFound
	default:
		err = errors.New(response.Status)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL, err)
	}
	return nil
}

// List implements driver.Driver.
func (h *Instance) List(ctx context.Context) (found []driver.Found, err error) {
	var all []entity
	if err := h.call(ctx, "states", nil, &all); errors.Is(err, errNotFound) {
		return nil, fmt.Errorf("%w; --home-assistant must be its front page, with no path", err)
	} else if err != nil {
		return nil, err
	}
	for _, e := range all {
		f := driver.Found{Address: e.ID, Name: cmp.Or(e.text("friendly_name"), e.ID), Model: e.domain(), Kind: driver.Tank}
		features := int(e.number("supported_features").Value)
		switch e.domain() {
		case "climate":
			if f.Kind = driver.Thermostat; features&(takesTarget|takesRange) == 0 || !e.hasMode("heat", "heat_cool", "auto") {
				f.Unfit = "it takes no heating setpoint"
			}
		case "water_heater":
			if features&takesTarget == 0 {
				f.Unfit = "it takes no setpoint"
			}
		case "switch":
			f.Needs = []string{"temperature-sensor", "restarts-at-c"}
		default:
			continue
		}
		if e.Attributes["assumed_state"] == true {
			f.Unfit = "Home Assistant only assumes its state, so an order that it missed would pass for obeyed"
		}
		found = append(found, f)
	}
	slices.SortFunc(found, func(a, b driver.Found) int { return strings.Compare(a.Address, b.Address) })
	return found, nil
}

package ocpp

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func TestWhatAChargerDraws(t *testing.T) {
	const power, current = `"measurand":"Power.Active.Import"`, `"measurand":"Current.Import"`
	for _, c := range []struct {
		name, status, samples string
		phases                int
		later                 time.Duration
		// A power of -1 is unknown, for which the steward counts what the car is offered.
		watts  protocol.Watts
		energy protocol.WattHours
	}{
		{"through a fault", "Faulted", `{"value":"7000",` + power + `}`, 1, 0, 7000, 50},
		{"on standby", "Available", `{"value":"6",` + power + `}`, 1, 0, 0, 50},
		{"long after a sample", "Charging", `{"value":"0",` + power + `}`, 1, 5 * time.Minute, -1, 0},
		{"long after it stopped", "Finishing", `{"value":"7000",` + power + `}`, 1, 5 * time.Minute, 0, 50},
		{"beside its first sample", "Charging", `{"value":"0","context":"Transaction.Begin",` + power + `},{"value":"50","context":"Transaction.Begin"},{"value":"7",` + power + `,"unit":"kW"},{"value":"900"}`, 1, 0, 7000, 900},
		{"beside the home's meter", "Charging", `{"value":"300","location":"Inlet",` + power + `},{"value":"7000",` + power + `}`, 1, 0, 7000, 50},
		{"with a meter only at its inlet", "Charging", `{"value":" 7000","location":"Inlet",` + power + `}`, 1, 0, 7000, 50},
		{"with a register that shows zero", "Available", `{"value":"0"}`, 1, 0, 0, 50},
		{"by one current for three phases", "Charging", `{"value":"10",` + current + `}`, 3, 0, 7200, 50},
		{"by one phase of three", "Charging", `{"value":"10","phase":"L1",` + current + `},{"value":"0","phase":"L2",` + current + `}`, 3, 0, 2400, 50},
		{"by both legs of a split phase", "Charging", `{"value":"10","phase":"L1",` + current + `},{"value":"10","phase":"L2",` + current + `}`, 1, 0, 2400, 50},
	} {
		now := time.Unix(1e9, 0)
		box := &charger{server: &Server{now: func() time.Time { return now }, wall: time.Now}, target: driver.Target{Supply: driver.Supply{Volts: 240, Amps: 32, Phases: c.phases}}}
		for _, call := range [][2]string{
			{"MeterValues", `"meterValue":[{"sampledValue":[{"value":"50"}]}]`},
			{"StatusNotification", `"status":"` + c.status + `"`},
			{"MeterValues", `"meterValue":[{"sampledValue":[` + c.samples + `]}]`},
		} {
			if _, err := box.answer(call[0], []byte(`{"connectorId":1,`+call[1]+`}`)); err != nil {
				t.Fatal(err)
			}
		}
		now = now.Add(c.later)
		r := box.present()
		if r.Power.Known != (c.watts >= 0) || r.Power.Value != max(c.watts, 0) || r.Energy.Value != c.energy || (r.Car == driver.Charging) != (c.watts != 0) {
			t.Errorf("%s: it reads %+v", c.name, r)
		}
	}
}

// played connects a charger that answers each call by a function, and returns the hub's side of it.
func played(t *testing.T, answer func(call frame) object) driver.Port {
	server := &Server{now: time.Now, wall: time.Now, listening: true, chargers: map[string]*charger{}}
	port := server.Open(driver.Target{Address: "box", Secret: "right", Supply: driver.Supply{Volts: 240, Amps: 32, Phases: 1}})
	front := httptest.NewServer(server)
	t.Cleanup(front.Close)
	t.Cleanup(server.Close)
	login := http.Request{Header: http.Header{}}
	login.SetBasicAuth("box", "right")
	conn, response, err := (&websocket.Dialer{Subprotocols: []string{subprotocol}}).Dial("ws"+strings.TrimPrefix(front.URL, "http")+"/box", login.Header)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	// Once this is answered, the hub has the connection.
	if err := conn.WriteJSON([]any{typeCall, "1", "Heartbeat", object{}}); err != nil || conn.ReadJSON(new(any)) != nil {
		t.Fatal("no heartbeat", err)
	}
	go func() {
		for _, data, err := conn.ReadMessage(); err == nil; _, data, err = conn.ReadMessage() {
			call, _ := parse(data)
			if result := answer(call); result != nil {
				_ = conn.WriteJSON([]any{typeResult, call.id, result})
			}
		}
	}()
	return port
}

func TestTheProfileOutranksOldDefaults(t *testing.T) {
	for highest, want := range map[int][]string{8: {"1/8"}, 7: {"1/8", "1/0"}} {
		places := make(chan string, 10)
		port := played(t, func(call frame) object {
			var set struct {
				ConnectorID        int
				CsChargingProfiles struct{ StackLevel int }
			}
			if strings.Contains(string(call.payload), "ChargeProfileMaxStackLevel") {
				return object{"configurationKey": []object{{"key": "ChargeProfileMaxStackLevel", "value": "8"}}}
			} else if call.name == "SetChargingProfile" && json.Unmarshal(call.payload, &set) == nil {
				places <- fmt.Sprintf("%d/%d", set.ConnectorID, set.CsChargingProfiles.StackLevel)
			}
			return object{"status": map[bool]string{true: "Accepted", false: "Rejected"}[set.CsChargingProfiles.StackLevel <= highest]}
		})
		if _, err := port.Read(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := port.Write(t.Context(), driver.Order{Serial: 1, Offers: protocol.Schedule{{}, {From: 10, Watts: protocol.Free}}}); err != nil {
			t.Fatal(err)
		}
		var got []string
		for len(places) > 0 {
			got = append(got, <-places)
		}
		if !slices.Equal(got, want) {
			t.Errorf("a charger that takes level %d was sent the connectors and levels %v", highest, got)
		}
	}
}

// Each reading here has time for three answers.
func TestASlowChargerComesIntoReach(t *testing.T) {
	calls, timeouts := 0, make(chan context.CancelFunc, 10)
	port := played(t, func(frame) object {
		if calls++; calls%4 == 0 {
			(<-timeouts)()
			return nil
		}
		return object{"status": "Accepted"}
	})
	for range cap(timeouts) {
		ctx, cancel := context.WithCancel(t.Context())
		timeouts <- cancel
		if _, err := port.Read(ctx); err == nil {
			return
		}
	}
	t.Error("it was never read")
}

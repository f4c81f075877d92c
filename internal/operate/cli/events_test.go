package cli_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// listing returns a terminal whose server has some events, newest first, and refuses each change with its path.
func listing(t *testing.T, events ...schema.Event) terminal {
	return scripted(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodGet:
			w.WriteHeader(http.StatusConflict)
			fmt.Fprintf(w, `{"code":"conflict","message":%q}`, r.URL.Path)
		case r.URL.Path == "/v1/events":
			_ = json.NewEncoder(w).Encode(events)
		default:
			_ = json.NewEncoder(w).Encode(schema.Status{Now: afternoon})
		}
	})
}

func named(id protocol.EventID, name string) schema.Event {
	return schema.Event{ID: id, Decision: schema.Admitted, Call: schema.Call{Name: name, RequestID: fmt.Sprint("r", id)}}
}

func TestANameOfDigitsIsNeverTakenForAnotherEventsNumber(t *testing.T) {
	term := listing(t, named(5, "5"), named(4, "20270118"), named(3, "01"), named(2, "3"), named(1, "monday"))
	for name, want := range map[string]string{
		"1": "events/1/", "5": "events/5/", "20270118": "events/4/", "01": "events/3/", "9": "events/9/",
		"3": "write id:3 or id:2", "id:3": "events/3/", "02": "events/2/",
	} {
		term.expect(1, "", "event cancel --yes "+name, want)
	}
}

func TestARepeatedConfirmationMeansTheEventThatItConfirmed(t *testing.T) {
	suspended := named(1, "monday")
	suspended.ContinuedAs = 2
	term := listing(t, named(2, "monday"), suspended)
	for _, name := range []string{"monday", "latest"} {
		term.expect(1, "", "event confirm --request-id r2 "+name, "events/1/")
		term.expect(1, "", "event cancel --yes --request-id other "+name, "events/2/")
	}
}

func TestWatchSaysWhenShardsAreLeftOut(t *testing.T) {
	for _, route := range []string{"/1", "/reduction"} {
		scripted(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/events":
				fmt.Fprint(w, `[]`)
			case strings.HasSuffix(r.URL.Path, route):
				fmt.Fprint(w, map[string]string{"/1": `{"event":{"phase":"ended"},"missing_shards":2}`, "/reduction": `{"missing_shards":2}`}[route])
			case strings.HasSuffix(r.URL.Path, "/1"):
				fmt.Fprint(w, `{"event":{"phase":"ended"}}`)
			default:
				fmt.Fprint(w, `{}`)
			}
		}).run("event watch 1", "Incomplete: 2 shards did not answer")
	}
}

func TestACancelByNumberNeedsNoListOfEvents(t *testing.T) {
	scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/events" {
			w.WriteHeader(http.StatusTeapot) // so that the client gives up at once
			fmt.Fprint(w, `{"code":"unavailable","message":"too many reads"}`)
			return
		}
		fmt.Fprint(w, `{"event":{"id":7,"cancelled":true}}`)
	}).run("event cancel 7 --yes", "Event 7 is cancelled")
}

func TestARepeatedChangeFindsTheNumberThatItWasSentTo(t *testing.T) {
	term := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/events":
			fmt.Fprint(w, `[{"id": 3, "changes": [{"request_id": "lost"}]}, {"id": 2, "continued_as": 3}]`)
		case "/v1/status":
			_ = json.NewEncoder(w).Encode(schema.Status{Now: afternoon})
		case "/v1/events/3/changes":
			fmt.Fprint(w, `{"event": {"id": 3, "changes": [{"request_id": "lost"}]}}`)
		default:
			w.WriteHeader(http.StatusConflict)
			fmt.Fprint(w, `{"code": "conflict", "message": "used for a different request"}`)
		}
	})
	term.run("event extend 2 20m --request-id lost", "Event 3 is changed")
	term.run("event extend 2 20m --request-id lost --yes", "Event 3 is changed")
	term.expect(1, "", "event extend 2 20m --request-id other --yes", "different request")
}

package cli_test

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// scripted returns a terminal whose profile names servers that answer as they are told.
func scripted(t *testing.T, handlers ...http.HandlerFunc) terminal {
	config := client.Config{Token: "t"}
	for _, handle := range handlers {
		server := httptest.NewTLSServer(handle)
		t.Cleanup(server.Close)
		config.Servers, config.CAPEM = append(config.Servers, server.URL), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	term := terminal{t, filepath.Join(t.TempDir(), "profile.json")}
	if err := config.Save(term.profile); err != nil {
		t.Fatal(err)
	}
	return term
}

var afternoon = time.Date(2027, 1, 18, 21, 0, 0, 0, time.UTC)

func TestThePrintedFlagsRebuildTheRequest(t *testing.T) {
	for _, line := range []string{
		"home opt-out h1 --until +12h", "home opt-out h1 --end --at +1h", "operator add ann --role viewer --expires +12h",
		"event call --start now --for 1h --kw-per-home 1 --yes", "event confirm 1 --yes", "transformer shed t0 --yes", "home release h1", "freeze",
		"event series --start +1h --start +12h --for 1h --kw-per-home 1 --yes",
	} {
		var mu sync.Mutex
		var sent []string
		now := afternoon
		term := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			if r.Method == http.MethodGet && r.URL.Path == "/v1/events" {
				fmt.Fprint(w, "[]")
				return
			}
			if r.Method == http.MethodGet {
				now = now.Add(5 * time.Minute)
				_ = json.NewEncoder(w).Encode(schema.Status{Now: now})
				return
			}
			body, _ := io.ReadAll(r.Body)
			sent = append(sent, r.RequestURI+string(body))
			w.WriteHeader(http.StatusTeapot) // so that the client gives up at once
			fmt.Fprint(w, `{"code":"unavailable","message":"lost"}`)
		})
		flags := regexp.MustCompile(`Repeat it with (.*--first-sent.*)`).FindStringSubmatch(term.expect(1, "", line, "Repeat it with", "--first-sent"))[1]
		if term.expect(1, "", line+" "+flags, flags); len(sent) != 2 || sent[0] != sent[1] {
			t.Errorf("%s sent %q", line, sent)
		}
	}
}

func TestTimesComeFromAServerThatIsSureOfThem(t *testing.T) {
	sent := make(chan schema.OptOut, 2)
	server := func(status schema.Status) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			var optOut schema.OptOut
			if json.NewDecoder(r.Body).Decode(&optOut) == nil {
				sent <- optOut
			}
			_ = json.NewEncoder(w).Encode(status)
		}
	}
	term := scripted(t, server(schema.Status{Now: afternoon.Add(2 * time.Hour), TimeUnsure: true}), server(schema.Status{Now: afternoon, TimeZone: "America/New_York"}))
	term.run("home opt-out h1 --until +1h", "until Mon 18 Jan 17:00 EST")
	if from := (<-sent).From; !from.Equal(afternoon.Add(-time.Minute)) {
		t.Errorf("the opt-out begins at %v", from)
	}
}

func TestTheLastBackupIsInTheClustersZone(t *testing.T) {
	scripted(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"time_zone":"America/New_York","last_backup":"2027-01-18T21:00:00Z"}`)
	}).run("cluster show", "Last backup: Mon 18 Jan 16:00 EST")
}

func TestAnEmptyVariableWidensNoCommand(t *testing.T) {
	term := scripted(t, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s %s was sent", r.Method, r.URL) })
	for _, line := range []string{
		"home|opt-out|h1|--from||--until|", "home|opt-out|h1|--end|--at|", "operator|add|ann|--role|admin|--expires|",
		"event|call|--for|1h|--mw|1|--yes|--scope|", "credential|export|", "home|move|h1|", "freeze|--request-id| ",
	} {
		var out bytes.Buffer
		if status := cli.Run(t.Context(), append(strings.Split(line, "|"), "--profile", term.profile), nil, &out, &out); status != 2 || !strings.Contains(out.String(), "is empty") {
			t.Errorf("%s: %d %s", line, status, &out)
		}
	}
}

// slowYes is an operator who answers y once something else has happened.
type slowYes func()

func (meanwhile slowYes) Read(p []byte) (int, error) {
	time.Sleep(300 * time.Millisecond) // more than a request takes to arrive
	meanwhile()
	return copy(p, "y\n"), io.EOF
}

func TestAYesIsForWhatWasShown(t *testing.T) {
	short.Skip(t)
	town := apitest.Start(t)
	admin := terminal{t, town.ProfilePath()}
	ratings, err := town.Admin.Ratings(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	rate := "rating feeder " + ratings.Feeders[0].Name + " --limit-kw "
	admin.run("programme set old --from 2020-01-01 --until 2020-04-01 --rate 1 --currency USD")
	for _, c := range [][2]string{
		{rate + "1000", rate + "500 --yes"},
		{"programme remove old", "programme set old --max-events 3"},
		{"transformer derate t0 --limit-kw 500", "transformer derate t0 --pct 90"},
		{"transformer shed t1", "transformer derate t1 --pct 90"},
		{"credential reset h0-heat", "credential revoke h0-heat --yes"},
		{"credential revoke h1-heat", "credential reset h1-heat --yes"},
	} {
		var out bytes.Buffer
		status := cli.Run(t.Context(), append(strings.Fields(c[0]), "--profile", admin.profile), slowYes(func() { admin.typed("", c[1]) }), &out, &out)
		if status != 1 || !strings.Contains(out.String(), "last changed by admin") {
			t.Errorf("%s, with %s meanwhile: %d %s", c[0], c[1], status, &out)
		}
	}

	events, err := town.Admin.Events(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// A repeat shows and asks nothing, so it cannot stumble over its own event, nor over a start that has passed.
	made := events[len(events)-1].Call
	admin.expect(1, "", "event call --start 2027-01-01 --for 1h --kw-per-home 1 --request-id "+made.RequestID, "different request")
}

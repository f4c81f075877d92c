package cli_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"northmere.example/rebound/schema"
)

func TestOffThatIsFalseTurnsNothingOff(t *testing.T) {
	scripted(t, func(w http.ResponseWriter, r *http.Request) {
		var sent schema.BackupPolicy
		if json.NewDecoder(r.Body).Decode(&sent) == nil && sent.EveryHours != 6 {
			t.Errorf("%+v was sent", sent)
		}
		fmt.Fprint(w, `{"every_hours": 6}`)
	}).run("backup policy --off=false")
}

// unchanged is a terminal whose server has one answer, and must be asked to change nothing.
func unchanged(t *testing.T, answer string) terminal {
	return scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.URL.Query().Get("dry_run") != "true" {
			t.Errorf("%s %s was sent", r.Method, r.URL)
		}
		fmt.Fprint(w, answer)
	})
}

func TestAnEmptyFileIsNoSecret(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, []byte("\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{"notices --secret-file ", "sign-on --client-secret-file "} {
		unchanged(t, `{"url": "https://messages.example", "issuer": "https://id.example"}`).expect(1, "", line+path, "is empty")
	}
}

func TestAStatementWithItsOwnRequestIDIsAskedAbout(t *testing.T) {
	unchanged(t, "{}").expect(1, "n\n", "statement issue winter --until 2027-01-15T00:00:00Z --request-id ticket-4471", "can never be changed")
}

func TestAnEditExpectsTheVersionThatItRead(t *testing.T) {
	for _, line := range []string{"backup policy --keep 28", "sign-on --session-hours 2", "notices --url https://other.example", "settings --time-zone Europe/Oslo", "programme set winter --rate 2"} {
		for _, id := range []string{"", " --request-id ticket-1"} {
			scripted(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet && r.URL.Query().Get("expected_version") != "7" {
					t.Errorf("%s sent %s, which would undo a change made since its read", line+id, r.URL)
				}
				if r.URL.Path == "/v1/programmes" {
					fmt.Fprint(w, `[{"name": "winter", "from": "2027-01-01T00:00:00Z", "until": "2027-03-01T00:00:00Z", "currency": "USD", "version": 7}]`)
				} else {
					fmt.Fprint(w, `{"issuer": "https://id.example", "version": 7}`)
				}
			}).run(line + id)
		}
	}
}

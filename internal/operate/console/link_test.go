package console_test

import (
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

// linkFor adds an operator, and returns the link that signs them in on one server.
func linkFor(t *testing.T, town apitest.Town, server, name string, role schema.Role) string {
	t.Helper()
	theirs, err := client.New(client.Config{Servers: []string{server}, Token: tokenFor(t, town, name, role), CAPEM: town.Profile.CAPEM})
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	link, err := theirs.ConsoleLink(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return link
}

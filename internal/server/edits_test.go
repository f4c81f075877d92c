package server_test

import (
	"bytes"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/cli"
)

func TestAnEditCanBeRepeatedThoughItChangedTheVersion(t *testing.T) {
	t.Parallel()
	u := simulated(t, 1)
	for _, line := range []string{
		"programme set winter --from 2027-01-01 --until 2027-03-01 --rate 1 --currency USD --request-id 1",
		"programme set winter --rate 2 --request-id 2",
		"backup policy --keep 28 --request-id 3",
		"notices --url " + u.Servers()[0].URL() + " --request-id 4 --secret-file " + t.TempDir() + "/secret",
	} {
		for attempt := range 2 {
			var said bytes.Buffer
			if cli.Run(u.ctx, append(strings.Fields(line), "--profile", u.ProfilePath()), nil, &said, &said) != 0 {
				t.Errorf("attempt %d of %s: %s", attempt+1, line, &said)
			}
		}
	}
}

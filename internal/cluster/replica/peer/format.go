package peer

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// Every stream begins with a greeting, and every call has a path, that names the oldest format level that the
// server can work at. So two that have no level in common never act on what the other sends. It does
// not follow the cluster's level, which a server that was down as that rose has yet to learn.
var (
	greeting = fmt.Sprintf("rebound format %d\n", store.FormatVersion)
	callPath = fmt.Sprintf("/%d/call/", store.FormatVersion)
)

var errOtherFormat = errors.New("the two servers run releases of different formats; stop every server, then start all on the newer release")

// greeted reads a stream's greeting, and reports whether it is that of this format.
func (t *Transport) greeted(stream io.Reader, from string) bool {
	heard := make([]byte, len(greeting))
	if _, err := io.ReadFull(stream, heard); err != nil {
		return false
	}
	if string(heard) != greeting {
		t.warnOfFormat(from)
		return false
	}
	return true
}

func (t *Transport) refuseCall(w http.ResponseWriter, r *http.Request) {
	t.warnOfFormat(r.RemoteAddr)
	http.Error(w, errOtherFormat.Error(), http.StatusNotFound)
}

// warnOfFormat says why a peer that connects well seems out of reach. The peer redials several times a second, so it says so seldom.
func (t *Transport) warnOfFormat(peer string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.warned) > time.Minute {
		t.warned = time.Now()
		t.config.Log.Error("refused another server", "peer", peer, "reason", errOtherFormat)
	}
}

package server

import (
	"bufio"
	"net/http"
	"slices"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

// RecordPath is where a server gives an administrator the record of each transformer that a parameter names, as it is stored.
// It is for a simulator of the same release, which reads it with record.ReadCopy.
const RecordPath = "/debug/record"

const (
	// copiesAtOnce keeps hundreds of readers from crowding out the server's leases. The others wait.
	copiesAtOnce = 8
	copyBuffer   = 256 << 10
)

func recordCopies(b *backend.Backend) http.Handler {
	places := make(chan struct{}, copiesAtOnce)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, transformers := r.Context(), r.URL.Query()["transformer"]
		if len(transformers) == 0 || slices.Contains(transformers, "") {
			http.Error(w, "name one or more transformers", http.StatusBadRequest)
			return
		}
		write, err := b.CopyRecord(ctx, transformers)
		if err != nil {
			status := http.StatusServiceUnavailable
			if schema.CodeOf(err) == schema.NotFound {
				status = http.StatusNotFound
			}
			http.Error(w, err.Error(), status)
			return
		}
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
		case <-ctx.Done():
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		buffered := bufio.NewWriterSize(w, copyBuffer)
		if write(buffered) != nil || buffered.Flush() != nil {
			callers.HangUp(ctx)
			panic(http.ErrAbortHandler)
		}
	})
}

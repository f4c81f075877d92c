package api

import (
	"io"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/fleetcsv"
)

// weighedUpload takes from a share what files cost as they are read: their size, or the cost of their ids if that is more.
type weighedUpload struct {
	from        io.Reader
	files       *fleetcsv.Reader
	share       *callers.Share
	size, taken int64
}

func (w *weighedUpload) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	w.size += int64(n)
	cost := max(w.size, w.files.NamesCost())
	if refusal := w.share.Take(callers.Bytes(cost - w.taken)); refusal != nil {
		return 0, refusal
	}
	w.taken = cost
	return n, err
}

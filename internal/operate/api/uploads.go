package api

import (
	"io"
	"runtime/debug"

	"northmere.example/rebound/internal/base/memory"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/fleetcsv"
)

// weighedUpload takes from a share what files cost as they are read.
type weighedUpload struct {
	from        io.Reader
	files       *fleetcsv.Reader
	share       *callers.Share
	size, taken int64
}

func (w *weighedUpload) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	w.size += int64(n)
	cost := max(w.taken, w.files.Cost(w.size))
	if refusal := w.share.Take(callers.Bytes(cost - w.taken)); refusal != nil {
		return 0, refusal
	}
	w.taken = cost
	return n, err
}

// uploadBudget bounds the memory of all imports in hand. Their garbage takes as much again, and the fleet needs the other half.
func uploadBudget() callers.Bytes {
	return callers.Bytes(min(debug.SetMemoryLimit(-1), memory.Allowed(), 4*maxImportBytes) / 4)
}

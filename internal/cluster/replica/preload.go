package replica

import (
	"io"

	"northmere.example/rebound/internal/cluster/replica/store"
)

// WriteImages writes some groups of the latest format, in order, as Config.RestoreFrom takes them.
func WriteImages(w io.Writer, images []*Image) error {
	err := writeHeader(w, store.LatestVersion, len(images))
	for i := 0; err == nil && i < len(images); i++ {
		err = images[i].Stream(w)
	}
	return err
}

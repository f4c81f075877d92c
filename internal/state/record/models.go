package record

import (
	"encoding/binary"
	"fmt"

	"northmere.example/rebound/internal/base/patch"
	"northmere.example/rebound/internal/base/wire"
)

// Chain names the rows that hold a section's learned models: a whole save, and then the patch to each later one. Its zero value has none.
type Chain struct {
	Number uint32 `wire:"1"`
	Links  uint32 `wire:"2"`
}

// Link is the last row of a chain.
type Link struct {
	Section uint32
	Chain   Chain
	Patch   *patch.Patch
}

// SpentChain is one that is no longer needed.
type SpentChain struct{ Section, Number uint32 }

func linkKey(section, chain, link uint32) []byte {
	key := binary.BigEndian.AppendUint32([]byte{modelTable}, section)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, chain), link)
}

func (w *Writes) writeModels(batch Writer) {
	for _, spent := range w.Spent {
		batch.DeleteRange(linkKey(spent.Section, spent.Number, 0), linkKey(spent.Section, spent.Number+1, 0))
	}
	if l := w.Link; l != nil {
		batch.Put(linkKey(l.Section, l.Chain.Number, l.Chain.Links), wire.AppendAt(w.Level, nil, l.Patch))
	}
}

// Scan visits the rows of a section's chain.
func (c Chain) Scan(scan Scanner, section uint32, visit func(key, value []byte) error) error {
	return scan(linkKey(section, c.Number, 1), linkKey(section, c.Number, c.Links+1), visit)
}

// Read returns the models at the end of a section's chain.
func (c Chain) Read(scan Scanner, section uint32) (models []byte, err error) {
	var found uint32
	err = c.Scan(scan, section, func(_, value []byte) (err error) {
		var link patch.Patch
		if found, err = found+1, wire.Decode(value, &link); err == nil {
			models, err = link.Apply(models)
		}
		return err
	})
	if err == nil && found != c.Links {
		err = fmt.Errorf("%d of their %d rows are there", found, c.Links)
	}
	if err != nil {
		return nil, fmt.Errorf("read learned models: %w", err)
	}
	return models, nil
}

package migrate

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
)

// A home that has left a shard has a handover there. Its list of devices is no longer stored.
func init() {
	rule(func(h *old.Home) any {
		return fieldsOf(h, "Devices").with("Handover", either(convertHandover(h.Handover)))
	})
}

func convertHandover(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	var handover old.Handover
	if err := codec.Decode(encoded, &handover); err != nil {
		return nil, err
	}
	converted, err := convert[shard.Handover](fieldsOf(&handover, "Format"))
	if err != nil {
		return nil, err
	}
	return wire.Append(nil, converted), nil
}

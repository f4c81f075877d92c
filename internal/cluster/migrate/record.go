package migrate

import (
	"northmere.example/rebound/internal/cluster/migrate/format3/record"
	old "northmere.example/rebound/internal/cluster/migrate/old/record"
)

// convertRecordRow converts a shard's row, which is a block of history or a final settlement.
func convertRecordRow(key, value []byte) ([]byte, error) {
	if old.IsSettlement(key) {
		return convertSheet(value), nil
	}
	return reencode[record.Block](value, new(old.Block))
}

func init() {
	rule(func(b *old.Block) any { return fieldsOf(b, "Number", "Index") }) // those are in the key
}

package owner

import "northmere.example/rebound/protocol"

// ModelsAsOf returns when a feeder's models last learned.
func (o *Owner) ModelsAsOf(feeder string) protocol.Instant { return o.models.AsOf(feeder) }

package protection

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Share is one feeder's part of an order's limit. Shares never change, so no failure can count one twice.
type Share struct {
	Feeder string         `wire:"1"`
	Watts  protocol.Watts `wire:"2"`
}

// LimitOn returns what an order holds a feeder's whole load under, or zero.
func (o *Order) LimitOn(feeder string) protocol.Watts {
	if i := slices.IndexFunc(o.Shares, func(s Share) bool { return s.Feeder == feeder }); i >= 0 {
		return o.Shares[i].Watts
	}
	return 0
}

// Divide returns shares of a limit in proportion to some feeders' peaks. They add up to no more than the limit.
func Divide(limit protocol.Watts, peaks []Share) []Share {
	var sum int64
	for _, peak := range peaks {
		sum += int64(peak.Watts)
	}
	shares := slices.Clone(peaks)
	for i := range shares {
		shares[i].Watts = protocol.Watts(int64(limit) * int64(peaks[i].Watts) / max(sum, 1))
	}
	return shares
}

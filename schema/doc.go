// Package schema holds the JSON types of the operator API. They are plain
// data: the dispatcher fills them, the API serves them, and clients read them.
//
// A quantity's name ends in its unit: kW, kWh, °C, minutes, seconds or percent.
// Times are RFC 3339 with an offset, on the cluster's clock. Spans include
// their first moment and exclude their last.
package schema

package shard

// PastOverrides is how many overrides the programme counted in so many home-hours of earlier cuts. The zero value is no count.
type PastOverrides struct {
	Count     int64 `wire:"1"`
	HomeHours int64 `wire:"2"`
}

package schema

// MostHomeHours bounds a count of past overrides. It is ten million homes for a thousand hours.
const MostHomeHours = 10_000_000_000

// PastOverrides is how often the programme's residents have overridden in earlier events. Promises start from that rate.
type PastOverrides struct {
	Overrides int64 `json:"overrides" minimum:"0" maximum:"10000000000" doc:"How many times a resident overrode a cut."`
	HomeHours int64 `json:"home_hours" minimum:"0" maximum:"10000000000" doc:"The homes that took part, times the hours of cut. Zero, with no overrides, means that no count is known."`

	Version Version `json:"version,omitempty" readOnly:"true"`
}

// Check returns an Invalid error for a count that cannot be right.
func (p PastOverrides) Check() error {
	switch {
	case p.Overrides < 0 || p.HomeHours < 0 || p.HomeHours > MostHomeHours:
		return Errorf(Invalid, "overrides and home_hours are whole numbers from 0 to %d", int64(MostHomeHours))
	case p.Overrides > p.HomeHours:
		return Errorf(Invalid, "%d overrides in %d home-hours is more than one a home each hour; home_hours is the homes that took part, times the hours of cut", p.Overrides, p.HomeHours)
	}
	return nil
}

// PctPerHour returns the percentage of homes that overrode in each hour of a cut, or zero if no count is known.
func (p PastOverrides) PctPerHour() float64 {
	return 100 * float64(p.Overrides) / float64(max(p.HomeHours, 1))
}

package holdout

// Portion is some or all of an event's homes, with the model's baseline for them.
type Portion struct {
	Homes      int
	BaselineKW float64
}

// ShareOf returns the portion's share of every correction to the whole event: in its report, in the live feed and in steering.
// It goes by their baselines, unless batteries have left the event with none to go by.
func (p Portion) ShareOf(whole Portion) float64 {
	const leastKWPerHome = 0.1
	if whole.BaselineKW > leastKWPerHome*float64(whole.Homes) {
		return p.BaselineKW / whole.BaselineKW
	}
	return float64(p.Homes) / float64(max(whole.Homes, 1))
}

package judge

// countOverrides counts homes from the event's start until its recovery is due to end. A district's homes drop out
// when a later event starts there, which answers for them.
func (c *conclusion) countOverrides(e *event, result *EventResult) {
	if e.homes == 0 || e.start >= c.run.End {
		return
	}
	overrode := 0
	for _, truth := range c.tally.Truths {
		d := c.districtOf(truth)
		if !e.scope.has(d) {
			continue
		}
		until := e.over() + maxRecoveryMinutes
		if next := c.nextEvent(e, d); next != nil {
			until = min(until, next.start)
		}
		homes := map[int]bool{}
		for _, o := range truth.Overrides {
			if o.At >= e.start && o.At < until {
				homes[o.Home] = true
			}
		}
		overrode += len(homes)
	}
	result.OverrodePct = measured(100 * float64(overrode) / float64(e.homes))
}

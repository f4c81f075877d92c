package openadr

import "testing"

func TestEventsOfDifferentPrioritiesAreNeverAddedUp(t *testing.T) {
	for name, c := range map[string]struct {
		start, more string
		status      int
	}{
		"higher, on its region": {evening, `"priority": 0, "targets": ["north"]`, 409},
		"none, on the fleet":    {"2027-01-18T18:29:00Z", `"priority": null`, 409},
		"the same":              {evening, `"priority": 1`, 201},
		"on another feeder":     {evening, `"priority": 0, "targets": ["oak"]`, 201},
		"straight after":        {"2027-01-18T18:30:00Z", `"priority": 0`, 201},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDispatcher(t)
			d.expect(201, "POST /events", d.event(evening, 60, `"priority": 2, "targets": ["elm"]`))
			d.expect(200, "PUT /events/1", d.event(evening, 60, `"priority": 1`))
			d.expect(c.status, "POST /events", d.event(c.start, 60, c.more))
		})
	}
}

func TestAWriteUnderWayHoldsOffOneOfAnotherPriority(t *testing.T) {
	d := newDispatcher(t)
	d.meanwhile = func() { d.expect(201, "POST /events", d.event(evening, 60, `"priority": 1`)) }
	d.expect(409, "POST /events", d.event(evening, 60, `"priority": 0`))
	d.meanwhile = func() { d.expect(201, "POST /events", d.event("2027-01-18T18:30:00Z", 60, `"priority": 0`)) }
	d.expect(409, "PUT /events/1", d.event(evening, 90, `"priority": 1`))
	d.expectCut(1, 60)

	const night = "2027-01-18T22:00:00Z"
	d.offer = 0
	d.send("POST /events", d.event(night, 60, `"priority": 1`))
	d.expect(503, "POST /events", d.event(night, 60, `"priority": 0`))
	d.expect(201, "POST /events", d.event(night, 30, `"priority": 1`))
}

func TestAnEventKeepsItsHomesFromOtherPrioritiesThroughARenaming(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60, `"priority": 1, "targets": ["elm"]`))
	d.load("mill", "oak")
	d.load("pond", "oak")
	d.expect(409, "POST /events", d.event(evening, 60, `"priority": 2, "targets": ["pond"]`))
	d.expect(201, "POST /events", d.event(evening, 60, `"priority": 2, "targets": ["oak"]`))
}

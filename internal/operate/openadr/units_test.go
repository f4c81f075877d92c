package openadr

import (
	"fmt"
	"testing"
)

func TestEverySoundWayToWriteAnEventIsTaken(t *testing.T) {
	for _, payload := range []string{payloadRelative, payloadLimit} {
		units := func(name string) string {
			return fmt.Sprintf(`"payloadDescriptors": [{"payloadType": %q, "units": %q}]`, payload, name)
		}
		const none = `"payloadDescriptors": []`
		for _, c := range []struct {
			program, event, start string
			status                int
		}{
			{none, units("kW"), evening, 201}, {units("KW"), none, evening, 201}, {none, units("KW"), "2027-01-18t17:30:00z", 201},
			{units("MW"), none, evening, 400}, {units("KW"), units("MW"), evening, 400}, {none, none, evening, 400},
		} {
			d := newDispatcher(t)
			d.expect(200, "PUT /programs/"+d.program, `{"programName": "cold snap", `+c.program+`}`)
			body := func(minutes int) string {
				return d.part(c.event, fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT%dM"}, "intervals": [{"id": 0, "payloads": [{"type": %q, "values": [900]}]}]`, c.start, minutes, payload))
			}
			if made := d.expect(c.status, "POST /events", body(60)); c.status == 201 {
				if again := d.expect(201, "POST /events", body(60)); again.ID != made.ID || made.Period.Start != evening {
					t.Errorf("%+v: it starts at %s, and a retry made %s beside %s", c, made.Period.Start, again.ID, made.ID)
				}
				d.expect(200, "PUT /events/"+made.ID, body(30))
			}
		}
	}
}

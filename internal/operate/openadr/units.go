package openadr

import (
	"encoding/json"
	"slices"
	"strings"
)

// inKW reports whether an event gives one type of payload in kW. The standard spells that KW, and people do not.
func (e eventRequest) inKW(payload string) bool {
	return slices.ContainsFunc(e.PayloadDescriptors, func(d descriptor) bool { return d.PayloadType == payload && strings.EqualFold(d.Units, "KW") })
}

func (e eventRequest) carries(payload string) bool {
	return slices.ContainsFunc(e.Intervals, func(i interval) bool {
		return slices.ContainsFunc(i.Payloads, func(p valuesMap) bool { return p.Type == payload })
	})
}

// withProgramsUnits gives a request the descriptors that it needs and that only its program has. They are copied, so that
// a later change of the program changes no event's meaning. Before is the event as it stands, or the request itself if it is new.
func (st stored) withProgramsUnits(e, before eventRequest) eventRequest {
	program, _ := st.program(before.ProgramID) // one that is missing has none
	for _, raw := range program.PayloadDescriptors {
		var d descriptor
		if json.Unmarshal(raw, &d) != nil || !d.sound(eventDescriptor) || d.PayloadType == payloadSimple {
			continue
		}
		needed := e.carries(d.PayloadType) || e.Intervals == nil && before.carries(d.PayloadType)
		if needed && !slices.ContainsFunc(e.PayloadDescriptors, func(own descriptor) bool { return own.PayloadType == d.PayloadType }) {
			e.PayloadDescriptors = append(slices.Clip(e.PayloadDescriptors), d)
		}
	}
	return e
}

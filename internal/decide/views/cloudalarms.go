package views

import (
	"fmt"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// cloudFaults has the code of each fault's alarm, and what it says of the cloud.
var cloudFaults = map[protocol.Fault]struct{ code, cause string }{
	protocol.FaultCloudDown:      {"cloud_down", "does not answer, or answers that it has failed"},
	protocol.FaultCloudLogin:     {"cloud_refuses_login", "refuses the account's credentials; give the bridge new ones"},
	protocol.FaultCloudThrottles: {"cloud_throttles", "refuses requests as too many, far under the account's allowance; ask the maker what that is"},
	protocol.FaultCloudGarbled:   {"cloud_garbled", "gives answers that cannot be read, or no sound readings"},
	protocol.FaultCloudUnknown:   {"cloud_lacks_device", "does not have the thermostat in the account; register it again, or unenrol it"},
	protocol.FaultCloudRejects:   {"cloud_rejects_hold", "refuses holds, or stores others than were written"},
	protocol.FaultBridgeStore:    {"bridge_cannot_save", "is reached through a bridge that cannot save the account's files; mend its folder"},
}

// cloudAlarms has one for each cause, since one outage can take a whole fleet.
func (r *Reader) cloudAlarms() (alarms []schema.Alarm) {
	var raised [protocol.FaultBridgeStore + 1]bool
	for slot := range grid.Slot(len(r.state.Devices)) {
		if fault := r.owner.Fault(slot); fault.InCloud() && fault != protocol.FaultCloudQuiet && !raised[fault] && r.state.Account(slot) != nil {
			raised[fault] = true
			f := cloudFaults[fault]
			alarms = append(alarms, schema.Alarm{
				ID: f.code, Code: f.code, Severity: schema.Warning,
				Message: fmt.Sprintf("The maker's cloud of device %s, and perhaps of others, %s. They get no new holds, and those that they have end on time. Their bridge's log has the details.",
					r.state.Devices[slot].ID, f.cause),
			})
		}
	}
	return alarms
}

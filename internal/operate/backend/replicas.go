package backend

import (
	"fmt"
	"strings"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/schema"
)

// replicaAlarms returns one for each server whose state has differed from others'.
func (b *Backend) replicaAlarms() (alarms []schema.Alarm) {
	for _, m := range b.Host.Node.Status().Members {
		alarm := schema.Alarm{ID: "replica_differs:" + m.Name, Code: "replica_differs", Severity: schema.Critical}
		switch said := b.Host.Description(m.ID); {
		case len(said.Strayed) > 0:
			alarm.Message = fmt.Sprintf("Within the last hour, server %s's copy of %s differed from that of a majority. It answers nothing until it has reloaded theirs. Check its memory.", m.Name, groupNames(said.Strayed))
		case len(said.Disputed) > 0 && m.Reachable:
			alarm.Message = fmt.Sprintf("Server %s's copy of %s differs from another's, and no majority agrees on one. Start any server that is down.", m.Name, groupNames(said.Disputed))
		default:
			continue
		}
		alarms = append(alarms, alarm)
	}
	return alarms
}

func groupNames(groups []replica.GroupID) string {
	names := make([]string, len(groups))
	for i, group := range groups {
		if names[i] = fmt.Sprint("shard ", group); group == host.ControlGroup {
			names[i] = "the control state"
		}
	}
	return strings.Join(names, ", ")
}

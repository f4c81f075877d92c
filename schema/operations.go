package schema

import (
	"encoding/json"
	"slices"
	"time"
)

// Role says what an operator may do.
type Role string

// These roles each include those before them.
const (
	RoleMetrics  Role = "metrics"  // reads /metrics, and nothing else
	RoleViewer   Role = "viewer"   // reads and previews
	RoleOperator Role = "operator" // runs events, acts on homes and transformers, sends feeds
	RoleAdmin    Role = "admin"    // changes the fleet, credentials, operators and the cluster
)

// These are for one job each. The OpenAPI document names the routes that they may use.
const (
	RoleFeeds   Role = "feeds"   // sends meter readings and weather
	RoleBackup  Role = "backup"  // takes encrypted backups
	RoleAgent   Role = "agent"   // answers residents
	RoleBilling Role = "billing" // is a viewer who also sets programmes and issues statements
)

// NarrowRoles lists those.
var NarrowRoles = []Role{RoleFeeds, RoleBackup, RoleAgent, RoleBilling}

// Allows reports whether r includes needed.
func (r Role) Allows(needed Role) bool {
	if r == RoleBilling {
		r = RoleViewer
	}
	order := []Role{RoleMetrics, RoleViewer, RoleOperator, RoleAdmin}
	rank := slices.Index(order, needed)
	return rank >= 0 && slices.Index(order, r) >= rank
}

// Operator is a named person or system.
type Operator struct {
	Name string `json:"name" minLength:"1" maxLength:"64"`
	Role Role   `json:"role" enum:"metrics,viewer,operator,admin,feeds,backup,agent,billing"`

	Expires time.Time `json:"expires,omitzero" doc:"When the token stops working. Absent means never."`
	Version Version   `json:"version,omitempty" readOnly:"true" doc:"Given in the list of operators."`
}

// OperatorToken is an operator with a fresh credential. The token is shown only once.
type OperatorToken struct {
	Operator
	Token string `json:"token"`
}

// Ticket signs in to the console of the server that gave it: once, within five minutes.
type Ticket struct {
	Ticket string `json:"ticket" doc:"Open the server's address followed by /#ticket= and this."`
}

// Settings are the cluster's options.
type Settings struct {
	TimeZone      string `json:"time_zone" doc:"An IANA name. The console and the CLI show times in it."`
	AlarmWebhook  string `json:"alarm_webhook,omitempty" maxLength:"2048" doc:"A URL that is sent each new alarm as JSON."`
	RetentionDays int    `json:"retention_days,omitempty" minimum:"0" maximum:"36500" doc:"How long the record is kept. Absent means for ever."`

	Version Version `json:"version,omitempty" readOnly:"true"`
}

// Freeze stops or resumes the issuing of new plans. Devices follow the plans that they hold.
type Freeze struct {
	Frozen bool   `json:"frozen" required:"false" doc:"Absent if unknown."`
	Reason string `json:"reason,omitempty" maxLength:"500"`

	Version Version `json:"version,omitempty" readOnly:"true"`
	Unknown bool    `json:"unknown,omitempty" readOnly:"true" doc:"This server is out of touch with its cluster, so frozen and reason are left out. Ask another."`
}

// MarshalJSON leaves out what is Unknown, since a program would take false for an answer.
func (f Freeze) MarshalJSON() ([]byte, error) {
	if f.Unknown {
		return json.Marshal(map[string]any{"unknown": true, "version": f.Version})
	}
	type plain Freeze
	return json.Marshal(plain(f))
}

// Status is the fleet and the cluster at a glance.
type Status struct {
	Now        time.Time `json:"now"`
	TimeZone   string    `json:"time_zone"`
	TimeUnsure bool      `json:"time_unsure,omitempty" doc:"This server is not sure of the time, so work out no start or end from now."`
	Speed      float64   `json:"speed,omitempty" doc:"How much faster than real time a simulation's clock runs."`
	Health     Health    `json:"health"`
	Freeze     Freeze    `json:"freeze"`

	ZoneOffsets []ZoneOffset `json:"zone_offsets,omitempty" doc:"The zone by this server's rules, from a year ago to two years ahead. Your own rules may be older."`

	AsOf         time.Time `json:"as_of,omitzero" doc:"When the oldest of the loads below was worked out. While shards are busy, that can be 90 seconds ago."`
	Transformers int       `json:"transformers"`
	Homes        int       `json:"homes"`
	Devices      int       `json:"devices"`
	Reporting    int       `json:"reporting" doc:"Devices that are not silent."`
	Awaited      int       `json:"awaited,omitempty" doc:"Devices that are not yet known to be reporting or silent, as just after a server has taken them over."`
	LoadKW       float64   `json:"load_kw"`
	Unheard      int       `json:"unheard,omitempty" doc:"Transformers whose part of load_kw is only forecast, since neither a meter nor a device is heard there."`
	AtRiskKW     float64   `json:"at_risk_kw"`

	Outstanding Outstanding `json:"outstanding,omitzero" doc:"What confirmed changes have yet to reach."`
}

// ZoneOffset is a time zone's offset for a span.
type ZoneOffset struct {
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	OffsetS int       `json:"offset_s" doc:"Seconds east of UTC."`
	Name    string    `json:"name" doc:"Such as EST."`
}

// Severity ranks alarms.
type Severity string

// The severities.
const (
	Warning  Severity = "warning"
	Critical Severity = "critical"
)

// Alarm is a condition that needs an operator's eye. It lasts as long as the condition.
type Alarm struct {
	ID          string    `json:"id" doc:"Stable while the condition lasts."`
	Code        string    `json:"code" doc:"The kind of condition, such as at_risk or meter_stale."`
	Severity    Severity  `json:"severity" enum:"warning,critical"`
	Feeder      string    `json:"feeder,omitempty"`
	Transformer string    `json:"transformer,omitempty"`
	Message     string    `json:"message"`
	KW          float64   `json:"kw,omitempty" doc:"By how much a limit or a promise is missed, where that is known. If it grows by a quarter and 1 kW, an acknowledged alarm is new again."`
	Since       time.Time `json:"since,omitzero"`

	AcknowledgedBy string    `json:"acknowledged_by,omitempty"`
	AcknowledgedAt time.Time `json:"acknowledged_at,omitzero"`
}

// AlarmSummary is the present alarms by feeder, at a size that does not grow with the fleet.
type AlarmSummary struct {
	Unacknowledged int          `json:"unacknowledged"`
	Feeders        int          `json:"feeders" doc:"How many have alarms. Only the most urgent are in groups."`
	Groups         []AlarmGroup `json:"groups"`
}

// AlarmGroup is the alarms of one feeder, or with none those of the cluster.
type AlarmGroup struct {
	Feeder string      `json:"feeder,omitempty"`
	Alarms int         `json:"alarms"`
	Kinds  []AlarmKind `json:"kinds"`
	Worst  []Alarm     `json:"worst" doc:"The most urgent few."`
}

// AlarmKind counts a group's alarms that have one code.
type AlarmKind struct {
	Code           string   `json:"code"`
	Severity       Severity `json:"severity" enum:"warning,critical"`
	Alarms         int      `json:"alarms"`
	Unacknowledged int      `json:"unacknowledged"`
}

package schema

import "time"

// Fleet sums up what is enrolled.
type Fleet struct {
	Transformers int      `json:"transformers"`
	Homes        int      `json:"homes"`
	Devices      int      `json:"devices"`
	Feeders      []Feeder `json:"feeders"`
}

// Feeder sums up one feeder.
type Feeder struct {
	Name         string `json:"name"`
	Region       string `json:"region,omitempty"`
	Transformers int    `json:"transformers"`
	Homes        int    `json:"homes"`
}

// ImportResult says what a fleet import changed, or would change. Rows that
// the files do not mention stay as they are.
type ImportResult struct {
	DryRun       bool `json:"dry_run,omitempty"`
	Transformers Diff `json:"transformers"`
	Homes        Diff `json:"homes"`
	Devices      Diff `json:"devices"`

	Changes []RowChange `json:"changes,omitempty" doc:"The first 100 rows that differ from the enrolled ones."`
}

// Diff counts one table's rows by what an import does to them.
type Diff struct {
	Added     int `json:"added"`
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
}

// RowChange describes one changed row.
type RowChange struct {
	Table  string `json:"table"`
	ID     string `json:"id"`
	Change string `json:"change"`
}

// Accepted counts the readings that a feed or a history import took.
type Accepted struct {
	DryRun   bool `json:"dry_run,omitempty"`
	Readings int  `json:"readings"`
}

// MeterReading is a transformer's mean load over the interval that ended at End.
type MeterReading struct {
	Transformer string    `json:"transformer" minLength:"1"`
	End         time.Time `json:"end"`
	IntervalS   int       `json:"interval_s" minimum:"1" maximum:"3600"`
	LoadKW      float64   `json:"load_kw" minimum:"-100000" maximum:"100000"`
}

// Weather is a zone's outdoor temperature, observed or forecast. It replaces
// what was known from its first point to its last.
type Weather struct {
	Zone   string        `json:"zone" minLength:"1"`
	Points []Temperature `json:"points" minItems:"1"`
}

// Temperature is the outdoor temperature at one moment.
type Temperature struct {
	At       time.Time `json:"at"`
	OutdoorC float64   `json:"outdoor_c" minimum:"-70" maximum:"60"`
}

// CredentialsRequest selects devices: those listed, or else all in the scope.
type CredentialsRequest struct {
	Devices []string `json:"devices,omitempty"`
	Scope   Scope    `json:"scope,omitempty"`
}

// Credential is a device's MQTT user name and password.
type Credential struct {
	Device   string `json:"device"`
	Password string `json:"password"`
}

package schema

import (
	"slices"
	"time"
)

// Fleet sums up what is enrolled.
type Fleet struct {
	Transformers int      `json:"transformers"`
	Homes        int      `json:"homes"`
	Devices      int      `json:"devices"`
	Feeders      []Feeder `json:"feeders"`
}

// HomesIn counts the enrolled homes in a scope.
func (f Fleet) HomesIn(scope Scope) int {
	homes := 0
	for _, feeder := range f.Feeders {
		if f.Selects(scope, feeder) {
			homes += feeder.Homes
		}
	}
	return homes
}

// Selects reports whether a scope takes in one of the feeders.
func (f Fleet) Selects(scope Scope, feeder Feeder) bool {
	return len(scope) == 0 || slices.Contains(scope, feeder.Name) || slices.Contains(scope, feeder.Region) || f.namesSubstation(scope, feeder.Substation)
}

// namesSubstation reports whether a scope has a substation's name, and no region or feeder has that too.
func (f Fleet) namesSubstation(scope Scope, name string) bool {
	return name != "" && slices.Contains(scope, name) && !slices.ContainsFunc(f.Feeders, func(other Feeder) bool { return other.Name == name || other.Region == name })
}

// Feeder sums up one feeder.
type Feeder struct {
	Name         string `json:"name"`
	Region       string `json:"region,omitempty"`
	Substation   string `json:"substation,omitempty"`
	Transformers int    `json:"transformers"`
	Homes        int    `json:"homes"`
}

// ImportOptions say how to read imported CSV files.
type ImportOptions struct {
	DryRun  bool     `query:"dry_run" doc:"Check and compare, and change nothing."`
	Confirm bool     `query:"confirm" doc:"Go ahead with an import that looks like a mistake. Its refusal, or its dry run, says why it does."`
	Map     []string `query:"map,explode" doc:"table.column=Header takes a column from under another header."`
	Set     []string `query:"set,explode" doc:"table.column=value fills a column that the file lacks."`
	Unit    []string `query:"unit,explode" doc:"table.column=unit gives a column's unit, such as kWh, W or F, where its header does not."`

	TimeZone  string `query:"time_zone" doc:"For times without an offset: an IANA name, or an offset such as -05:00."`
	DateOrder string `query:"date_order" enum:"mdy,dmy" doc:"For dates such as 01/02/2027."`
	Decimal   string `query:"decimal" enum:"point,comma" doc:"For numbers such as 1,250."`
}

// ImportResult says what a fleet import changed, or would change. Rows that
// the files do not mention stay as they are.
type ImportResult struct {
	DryRun       bool `json:"dry_run,omitempty"`
	Transformers Diff `json:"transformers"`
	Homes        Diff `json:"homes"`
	Devices      Diff `json:"devices"`

	Changes []RowChange `json:"changes,omitempty" doc:"The first 100 rows that differ from the enrolled ones."`

	Overruled     int         `json:"overruled,omitempty" doc:"Rows of the files that an operator's correction overrules."`
	OverruledRows []RowChange `json:"overruled_rows,omitempty" doc:"The first 100 of them, each with what stays in force."`

	SkippedRows []RowChange `json:"skipped_rows,omitempty" doc:"The first 100 rows that were skipped, each with the reason."`

	NeedsConfirming *NeedsConfirming `json:"needs_confirming,omitempty" doc:"Why the import is refused unless it is confirmed."`

	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	Notes          []string `json:"notes,omitempty" doc:"Rows of the files that were skipped or combined as they were read."`
}

// Diff counts one table's rows by what an import does to them.
type Diff struct {
	Added     int `json:"added"`
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	Removed   int `json:"removed,omitempty"`
	Skipped   int `json:"skipped,omitempty"`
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
	Readings int  `json:"readings" doc:"How many were used."`

	Skipped int      `json:"skipped,omitempty" doc:"How many were not."`
	Unused  []Unused `json:"unused,omitempty" doc:"Why, for the first 1,000 sources and reasons."`

	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	Notes          []string `json:"notes,omitempty" doc:"Rows of the files that were skipped as they were read."`
}

// MeterReading is a transformer's mean load over the interval that ended at End.
type MeterReading struct {
	Transformer string    `json:"transformer" minLength:"1"`
	End         time.Time `json:"end"`
	IntervalS   int       `json:"interval_s" minimum:"1" maximum:"3600"`
	LoadKW      float64   `json:"load_kw"`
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

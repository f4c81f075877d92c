package schema

import "time"

// SourceKind is a kind of thing that sends the dispatcher data.
type SourceKind string

// The kinds of source.
const (
	SourceMeter   SourceKind = "meter"
	SourceHistory SourceKind = "history"
	SourceHouses  SourceKind = "house_meters"
	SourceWeather SourceKind = "weather"
	SourceDevice  SourceKind = "device"
)

// SourceState says how far a doubted source is still used.
type SourceState string

// The states of a source that is not trusted.
const (
	SourceSuspect  SourceState = "suspect"
	SourceSetAside SourceState = "set_aside"
)

// Source is a meter, a transformer's history, a weather zone or a device whose data is doubted.
type Source struct {
	Kind        SourceKind  `json:"kind" enum:"meter,history,house_meters,weather,device"`
	ID          string      `json:"id" doc:"The transformer, weather zone or device."`
	Feeder      string      `json:"feeder,omitempty"`
	Transformer string      `json:"transformer,omitempty"`
	Home        string      `json:"home,omitempty"`
	State       SourceState `json:"state" enum:"suspect,set_aside" doc:"A suspect source is used only where it errs the safe way. One set aside teaches nothing."`
	Reason      string      `json:"reason" doc:"A code, such as reversed or frozen."`
	Message     string      `json:"message"`
	NextStep    string      `json:"next_step,omitempty" doc:"How it comes to be trusted again."`
	Since       time.Time   `json:"since"`
	CostKW      float64     `json:"cost_kw" doc:"An estimate of the headroom or the cut that is given up for the doubt."`
}

// QualityQuery selects doubted sources.
type QualityQuery struct {
	Kind  SourceKind `query:"kind" enum:"meter,history,house_meters,weather,device" json:",omitempty"`
	Scope Scope      `query:"scope,explode" doc:"Feeders or regions. The default is all."`
	Limit int        `query:"limit" minimum:"0" maximum:"100000" doc:"How many to list. The default is 100."`
}

// Quality is the one view of data quality.
type Quality struct {
	AsOf    time.Time     `json:"as_of"`
	Kinds   []KindQuality `json:"kinds" doc:"Totals over the scope, whatever is listed."`
	Sources []Source      `json:"sources" doc:"The doubted sources, the costliest first."`

	Incomplete int `json:"shards_missing,omitempty" doc:"Shards that did not answer, and whose sources are left out."`
}

// KindQuality counts the sources of one kind by their state.
type KindQuality struct {
	Kind     SourceKind `json:"kind" enum:"meter,history,house_meters,weather,device"`
	Trusted  int        `json:"trusted"`
	Suspect  int        `json:"suspect"`
	SetAside int        `json:"set_aside"`
	CostKW   float64    `json:"cost_kw"`
}

// MaxUnused bounds the list in an answer to a feed or an import.
const MaxUnused = 1000

// Unused is the readings of one source that a feed or an import sent, and that were not used for one reason.
type Unused struct {
	ID       string `json:"id" doc:"The transformer or weather zone."`
	Readings int    `json:"readings"`
	Reason   string `json:"reason" doc:"A code, such as unknown_transformer or ahead."`
	Message  string `json:"message"`
}

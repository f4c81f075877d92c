package schema

import "time"

// WearQuery selects a period for the report on transformers' wear.
type WearQuery struct {
	From   time.Time `query:"from" doc:"The default is 180 days before the end. It moves back to a multiple of six hours, in UTC."`
	Until  time.Time `query:"until" doc:"The default is now. It moves on likewise."`
	Feeder string    `query:"feeder"`
	Limit  int       `query:"limit" minimum:"0" maximum:"1000000" doc:"How many to list, the worst first. The default is all."`
}

// WearReport ranks transformers by what they have borne.
type WearReport struct {
	From         time.Time `json:"from"`
	Until        time.Time `json:"until"`
	Transformers int       `json:"transformers"`
	Unread       int       `json:"unread" doc:"Those with no meter reading in the period. They are not listed."`
	Over         int       `json:"over" doc:"Those that passed their limit."`
	List         []Wear    `json:"list" doc:"By loss of life, and then by time over the limit."`
}

// Wear is what one transformer has borne, by its meter's quarter-hours.
type Wear struct {
	Transformer string  `json:"transformer"`
	Feeder      string  `json:"feeder"`
	NameplateKW float64 `json:"nameplate_kw"`
	LimitKW     float64 `json:"limit_kw" doc:"Its limit now. Each quarter-hour is judged by the limit that it had then."`

	ReadHours       float64   `json:"read_hours" doc:"How much of the period its meter covered. The rest counts for nothing."`
	OverHours       float64   `json:"over_hours"`
	LossOfLifeHours float64   `json:"loss_of_life_hours" doc:"Hours of rated life used. At rated load and 20 °C, that is one each hour."`
	PeakKW          float64   `json:"peak_kw"`
	PeakAt          time.Time `json:"peak_at"`
	NeededKW        float64   `json:"needed_kw" doc:"The least nameplate that would have carried every quarter-hour in that weather, ageing no faster than rated. If it is under nameplate_kw, a higher limit would do."`
}

// WearRow is a row of the export, with the period that its figures truly cover.
type WearRow struct {
	Wear
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

package openadr

import (
	"encoding/json"
	"fmt"
	"time"
)

// These types follow the standard's schemas. Parts that are only handed back stay raw.

type metadata struct {
	ID         string    `json:"id"`
	Created    time.Time `json:"createdDateTime"`
	Modified   time.Time `json:"modificationDateTime"`
	ObjectType string    `json:"objectType"`
}

type programRequest struct {
	Name               string            `json:"programName"`
	Period             *period           `json:"intervalPeriod,omitempty"`
	Descriptions       []json.RawMessage `json:"programDescriptions,omitempty"`
	PayloadDescriptors []json.RawMessage `json:"payloadDescriptors,omitempty"`
	Attributes         []valuesMap       `json:"attributes,omitempty"`
	Targets            []string          `json:"targets,omitempty"`
}

type program struct {
	metadata
	programRequest
}

type eventRequest struct {
	ProgramID          string            `json:"programID"`
	Name               string            `json:"eventName,omitempty"`
	Duration           string            `json:"duration,omitempty"`
	Priority           *uint             `json:"priority,omitempty"`
	Targets            []string          `json:"targets,omitempty"`
	ReportDescriptors  []json.RawMessage `json:"reportDescriptors,omitempty"`
	PayloadDescriptors []descriptor      `json:"payloadDescriptors,omitempty"`
	Period             *period           `json:"intervalPeriod,omitempty"`
	Intervals          []interval        `json:"intervals,omitempty"`
}

type event struct {
	metadata
	eventRequest
}

type report struct {
	metadata
	EventID            string       `json:"eventID"`
	ClientID           string       `json:"clientID"`
	ClientName         string       `json:"clientName"`
	Name               string       `json:"reportName"`
	PayloadDescriptors []descriptor `json:"payloadDescriptors"`
	Resources          []resource   `json:"resources"`
}

type resource struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
}

// descriptor is an event's or a report's payload descriptor.
type descriptor struct {
	ObjectType  string `json:"objectType"`
	PayloadType string `json:"payloadType"`
	ReadingType string `json:"readingType,omitempty"`
	Units       string `json:"units,omitempty"`
	Currency    string `json:"currency,omitempty"`
}

type period struct {
	Start          string `json:"start,omitempty"`
	Duration       string `json:"duration,omitempty"`
	RandomizeStart string `json:"randomizeStart,omitempty"`
}

type interval struct {
	ID       int32       `json:"id"`
	Period   *period     `json:"intervalPeriod,omitempty"`
	Payloads []valuesMap `json:"payloads"`
}

type valuesMap struct {
	Type   string `json:"type"`
	Values []any  `json:"values"`
}

func periodOf(start time.Time, length time.Duration) *period {
	return &period{Start: start.UTC().Format(time.RFC3339), Duration: fmt.Sprintf("PT%.0fM", length.Minutes())}
}

func payloadOf(payloadType string, value float64) valuesMap {
	return valuesMap{payloadType, []any{value}}
}

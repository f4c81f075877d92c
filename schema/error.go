package schema

import (
	"errors"
	"fmt"
	"strings"
)

// Code classifies an Error. Only Unavailable is worth retrying unchanged.
type Code string

// The codes.
const (
	Invalid         Code = "invalid"         // the request must change
	Unauthenticated Code = "unauthenticated" // no credential, or an unknown one
	Forbidden       Code = "forbidden"       // the operator's role is too low
	NotFound        Code = "not_found"
	Conflict        Code = "conflict"    // the present state rules the request out
	Unconfirmed     Code = "unconfirmed" // it looks like a mistake; if it is meant, repeat it with confirm=true
	TooLarge        Code = "too_large"
	Unavailable     Code = "unavailable" // no majority or owner answered; a change may yet take effect
	Internal        Code = "internal"
)

// Error is a failure in words meant for a person: what was wrong and what to do.
type Error struct {
	Code    Code       `json:"code"`
	Message string     `json:"message"`
	Rows    []RowError `json:"rows,omitempty" doc:"The first faulty rows of an import."`
}

// The tables that can be imported.
const (
	TableTransformers  = "transformers"
	TableHomes         = "homes"
	TableDevices       = "devices"
	TableMeterHistory  = "meter_history"
	TableDeviceHistory = "device_history"
	TableWeather       = "weather"
)

// MaxRowErrors bounds Error.Rows.
const MaxRowErrors = 100

// RowError is a fault in one imported row. The dispatcher names the row by
// Table and ID, and the API adds the line that it came from.
type RowError struct {
	Table   string `json:"table"`
	Line    int    `json:"line,omitempty"`
	ID      string `json:"id,omitempty"`
	Message string `json:"message"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Error returns the message, and a line for each faulty row.
func (e *Error) Error() string {
	var text strings.Builder
	text.WriteString(e.Message)
	for _, row := range e.Rows {
		text.WriteString("\n  " + row.Table)
		if row.Line > 0 {
			fmt.Fprintf(&text, ", line %d", row.Line)
		}
		if row.ID != "" {
			fmt.Fprintf(&text, " (%s)", row.ID)
		}
		text.WriteString(": " + row.Message)
	}
	return text.String()
}

// CodeOf returns the code of the Error in err's chain, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// Package public numbers the fields of the public packages' types, which carry no
// wire tags themselves. Wherever a message holds such a type, its stand-in here codes it.
package public

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Step stands in for protocol.Step.
type Step protocol.Step

// Note stands in for protocol.Note.
type Note protocol.Note

// Call stands in for schema.Call.
type Call schema.Call

// Limit stands in for schema.Limit.
type Limit schema.Limit

// Error stands in for schema.Error.
type Error schema.Error

// RowError stands in for schema.RowError.
type RowError schema.RowError

// Operator stands in for schema.Operator.
type Operator schema.Operator

// Settings stands in for schema.Settings.
type Settings schema.Settings

// Freeze stands in for schema.Freeze.
type Freeze schema.Freeze

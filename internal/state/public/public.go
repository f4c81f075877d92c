// Package public numbers the fields of the public packages' types, which carry no
// wire tags themselves. Wherever a message holds such a type, its stand-in here codes it.
package public

import (
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Step stands in for protocol.Step.
//
//wire:fields From=1 Watts=2
type Step protocol.Step

// Fallback stands in for protocol.Fallback.
//
//wire:fields Wait=1 On=2 Period=3 Until=4
type Fallback protocol.Fallback

// Note stands in for protocol.Note.
//
//wire:fields Number=1 Kind=2 At=3 Plan=4 Until=5
type Note protocol.Note

// Call stands in for schema.Call.
//
//wire:fields RequestID=1 Name=2 Scope=3 Start=4 DurationMin=5 AskKWPerHome=6 MinKWPerHome=7 ReboundCeilingPct=8 AskKW=9 MinKW=10 ShownKW=180 AllAvailable=800,needs5 Shape=950,needs5 NoHoldout=3300,since7
type Call schema.Call

// AskStep stands in for schema.AskStep.
//
//wire:fields ForMin=1 AskKWPerHome=2 AskKW=3
type AskStep schema.AskStep

// Amendment stands in for schema.Amendment.
//
//wire:fields Start=1 DurationMin=2 AskKWPerHome=3 AskKW=4 Shape=5 MinKWPerHome=6 MinKW=7
type Amendment schema.Amendment

// Limit stands in for schema.Limit.
//
//wire:fields Transformer=1 Feeder=2 AskedKW=3 OfferedKW=4 Reason=5 Detail=6
type Limit schema.Limit

// LoadPoint stands in for schema.LoadPoint.
//
//wire:fields At=1 BaselineKW=2 PredictedKW=3
type LoadPoint schema.LoadPoint

// Error stands in for schema.Error.
//
//wire:fields Code=1 Message=2 Rows=3
type Error schema.Error

// RowError stands in for schema.RowError.
//
//wire:fields Table=1 Line=2 ID=3 Message=4
type RowError schema.RowError

// Operator stands in for schema.Operator.
//
//wire:fields Name=1 Role=2 Expires=- Version=-
type Operator schema.Operator

// Settings stands in for schema.Settings.
//
//wire:fields TimeZone=1 AlarmWebhook=2 RetentionDays=3 Version=-
type Settings schema.Settings

// Freeze stands in for schema.Freeze.
//
//wire:fields Frozen=1 Reason=2 Version=- Unknown=-
type Freeze schema.Freeze

// Unused stands in for schema.Unused.
//
//wire:fields ID=1 Readings=2 Reason=3 Message=4
type Unused schema.Unused

// SignOn stands in for schema.SignOn.
//
//wire:fields Issuer=1 ClientID=2 ClientSecret=3 CAPEM=4 Scopes=5 NameClaim=6 GroupsClaim=7 Roles=8 SessionHours=9 Sessions=- Version=-
type SignOn schema.SignOn

// GroupRole stands in for schema.GroupRole.
//
//wire:fields Group=1 Role=2
type GroupRole schema.GroupRole

// Settlement stands in for schema.Settlement, as a section stores it. Its account has the event and the feeder, and the rest comes later.
//
//wire:fields Event=- Home=1 Transformer=2 Feeder=- BaselineKWh=3 ActualKWh=4 OtherEventsKWh=5 UnearnedKWh=6 PooledKWh=7 HoldoutKWh=- ReductionKWh=8 ReboundKWh=9 RestsOn=10 Overrode=11 Unconfirmed=12 Final=- HeldFor=13 HeldKWh=14 Ruling=-
type Settlement schema.Settlement

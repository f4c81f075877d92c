// Package estimate tells a utility what its own fleet would give, from its import files alone.
//
// It gives every home a house and equipment, fits those to whatever history there is, and plays the
// coldest days in virtual time: once with the product's planner and ledger, and once with each of two plain
// programmes. docs/estimate.md is the manual, and journal/estimate.md has the reasons.
package estimate

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// DefaultSample keeps an estimate of any fleet to about ten minutes on eight cores.
const DefaultSample = 20_000

// Terms say what to estimate.
type Terms struct {
	// Zone is the fleet's time zone, which must have an IANA name.
	Zone *time.Location
	// Scope, if not empty, names the feeders and regions to keep to.
	Scope []string

	// EnrolmentPct is the share of all homes that are enrolled. If it is zero, those with devices are, if any have.
	EnrolmentPct float64
	// Mix is the equipment of enrolled homes that have no devices in the files, and OtherMix that of the other homes. Either may be nil.
	Mix, OtherMix Mix
	// Cooling and HeatPumps, if not empty, say how the homes with no history are built.
	Cooling   Cooling
	HeatPumps HeatPumps
	// LockoutC, if not nil, is the outdoor temperature below which single-speed heat pumps with strips use only those.
	LockoutC *float64
	// SensorStepC, if not nil, is the step in which thermostats read. Otherwise any history shows it.
	SensorStepC *float64
	// These percentages of enrolled homes are reached through a hub, and by timed holds through a maker's cloud. The rest speak the protocol.
	HubPct, CloudPct float64
	// AllMetered gives every transformer a live meter, and not only those that have a history.
	AllMetered bool

	// Dates are the days to play. If there are none, the Days coldest are played.
	Dates []time.Time
	Days  int
	// Each cut starts at a time of day, Notice after its call.
	Start, Length, Notice time.Duration
	// AskKWPerHome is zero to ask for all that is available.
	AskKWPerHome float64
	// CeilingPct, if not zero, is each feeder's limit in recovery, against its peak with no event.
	CeilingPct float64
	// Protect keeps every transformer under a protection order as well.
	Protect bool

	Prices Prices
	// Sample is about how many homes are played at most. One that is not enrolled counts as a quarter.
	Sample int
	Seed   int64
}

// Progress is told what is being done, and the share of it that is done. Calls do not overlap.
type Progress func(doing string, done float64)

// Fault is a mistake in the files or the terms, where any other error is the program's.
type Fault struct{ error }

func (f Fault) Unwrap() error { return f.error }

func faultf(format string, args ...any) error { return Fault{fmt.Errorf(format, args...)} }

// english writes numbers with thousands marks.
var english = message.NewPrinter(language.English)

// Make works out an estimate. The same files and terms give the same one on any number of cores.
func Make(ctx context.Context, files *Files, terms Terms, progress Progress) (*Estimate, error) {
	f, err := newFleet(files, &terms)
	if err != nil {
		return nil, err
	}
	days, err := f.chooseDays()
	if err != nil {
		return nil, err
	}
	groups := f.sample()
	if err := f.fit(ctx, files, playedIn(groups), progress); err != nil {
		return nil, err
	}
	trials, batches := f.trials(days), batchesOf(groups)
	programmes, err := f.plainProgrammes(ctx, groups, batches, days[0], progress)
	if err != nil {
		return nil, err
	}
	if err := f.play(ctx, batches, trials, programmes, progress); err != nil {
		return nil, err
	}
	return f.conclude(groups, trials, programmes), nil
}

// Package estimate holds the made-up utility that 'rebound estimate' uses when it is given no files.
package estimate

import "embed"

// TimeZone is the sample's.
const TimeZone = "America/New_York"

// Files holds the sample, with a file for each table that is named after it.
//
//go:embed *.csv
var Files embed.FS

// Package localtime turns what a wall clock shows into a moment, without
// guessing on the days that have 23 or 25 hours.
package localtime

import (
	"fmt"
	"strings"
	"time"
)

// Moments returns, in order, those at which clocks in zone show the date and time that wall has in UTC: none, one or two.
func Moments(wall time.Time, zone *time.Location) (found []time.Time) {
	// The offsets a day either side are the only ones that can apply.
	for _, side := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(side).In(zone).Zone()
		at := wall.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, actual := at.Zone(); actual == offset && (len(found) == 0 || !found[0].Equal(at)) {
			found = append(found, at)
		}
	}
	return found
}

// Resolve returns the only one of Moments. Its error continues a sentence about the time.
func Resolve(wall time.Time, zone *time.Location) (time.Time, error) {
	found := Moments(wall, zone)
	switch len(found) {
	case 0:
		return time.Time{}, fmt.Errorf("does not exist in %s, whose clocks go forward then; correct it or add its offset", zone)
	case 1:
		return found[0], nil
	}
	return time.Time{}, fmt.Errorf("happens twice in %s, whose clocks go back then; add its offset, %s or %s",
		zone, found[0].Format("-07:00"), found[1].Format("-07:00"))
}

// Wall returns the date and time that clocks in zone show at a moment, as a time in UTC. Days can be added to that with no change of clocks in the way.
func Wall(at time.Time, zone *time.Location) time.Time {
	_, offset := at.In(zone).Zone()
	return at.UTC().Add(time.Duration(offset) * time.Second)
}

// StartOfDay returns the first moment in zone that has the date which midnight has in UTC. Where clocks change at midnight, a day has two or none.
func StartOfDay(midnight time.Time, zone *time.Location) time.Time { return Reached(midnight, zone) }

// Reached returns the first moment at which clocks in zone show wall or a later time. For a time that they skip, that is when they change.
func Reached(wall time.Time, zone *time.Location) time.Time {
	if found := Moments(wall, zone); len(found) > 0 {
		return found[0]
	}
	_, change := wall.Add(-24 * time.Hour).In(zone).ZoneBounds()
	return change
}

// Lettered returns the fixed offset that zone means by letters such as CST in the years around a time, or nil. Several zones share most letters.
func Lettered(letters string, around time.Time, zone *time.Location) *time.Location {
	for _, months := range []int{0, -3, 3, -6, 6, -9, 9, -12, 12, -18, 18} { // a country may skip a winter's change
		if name, offset := around.AddDate(0, months, 0).In(zone).Zone(); strings.EqualFold(name, letters) {
			return time.FixedZone(name, offset)
		}
	}
	return nil
}

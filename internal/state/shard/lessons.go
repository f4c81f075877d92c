package shard

import (
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Imports are saved as part of the models, which the correction of a wrong time leaves behind. So while the time is unproven, or has been stepped back, they are also kept as they came.

// lessonRoom bounds the bytes of those in a shard.
const lessonRoom = 16 << 20

// Lesson keeps an import until the time at which it was learned is proven. Only an owner makes one.
//
//wire:kind 1201 needs6
type Lesson struct {
	At      protocol.Instant `wire:"1"`
	Request []byte           `wire:"2"`
}

// MayStepBack reports whether so much unproven time could leave a save behind.
func MayStepBack(unproven protocol.Millis) bool { return unproven > leap }

// LeftBehind reports whether an owner of now may have gone on from a save that lacks it.
func (l *Lesson) LeftBehind(now protocol.Instant) bool {
	return l.At > now.Add(protocol.OneMinute) || l.At < now.Add(-leap)
}

func (l *Lesson) apply(a *applier) error {
	size := len(l.Request)
	for _, kept := range a.Lessons {
		size += len(kept.Request)
	}
	if size > lessonRoom {
		return schema.Errorf(schema.Unavailable, "no more readings can be kept safe while the time may yet be corrected; try again later, or if it is unproven, confirm it with 'rebound cluster set-time'")
	}
	a.Lessons = append(a.Lessons, *l)
	return nil
}

// Relearned says that the lessons which were left behind are in the saved models again. Only an owner makes one.
//
//wire:kind 1202 needs6
type Relearned struct {
	At protocol.Instant `wire:"1"`
}

func (r *Relearned) apply(a *applier) error {
	for i := range a.Lessons {
		a.Lessons[i].At = r.At
	}
	return nil
}

// sweepLessons drops them once the time is proven. Until then they keep up with the saves that have them.
func (a *applier) sweepLessons(unproven protocol.Millis) {
	if len(a.Lessons) == 0 || slices.ContainsFunc(a.Lessons, func(l Lesson) bool { return l.LeftBehind(a.at) }) {
		return
	}
	if !MayStepBack(unproven) && !a.MayReturn(a.at) {
		a.Lessons = nil
	}
	for i := range a.Lessons {
		a.Lessons[i].At = max(a.Lessons[i].At, a.at)
	}
}

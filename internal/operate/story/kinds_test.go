package story_test

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/story"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestOnlyAHeaterIsSaidToRunForAColdHouse(t *testing.T) {
	for kind := grid.Kind(1); kind < grid.Kinds; kind++ {
		teller := story.Teller{Zone: eastern, Devices: []schema.DeviceState{{ID: "D", Kind: kind.String()}}}
		note := &protocol.Note{Kind: protocol.NoteFloorRun, At: protocol.InstantOf(timeAt(0))}
		text := teller.Line(schema.Entry{At: timeAt(0), Device: "D", Note: note}).Text
		if strings.Contains(text, "device D") || strings.Contains(text, "house cooled") != kind.Warms() {
			t.Errorf("a %s: %s", kind, text)
		}
	}
}

func TestAPausedCarsSummaryGivesItsDeadline(t *testing.T) {
	charger := schema.DeviceState{
		ID: "D", Kind: "car_charger", Mode: protocol.ModePlan,
		Car: &schema.Car{State: "wants", Due: timeAt(360)}, Course: schema.Course{Held: true, FreeFrom: timeAt(300)},
	}
	const want = "The car charger is paused now. It runs normally from 05:00 EST. Whatever the plan, it charges in time for the car to be full by 06:00 EST."
	if got := (story.Teller{Zone: eastern, Devices: []schema.DeviceState{charger}}).Summary(charger, timeAt(0)); got != want {
		t.Errorf("got %q", got)
	}
}

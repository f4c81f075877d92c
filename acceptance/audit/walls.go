package audit

import (
	"time"

	"northmere.example/rebound/protocol"
)

// Wall is a thermostat that the hub's own program drove, and what the manual says that it should have shown.
type Wall struct {
	Device    string
	Settings  []Setting
	Due       []Due
	Overrides int // that its resident made
}

// Setting is a setpoint from some moment on.
type Setting struct {
	At time.Time
	C  float64
}

// Due bounds a setpoint for a time.
type Due struct {
	Span
	LeastC, MostC float64
	When          string
}

func (v *Verdict) checkWalls(h *History) {
	records := h.recordsByDevice()
	for _, wall := range h.Walls {
		for i, setting := range wall.Settings {
			until := h.Ended
			if i+1 < len(wall.Settings) {
				until = wall.Settings[i+1].At
			}
			for _, due := range wall.Due {
				if setting.At.Before(due.Until) && until.After(due.From) {
					v.expect(due.LeastC <= setting.C && setting.C <= due.MostC, Hubs, "%s was set to %g °C from %s until %s, and should have %g to %g %s",
						wall.Device, setting.C, setting.At.Format(time.TimeOnly), until.Format(time.TimeOnly), due.LeastC, due.MostC, due.When)
				}
			}
		}
		overrides := 0
		for _, entry := range records[wall.Device] {
			if entry.Note != nil && entry.Note.Kind == protocol.NoteOverride {
				overrides++
			}
		}
		v.expect(overrides == wall.Overrides, Record, "%s was overridden %d times, and the record has %d", wall.Device, wall.Overrides, overrides)
	}
}

package driver

import (
	"slices"
	"strings"
)

// The names that thermostats give to following their schedules, and to a setpoint that outranks them.
var (
	scheduled = []string{"schedule", "run schedule", "program", "programming", "auto", "none"}
	manual    = []string{"manual", "hold", "permanent hold", "temporary hold", "temporary", "temp"}
)

// PresetOf returns Reading.Preset for a device's own names.
func PresetOf(mode, preset string) string { return mode + "/" + preset }

// SplitPreset undoes PresetOf.
func SplitPreset(both string) (mode, preset string) {
	mode, preset, _ = strings.Cut(both, "/")
	return mode, preset
}

// EndsSchedule reports whether a change of Reading.Preset is from a thermostat's schedule to a manual hold.
// Presets such as Sleep do not count, since to choose one again could keep a home at its temperature for good.
func EndsSchedule(from, to string) bool {
	oldMode, was := SplitPreset(strings.ToLower(from))
	mode, is := SplitPreset(strings.ToLower(to))
	held := slices.Contains(scheduled, was) && slices.Contains(manual, is)
	return oldMode == mode && held || oldMode == "auto" && mode == "heat" && (held || was == is)
}

package world

import (
	"cmp"
	"strconv"
	"strings"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// Device numbers a device within the world: twice its home's number, plus one for a battery, with a heater's room above roomShift.
// A tank and a charger have numbers that no room has.
type Device int64

const (
	roomShift             = 32
	tankRoom, chargerRoom = 100, 101
)

// heaterOf returns the number of the heating device in one of a home's rooms.
func heaterOf(home, room int) Device { return Device(2*home) + Device(room)<<roomShift }

// batteryOf returns the number of a home's battery.
func batteryOf(home int) Device { return Device(2*home + 1) }

func tankOf(home int) Device { return heaterOf(home, tankRoom) }

func chargerOf(home int) Device { return heaterOf(home, chargerRoom) }

// Home returns the number of the device's home.
func (d Device) Home() int { return int(uint32(d) / 2) }

func (d Device) room() int { return int(d >> roomShift) }

// IsBattery reports whether the device is one.
func (d Device) IsBattery() bool { return d%2 == 1 }

// IsHeater reports whether the device heats a room.
func (d Device) IsHeater() bool { return !d.IsBattery() && d.room() < tankRoom }

// ID returns the device's name in the enrolment data.
func (d Device) ID() string {
	switch {
	case d.IsBattery():
		return HomeID(d.Home()) + "-battery"
	case d.room() == tankRoom:
		return HomeID(d.Home()) + "-tank"
	case d.room() == chargerRoom:
		return HomeID(d.Home()) + "-car"
	case d.room() > 0:
		return HomeID(d.Home()) + "-heat" + strconv.Itoa(d.room()+1)
	}
	return HomeID(d.Home()) + "-heat"
}

// ParseDevice is the inverse of Device.ID.
func ParseDevice(id string) (Device, bool) {
	number, kind, _ := strings.Cut(strings.TrimPrefix(id, "h"), "-")
	home, err := strconv.Atoi(number)
	switch kind {
	case "battery":
		return batteryOf(home), err == nil
	case "tank":
		return tankOf(home), err == nil
	case "car":
		return chargerOf(home), err == nil
	}
	digits, heats := strings.CutPrefix(kind, "heat")
	room, roomErr := strconv.Atoi(cmp.Or(digits, "1"))
	return heaterOf(home, room-1), err == nil && roomErr == nil && heats
}

// HomeID returns a home's name in the enrolment data.
func HomeID(home int) string { return "h" + strconv.Itoa(home) }

// TransformerID returns a transformer's name in the enrolment data.
func TransformerID(transformer int) string { return "t" + strconv.Itoa(transformer) }

// ParseTransformer is the inverse of TransformerID.
func ParseTransformer(id string) (int, bool) { return scenario.ParseTransformer(id) }

package intake

import "slices"

// What can be wrong with a device.
const (
	DeviceCoarseSensor Reason = iota + 80
	DeviceCoarseCounter
	DeviceFahrenheit
	DeviceEstimatesPower
	DeviceWrongNameplate
	DeviceWildPower
	DeviceWildCounter
	DeviceOtherProgramme
	DeviceStuckSensor
	DeviceNoTemperature
	DeviceNotHeating
	DeviceIgnoresPlans
	DeviceUnmeasured
	DeviceWrongClock
	DeviceOverRating // only of readings in a history
	DeviceOffsetSensor
	DeviceAveragedPower
	DeviceSharedMeter
	DeviceForeignSetpoint
	DeviceNoMeter
	DeviceGridFlow
	DeviceLateFigures
)

// mildestFirst ranks them. Those after DeviceNoTemperature set a device aside.
var mildestFirst = []Reason{
	DeviceCoarseSensor, DeviceCoarseCounter, DeviceFahrenheit, DeviceGridFlow, DeviceEstimatesPower, DeviceOffsetSensor, DeviceWrongNameplate,
	DeviceWildPower, DeviceWildCounter, DeviceAveragedPower, DeviceLateFigures, DeviceSharedMeter, DeviceOtherProgramme, DeviceStuckSensor, DeviceNoTemperature,
	DeviceForeignSetpoint, DeviceNotHeating, DeviceIgnoresPlans, DeviceNoMeter, DeviceUnmeasured, DeviceWrongClock,
}

// Worse reports whether one thing that is wrong with a device matters more than another.
func (r Reason) Worse(than Reason) bool {
	return r != Sound && slices.Index(mildestFirst, r) > slices.Index(mildestFirst, than)
}

var deviceReasons = map[Reason]wording{
	DeviceCoarseSensor:    {"coarse_sensor", "Its temperature moves in steps of %.2[1]f °C, so its house is learned more slowly."},
	DeviceCoarseCounter:   {"coarse_counter", "Its energy total moves in steps of about %.0[1]f Wh, or not at all. Its watts fill in between them."},
	DeviceFahrenheit:      {"fahrenheit", "Its temperatures seem to be in Fahrenheit, and are converted."},
	DeviceEstimatesPower:  {"estimated_power", "It reports %.1[1]f kW when it runs, and the meters show that such devices draw %.1[2]f kW. Its figures are scaled."},
	DeviceWrongNameplate:  {"wrong_nameplate", "It draws %.1[1]f kW and is enrolled at %.1[2]f kW. Plans go by its draw. Correct its rating."},
	DeviceWildPower:       {"wild_power", "Its watts leap about or disagree with its energy total, so only the total is used."},
	DeviceWildCounter:     {"wild_counter", "Its energy total keeps falling or leaping, so only its watts are used."},
	DeviceOtherProgramme:  {"other_programme", "It supplies %.1[1]f kW to a home that uses %.1[2]f kW, and no plan asked for that. It gets no credit for it."},
	DeviceStuckSensor:     {"stuck_sensor", "Its temperature has stayed at %.1[1]f °C while the house must have warmed or cooled. It is reckoned from the heat instead."},
	DeviceNoTemperature:   {"no_temperature", "It gives no temperature that a room could have. That is reckoned from the heat instead."},
	DeviceNotHeating:      {"not_heating", "It draws nothing in weather that calls for %.1[1]f kW. It may be off at the unit, or burning gas. It is not counted on or credited."},
	DeviceIgnoresPlans:    {"ignores_plans", "It acknowledges plans, but drew %.1[1]f kW where its plan said %.1[2]f kW. It is not counted on."},
	DeviceWrongClock:      {"wrong_clock", "Its clock is about %.0[1]f minutes off, and it does not ask the time. Its reports are dated by their arrival. It is not counted on."},
	DeviceUnmeasured:      {"unmeasured", "Neither its watts nor its energy total can be believed. It is not counted on or credited."},
	DeviceOffsetSensor:    {"offset_sensor", "With no plan it keeps its reading %+.1[1]f °C from its setpoint. Its home's need is measured from there."},
	DeviceAveragedPower:   {"averaged_power", "Its watts are not its present draw. That is worked out from its energy total, its plan and its room."},
	DeviceLateFigures:     {"late_figures", "Its watts and its energy total follow its room by some minutes. Its present draw is worked out from its plan and its room."},
	DeviceSharedMeter:     {"shared_meter", "It has one meter with another heat pump of its home. That is counted once, and shared out."},
	DeviceForeignSetpoint: {"foreign_setpoint", "It keeps its room at about %.1[1]f °C, so its setpoint is of something else, such as water. It is allowed for, and not counted on."},
	DeviceNoMeter:         {"no_meter", "It warms its room, but reports no draw. It keeps its turns, and is not counted on or credited."},
	DeviceGridFlow:        {"grid_flow", "It gives the flow from the grid as its home's load. Its own power is taken out of that."},
	DeviceOverRating:      {"over_rating", "The history of a device that is enrolled at %.1[2]f kW has it draw %.1[1]f kW, which it cannot. Correct the rating or the file, and import the devices' history again."},
}

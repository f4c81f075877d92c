package protocol

// Tethered says that a hub follows the plan on the device's behalf. If the hub dies, the device may stay held or
// stay free, whatever its plan says. A heater is held by its setpoint, which stands SetBackLoss or more above its floor, and takes no boost.
const Tethered Abilities = 1 << 8

// RunsStrips says that a Tethered heater's backup strips may join any run, as in a defrost, and that its meter counts them.
// It heats only under a cap that covers both stages.
const RunsStrips Abilities = 1 << 9

// GivenBack says that a Tethered device's hub is stopping, and has left it as its resident had it. It follows no plan until it next reports.
const GivenBack Abilities = 1 << 10

// SetBackLoss is half of a usual thermostat's deadband, by which the room falls below the setpoint that holds it.
const SetBackLoss CentiC = 50

// StripsLoss takes its place where there are backup strips. A compressor may be too weak to keep the floor, and a usual
// thermostat starts the strips only this far below its setpoint.
const StripsLoss CentiC = 150

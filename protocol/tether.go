package protocol

// Tethered says that a hub follows the plan on the device's behalf. If the hub dies, the device may stay held or
// stay free, whatever its plan says. A heater is held by its setpoint, and so heats SetBackLoss above its floor.
const Tethered Abilities = 1 << 8

// SetBackLoss is how much of the depth to its comfort floor a Tethered heater cannot give.
const SetBackLoss CentiC = 50

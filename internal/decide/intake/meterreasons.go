package intake

// What can be wrong with a meter or a reading. Their figures are in kW, unless the sentence says otherwise.
const (
	MeterSilent Reason = iota + 1
	MeterFrozen
)

var meterReasons = map[Reason]wording{
	MeterSilent: {"silent", "No reading has come for %.0[1]f minutes."},
	MeterFrozen: {"frozen", "It keeps repeating %.1[1]f kW while its devices' draw changes."},
}

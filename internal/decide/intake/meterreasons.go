package intake

// What can be wrong with a meter, a reading or a history. Their figures are in kW, unless the sentence says otherwise.
const (
	MeterSilent Reason = iota + 1
	MeterFrozen
	MeterAhead
	MeterImpossible
	MeterWrongUnit
	MeterRunningTotal
	MeterReversed
	MeterWrongScale
	MeterUnrelated
	MeterSpike
	MeterUnusual
	MeterBelowDevices
	MeterShifted
	MeterTooLate
	MeterUnknown
	MeterBelowUsual
	MeterEmpty
	MeterPlaceholder
	MeterStalled
	MeterBeyondNameplate
)

var meterReasons = map[Reason]wording{
	MeterSilent:          {"silent", "Its newest reading ended %.0[1]f minutes ago. Check the feed, and the meter's clock."},
	MeterFrozen:          {"frozen", "It keeps repeating %.1[1]f kW."},
	MeterAhead:           {"ahead", "Its readings are stamped %.0[1]f minutes in the future. Check the time zone, and that the stamp is the interval's end."},
	MeterImpossible:      {"impossible", "It reads %.0[1]f kW, and its homes cannot draw or export more than %.0[2]f kW."},
	MeterWrongUnit:       {"wrong_unit", "It reads %.0[1]f kW where about %.0[2]f kW is expected, so it seems to be in watts."},
	MeterRunningTotal:    {"running_total", "It has risen to %.0[1]f and never falls, like a running total of energy. Send each interval's mean kW."},
	MeterReversed:        {"reversed", "It reads %.1[1]f kW where about %.0[2]f kW is expected. Its clamp or its sign is reversed."},
	MeterWrongScale:      {"wrong_scale", "It reads about %.2[1]f times the true load, going by its devices. Check its multiplier, and that it sends kW and not kWh."},
	MeterUnrelated:       {"unrelated", "It does not follow its devices' draw. It may belong to another transformer, or have the wrong time."},
	MeterSpike:           {"spike", "It leapt to %.0[1]f kW from about %.0[2]f kW and straight back, and no device explains that."},
	MeterUnusual:         {"unusual", "It reads %.0[1]f kW where about %.0[2]f kW is usual. Its devices have yet to bear that out, so the higher figure is used."},
	MeterBelowDevices:    {"below_devices", "It reads %.1[1]f kW while its enrolled devices alone draw %.1[2]f kW, for longer than the sun could explain. Check its multiplier and its unit."},
	MeterShifted:         {"shifted", "It follows its devices only if its times are moved by %+.0[1]f hours. Check the time zone."},
	MeterTooLate:         {"too_late", "Loads are kept by the quarter hour for a day, and by the hour for two weeks. These readings are older, or cover too little of such a span."},
	MeterBelowUsual:      {"below_usual", "It gives %.1[1]f kW for a time when about %.0[2]f kW was usual, too late to be checked. If that is right, import it as history."},
	MeterEmpty:           {"empty", "The reading has no load."},
	MeterPlaceholder:     {"placeholder", "It gives %.1[1]f kW amid loads of about %.1[2]f kW, and no outage or export explains that. Such readings are taken to be missing."},
	MeterStalled:         {"stalled", "It stands still and then catches up in one reading, such as one of %.0[1]f kW. When that energy was drawn is not known, so those readings are taken to be missing."},
	MeterBeyondNameplate: {"beyond_nameplate", "It shows %.0[1]f kW for hours on a transformer of %.0[2]f kW, which would not survive that. Check the nameplate, and which homes it serves. Meanwhile the load is believed."},
	MeterUnknown:         {"unknown_transformer", "No enrolled transformer has this id."},
}

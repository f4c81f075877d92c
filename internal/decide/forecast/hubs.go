package forecast

import "northmere.example/rebound/protocol"

// GivenBack reports whether a device's last word, heard in some minute, was that its hub does not make it follow its plan.
func GivenBack(abilities protocol.Abilities, mode protocol.Mode, heard protocol.Minute, plan *protocol.Plan) bool {
	uncapped := mode == protocol.ModeNormal && plan != nil && plan.Caps.At(heard) != protocol.Free
	return abilities.Has(protocol.GivenBack) || abilities.Has(protocol.Tethered) && uncapped
}

// heldThoughDisobeying reports whether a report's mode may hide a hold. A hub calls the mode of a device that disobeys normal, but keeps it set back.
func heldThoughDisobeying(r *protocol.Report) bool {
	return r.Fault == protocol.FaultDisobeys && r.Mode == protocol.ModeNormal && r.Abilities.Has(protocol.Tethered) && !r.Abilities.Has(protocol.GivenBack)
}

// watchHub notes that a hub may have set its device back since it last reported. It does so a little ahead of the plan.
func (d *device) watchHub(now protocol.Instant, plan *protocol.Plan) {
	if d.heldUnheard || !d.abilities.Has(protocol.Tethered) || plan == nil {
		return
	}
	from := d.heard.Minute()
	if d.Mode == protocol.ModeOverride {
		from = max(from, plan.OverrideEnd(from))
	}
	d.heldUnheard = from < plan.End() && max(from, plan.Start()) <= now.Minute()+1 && !GivenBack(d.abilities, d.Mode, d.heard.Minute(), plan)
}

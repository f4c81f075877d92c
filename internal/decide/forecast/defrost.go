package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// Strips that run in defrosts can take a quarter of an inverter's energy, and a cap keeps them off. So an audit
// has to tell their watts from the compressor's, and a mirror has to draw them.

// stripsRun reports whether a heat pump's draw has its strips in it.
func (d *device) stripsRun(watts float32) bool {
	return d.plant.Strips > 0 && watts > max(d.plant.Rated, d.nameplate.Rated)+d.plant.Strips/4
}

// stages divides a page's mean draw between the main stage and the strips, as far as its level shows that.
func (d *device) stages(p page) (main, strips float32) {
	watts, level := float32(p.watts), float32(p.level)
	if d.plant.Strips == 0 || level == 0 || watts < level+d.plant.Strips/20 {
		return watts, 0
	}
	return level, watts - level
}

// showsDefrosts reports whether its strips mark each defrost now. A cap keeps them off, though a hub cannot, and a cold room has them on anyway.
func (d *device) showsDefrosts() bool {
	return d.thaw() > 0 && celsius(d.setpoint-d.indoor) < flatOutSag && (d.Mode == protocol.ModeNormal || d.abilities.Has(protocol.Tethered))
}

// heatingShare returns how long a page's compressor gave heat, against the mean. A page that shows no defrosts counts at that.
func (d *device) heatingShare(p page) float32 {
	if p.thaws == 0 || d.plant.Strips == 0 {
		return 1
	}
	_, strips := d.stages(p)
	return max(1+(d.thaw()-strips)/d.plant.Strips, 0)
}

// watchThaw takes the draw of a heat pump whose room is some degrees under its setpoint. Strips that run in a warm house are a defrost's.
func (d *device) watchThaw(alone bool, sag, watts float32) {
	const memory = 50_000 // reports
	d.plant.Thaw = d.thaw()
	switch f := d.frost(false); {
	case !alone || d.plant.Strips == 0 || sag >= flatOutSag || d.off(watts):
	case d.stripsRun(watts):
		f.thaw.add(1, memory)
	default:
		f.thaw.add(0, memory)
	}
}

// thaw returns the mean watts of its strips in defrosts, while its compressor runs under no cap.
func (d *device) thaw() float32 {
	if !d.pumps() {
		return 0
	}
	return d.frost(false).thaw.value * d.plant.Strips
}

// thawOverstated returns the kW by which lessons overstate a house's need. As far as its rating leaves room,
// they take a defrost's watts for the compressor's, which gives more for each.
func (d *device) thawOverstated(a thermal.Air) float32 {
	duty := min(d.normal/d.plant.Rated, 1)
	running := duty
	if d.steers() {
		running = min(d.normal/max(d.unit.least, 1), 1)
	}
	return running * (1 - duty) * d.thaw() * (a.COP - 1) / 1000
}

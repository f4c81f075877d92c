package constraint

// tailShare is the most of a section's load that Tail gives.
const tailShare = 0.015

// Tail returns what the last of a warming that nothing can stop may add to a ceiling in step k. As the load rises towards
// a higher peak, the ceiling is that load, and no timed hold could end in the five hours before.
func (d *Feeder) Tail(f *Frame, k int, ceiling float32) float32 {
	step := &f.Steps[k]
	if step.Cut == nil || step.From < step.Cut.End+RecoveryTime+60 || ceiling < d.proven(f, k) {
		return 0
	}
	return min(max((1-farError)*f.peak(step.From, max(step.Cut.End+sameDay, step.Until+2*60))-ceiling, 0), tailShare*d.Baseline[k])
}

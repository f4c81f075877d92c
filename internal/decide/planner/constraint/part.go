package constraint

import "slices"

// Part returns a feeder that stands for this one, and has some of its homes and their baseline.
// Its swing and its turns are as small a part of its load as they are of the whole.
func (d *Feeder) Part(f *Frame, homes int, baseline []float32) Feeder {
	share := float32(homes) / float32(d.Homes)
	part := Feeder{
		Homes: homes, Baseline: baseline, Lift: f.Series(), LargestTurn: share * d.LargestTurn,
		variance: share * share * d.variance, outside: share * share * d.outside,
	}
	for k, lift := range d.Lift {
		part.Lift[k] = share * lift
	}
	return part
}

// Beside returns a frame with the same steps, whose asks may be changed and whose series are its own.
func (f *Frame) Beside() Frame {
	beside := *f
	beside.Steps, beside.floats = slices.Clone(f.Steps), nil
	return beside
}

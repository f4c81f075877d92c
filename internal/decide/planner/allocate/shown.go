package allocate

// steadied returns the share that a search has found, unless one that was lately offered does as well.
// Where recovery has no room, homes are brought back just in time whatever the depth. The strain then lies near its bound over
// a wide range, and in a small section a few thermostats' phases decide where a search ends.
func (x *Section) steadied(found, bound float32) float32 {
	// Shares that are nearer would both pass even where strain grows as their square, and there the search is right.
	less, more := min(found, x.Offered), max(found, x.Offered)
	if x.Offered == 0 || more*more <= Alarming*less*less || x.Offered > x.flatShare()+nearEnough {
		return found
	}
	if strain := x.probe(x.Offered, bound).strain; strain < 1/Alarming || strain > Alarming || x.Verdict.Sag > 0 {
		return found
	}
	return x.Offered
}

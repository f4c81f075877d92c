package thermal

// findCreep finds the part of the weather that is more likely an error in how long the walls last. When all houses are held
// together, walls that are faster than was thought look like weather that grows colder for just as long as they are drawn on.
func (a *Audit) findCreep(accounts []Account) {
	var gaps [AuditSteps]float32 // of the mean air above its walls
	body := a.Body(&Own{}, 1, 1)
	closes := 1 - exp(-body.WallRate*AuditHours)
	for _, h := range accounts {
		gap := h.Gap
		for t, e := range h.Entries {
			gap += e.Rise - closes*gap
			gaps[h.From+t] += gap / float32(len(accounts))
		}
	}
	// The sun makes steady changes too, of about rampSpread degrees in a step.
	const rampSpread = 0.7 * AuditHours
	var seems float32
	walls, both, ramp, byWalls, byRamp := float32(1/(wallSpread*wallSpread)), float32(0), float32(1/(rampSpread*rampSpread)), float32(0), float32(0)
	for t := 1; t < AuditSteps; t++ {
		more, change := closes*(body.Exchange/body.Warming*gaps[t]-seems), a.Warmth[t]-a.Warmth[t-1]
		weight := 1 / changeVariance(change)
		walls, both, ramp = walls+weight*more*more, both+weight*more, ramp+weight
		byWalls, byRamp, seems = byWalls+weight*more*change, byRamp+weight*change, seems+more
		a.Creep[t] = seems
	}
	faster := (byWalls*ramp - byRamp*both) / (walls*ramp - both*both)
	for t := range a.Creep {
		a.Creep[t] *= faster
	}
}

// Felt returns the degrees by which a step was warmer than was supposed.
func (a *Audit) Felt(step int) float32 { return a.Warmth[step] - a.Creep[step] }

// changeVariance is what is supposed of the weather's change in a step. It mostly drifts, and now and then leaps, so one that has begun to show is let grow.
func changeVariance(change float32) float32 {
	const drift = 0.25 // degrees
	return drift*drift + change*change
}

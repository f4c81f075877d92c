package main

import (
	"sync"
	"time"

	"northmere.example/rebound/acceptance/audit"
)

// street is where the homes behind one transformer add up their true load, in a winter run.
type street struct {
	sync.Mutex
	*audit.Transformer
}

// measure logs a stretch of time that the house and its twins have just lived through.
func (h *home) measure(from time.Time, passed time.Duration, twins [audit.Twins]supply) {
	var devicesKW float64
	for _, u := range h.units {
		devicesKW += u.watts.KW()
	}
	otherKW := wattsIf(!h.moment.dark, h.moment.other).KW()
	h.street.Lock()
	defer h.street.Unlock()
	// On a fast clock one stretch can span minutes, and each must get its own part.
	for until := from.Add(passed); from.Before(until); {
		part := min(until.Sub(from), from.Truncate(time.Minute).Add(time.Minute).Sub(from))
		index := int(from.Sub(winterStart) / time.Minute)
		minute, hour := grownTo(&h.street.Minutes, index), grownTo(&h.log.Hours, index/60)
		minute.KW += (devicesKW + otherKW) * part.Minutes()
		for i, twin := range twins {
			minute.TwinKW[i] += (twin.total().KW() + otherKW) * part.Minutes()
		}
		if h.house.indoorC < h.twins[0].indoorC-1 {
			minute.Cold += part.Minutes()
		}
		hour.DevicesKWh += devicesKW * part.Hours()
		hour.OtherKWh += otherKW * part.Hours()
		hour.TankFull = hour.TankFull || h.house.tankWh >= float64(tank.Capacity-tank.Deadband)
		from = from.Add(part)
	}
}

// checkAppliances logs what a resident would complain of. It comes after the devices have had their say.
func (h *home) checkAppliances() {
	if h.house.tankWh < tankFloorWh-1 && h.supply().tank == 0 {
		h.log.TankDenied++
	}
}

func grownTo[T any](list *[]T, index int) *T {
	for len(*list) <= index {
		*list = append(*list, *new(T))
	}
	return &(*list)[index]
}

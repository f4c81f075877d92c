package protocol

// Car is what a charger says of the car at it. It is zero while none is plugged in.
type Car struct {
	State CarState `json:"state,omitempty"`
	// Needs is the energy that it has yet to draw, and Due the minute by which it must have it, or zero if the charger has no clock.
	Needs WattHours `json:"needs,omitempty"`
	Due   Minute    `json:"due,omitempty"`
	// Since is when it was plugged in, or zero if the charger has no clock.
	Since Minute `json:"since,omitempty"`
	// Least is the lowest cap under which it charges, and Most what it would draw with no cap. A cold car takes less than its charger's rating.
	Least Watts `json:"least,omitempty"`
	Most  Watts `json:"most,omitempty"`
	// Guessed says that the car does not tell its charge, so Needs is only the most that the charger allows for.
	Guessed bool `json:"guessed,omitempty"`
}

// CarState says whether a car wants power.
type CarState uint8

// The states of a car.
const (
	CarAway   CarState = iota
	CarWants           // it is plugged in, and not full
	CarFull            // it is plugged in, and takes no more
	CarAsleep          // it wants power but ignored a turn, so no cap applies until it is unplugged
)

// TimeToCharge returns how long before its deadline a car charges whatever its cap. Beyond the time that its
// energy takes at its present power, that allows an eighth for slowing as it fills, and ten minutes to wake.
func TimeToCharge(needs WattHours, most Watts) Millis {
	return Millis(needs)*Hour/Millis(max(most, 1))*9/8 + 10*OneMinute
}

func appendCar(b []byte, c *Car) []byte {
	b = appendUint(b, 20, c.State)
	b = appendUint(b, 21, c.Needs)
	b = appendUint(b, 22, c.Due)
	b = appendUint(b, 23, c.Least)
	b = appendUint(b, 24, c.Most)
	if c.Guessed {
		b = appendUint(b, 25, uint8(1))
	}
	return appendUint(b, 40, c.Since)
}

func (c *Car) decode(f *fields) {
	switch f.number {
	case 20:
		c.State = CarState(f.value)
	case 21:
		c.Needs = WattHours(f.value)
	case 22:
		c.Due = Minute(f.value)
	case 23:
		c.Least = Watts(f.value)
	case 24:
		c.Most = Watts(f.value)
	case 25:
		c.Guessed = f.value != 0
	case 40:
		c.Since = Minute(f.value)
	}
}

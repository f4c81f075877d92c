package protocol

import "errors"

// PicksUp says that a device follows a plan's Pickup when mains power returns.
const PicksUp Abilities = 8

// LongestPickup bounds a pickup schedule, and LongestStandby the time from a plan's AdoptBy to the end of its standby.
const LongestPickup, LongestStandby Minute = 8 * 60, 2 * Horizon

// Pickup is what a device does when its power returns, so that cold homes do not all start at once.
// It needs no clock and no link, replaces the plan's caps while it lasts, and outlives the plan.
type Pickup struct {
	// Turns counts its minutes from the return of power.
	Turns Fallback `json:"turns"`
	// Standby is the minute before which power must be lost for it to apply.
	Standby Minute `json:"standby"`
	// TakesOver, unless it is zero, is when the plan ends a pickup that is under way, if the power was lost no later than minute Cut.
	TakesOver Minute `json:"takes_over,omitempty"`
	Cut       Minute `json:"cut,omitempty"`
}

// Answers reports whether TakesOver applies to the power cut that began in a minute. The plan knew nothing of a later one.
func (p *Pickup) Answers(lost Minute) bool { return p.TakesOver != 0 && lost <= p.Cut }

// Standby returns the minute from which a power cut starts no pickup, or zero if none ever does.
func (p *Plan) Standby() Minute {
	if p.Pickup == nil {
		return 0
	}
	return p.Pickup.Standby
}

func (p *Pickup) validate(adoptBy Minute) error {
	if p == nil {
		return nil
	}
	switch t := p.Turns; {
	case t.Wait < 0 || t.On < 0 || t.On > t.Period || t.Until < t.Wait || t.Until > LongestPickup:
		return errors.New("plan's pickup needs 0 <= on <= period and 0 <= wait <= until <= 8 hours")
	case p.Standby <= 0 || p.Standby > adoptBy+LongestStandby || p.TakesOver < 0 || p.Cut < 0:
		return errors.New("plan's pickup needs a standby that ends within 48 hours of its adopt-by time")
	}
	return nil
}

func appendPickup(b []byte, p *Pickup) []byte {
	if p == nil {
		return b
	}
	var room [64]byte
	fields := room[:0]
	fields = appendUint(fields, 1, p.Turns.Wait)
	fields = appendUint(fields, 2, p.Turns.On)
	fields = appendUint(fields, 3, p.Turns.Period)
	fields = appendUint(fields, 4, p.Turns.Until)
	fields = appendUint(fields, 5, p.Standby)
	fields = appendUint(fields, 6, p.TakesOver)
	return appendBytes(b, 17, appendUint(fields, 7, p.Cut))
}

func decodePickup(b []byte) (*Pickup, error) {
	p, f := new(Pickup), fieldsOf(b)
	for f.next() {
		switch f.number {
		case 1:
			p.Turns.Wait = Minute(f.value)
		case 2:
			p.Turns.On = Minute(f.value)
		case 3:
			p.Turns.Period = Minute(f.value)
		case 4:
			p.Turns.Until = Minute(f.value)
		case 5:
			p.Standby = Minute(f.value)
		case 6:
			p.TakesOver = Minute(f.value)
		case 7:
			p.Cut = Minute(f.value)
		}
	}
	return p, f.err
}

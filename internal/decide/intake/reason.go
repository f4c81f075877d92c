package intake

import "fmt"

// Reason says why a source or a reading is doubted. Its number is stored, so a new one goes at the end of its list.
// Meters have the numbers from 1, weather those from 40, devices those from 80, and billing meters those from 160.
type Reason uint8

// Sound means that nothing is wrong.
const Sound Reason = 0

// wording is a reason's code in the API, and its sentence, in which %[1] is a Finding's Seen and %[2] its Expected.
type wording struct{ code, sentence string }

func (r Reason) wording() wording {
	for _, kind := range [...]map[Reason]wording{meterReasons, weatherReasons, deviceReasons, houseReasons} {
		if w, found := kind[r]; found {
			return w
		}
	}
	return wording{"sound", "Nothing is wrong."}
}

// String returns the reason's code.
func (r Reason) String() string { return r.wording().code }

// String returns the finding as a sentence for an operator.
func (f Finding) String() string {
	// Naming the figures by number, if only to print nothing, lets a sentence leave them out.
	return fmt.Sprintf(f.Reason.wording().sentence+"%.0[3]s", f.Seen, f.Expected, "")
}

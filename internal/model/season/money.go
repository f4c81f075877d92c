package season

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// Money counts a currency's smallest unit, such as cents. Nothing that is paid ever passes through a float.
type Money int64

// RateDigits is how many decimals a rate may have.
const RateDigits = 6

// Rate is what a kWh earns.
type Rate struct {
	// Millionths are of the currency's main unit.
	Millionths int64 `wire:"1"`
	// Currency is an ISO 4217 code, and Digits the decimals of its smallest unit.
	Currency string `wire:"2"`
	Digits   int32  `wire:"3"`
}

// Pay returns what one home earns in one event, to the nearest unit, with a half going to the resident. Nobody is charged
// for an override. This is the only rounding, so totals agree however they are added up.
func (r Rate) Pay(wh int32) Money {
	divisor := uint64(power(3 + RateDigits - int(r.Digits)))
	high, low := bits.Mul64(uint64(max(wh, 0)), uint64(r.Millionths))
	whole, rest := bits.Div64(high, low, divisor)
	return Money(whole + 2*rest/divisor)
}

// Write returns an amount as a decimal, such as 12.50.
func (r Rate) Write(amount Money) string { return Decimal(int64(amount), int(r.Digits)) }

// String returns the rate as a decimal, with no fewer digits than its currency has.
func (r Rate) String() string {
	value, digits := r.Millionths, RateDigits
	for ; digits > int(r.Digits) && value%10 == 0; digits-- {
		value /= 10
	}
	return Decimal(value, digits)
}

func power(digits int) int64 {
	n := int64(1)
	for range digits {
		n *= 10
	}
	return n
}

// Decimal writes a whole number, which is not negative, of units that have so many digits.
func Decimal(value int64, digits int) string {
	if digits == 0 {
		return strconv.FormatInt(value, 10)
	}
	return fmt.Sprintf("%d.%0*d", value/power(digits), digits, value%power(digits))
}

// ParseRate reads a decimal below a million, in millionths.
func ParseRate(text string) (millionths int64, ok bool) {
	whole, fraction, _ := strings.Cut(text, ".")
	if whole+fraction == "" || len(whole) > 6 || len(fraction) > RateDigits {
		return 0, false
	}
	n, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", RateDigits-len(fraction)), 10, 63)
	return int64(n), err == nil
}

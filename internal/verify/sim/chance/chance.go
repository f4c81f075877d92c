// Package chance gives the simulator random numbers that depend only on a seed
// and on what they are for, never on the order in which things are simulated.
// That is why a run is the same on any number of cores or machines.
package chance

import "math"

// Stream is a SplitMix64 generator. It is small enough for every home and link to have its own.
type Stream uint64

// New returns the root stream of a run.
func New(seed int64) Stream { return Stream(mix(uint64(seed))) }

// Named returns an independent stream for one purpose. It does not advance s.
func (s Stream) Named(purpose string) Stream {
	for _, c := range []byte(purpose) {
		s = s.For(int(c))
	}
	return s
}

// For returns an independent stream for one entity or moment. It does not advance s.
func (s Stream) For(n int) Stream { return Stream(mix(uint64(s) + (uint64(n)+1)*0xd1342543de82ef95)) }

// Uint64 returns the next number.
func (s *Stream) Uint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mix(uint64(*s))
}

// Float returns a number strictly between 0 and 1.
func (s *Stream) Float() float64 { return (float64(int64(s.Uint64()>>12)) + 0.5) / (1 << 52) }

// Below returns a whole number from 0 up to but not including n.
func (s *Stream) Below(n int) int { return int(s.Float() * float64(n)) }

// Percent reports true pct times in a hundred.
func (s *Stream) Percent(pct float64) bool { return s.Float()*100 < pct }

// Exponential returns an exponentially distributed number.
func (s *Stream) Exponential(mean float64) float64 { return -mean * math.Log(s.Float()) }

// Normal returns a number from the standard normal distribution.
func (s *Stream) Normal() float64 {
	u := s.Float()
	position := u * normalCells
	cell := int(position)
	if cell < exactCells || cell >= normalCells-exactCells {
		return normalQuantile(u)
	}
	return normalTable[cell] + (position-float64(cell))*(normalTable[cell+1]-normalTable[cell])
}

// Base-load noise takes billions of normal numbers, so the quantile function is
// interpolated from a table, except in the tails, where it bends too sharply.
const (
	normalCells = 1024
	exactCells  = 4
)

var normalTable = func() (table [normalCells + 1]float64) {
	for i := range table {
		table[i] = normalQuantile(float64(i) / normalCells)
	}
	return table
}()

func normalQuantile(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

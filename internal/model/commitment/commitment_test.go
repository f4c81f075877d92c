package commitment

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestCutsThatSpendTheSameHeatTouch(t *testing.T) {
	hours := func(from, until protocol.Minute) Span { return Span{60 * (100 + from), 60 * (100 + until)} }
	for _, c := range []struct {
		name  string
		a, b  Span
		touch bool
	}{
		{"overlapping", hours(17, 20), hours(18, 19), true},
		{"02:00 and 06:00", hours(2, 3), hours(6, 8), true},
		{"an evening and the next morning", hours(17, 20), hours(30, 32), true},
		{"two evenings", hours(17, 20), hours(41, 44), false},
		{"a cancelled one", hours(17, 20), hours(18, 18), false},
	} {
		if Touch(c.a, c.b) != c.touch || Touch(c.b, c.a) != c.touch {
			t.Errorf("%s: want %t", c.name, c.touch)
		}
	}
}

func TestProfilesAgreeWithSumsByTheMinute(t *testing.T) {
	const minutes = 24
	random := rand.New(rand.NewPCG(1, 2))
	span := func() Span {
		return Span{1 + protocol.Minute(random.IntN(minutes-1)), 1 + protocol.Minute(random.IntN(minutes-1))}
	}
	draw := func() (p Profile, plain [minutes]Watts) {
		for range random.IntN(5) {
			s, w := span(), Watts(random.IntN(3))<<33
			p = p.Plus(Flat(s, w))
			for m := s.From; m < s.Until; m++ {
				plain[m] += w
			}
		}
		return p, plain
	}
	for range 2000 {
		p, a := draw()
		q, b := draw()
		s := span()
		sum, over, within, part := p.Plus(q), p.Over(q), p.Within(s), p.Part(3)
		if !sum.Valid() || !over.Valid() || !within.Valid() || !part.Valid() {
			t.Fatalf("%v and %v give a malformed profile", p, q)
		}
		for m := range protocol.Minute(minutes) {
			inside := a[m]
			if !s.Has(m) {
				inside = 0
			}
			if sum.At(m) != a[m]+b[m] || over.At(m) != max(0, a[m]-b[m]) || within.At(m) != inside || part.At(m) != a[m]/3 {
				t.Fatalf("%v and %v, within %v, are wrong in minute %d", p, q, s, m)
			}
		}
	}
}

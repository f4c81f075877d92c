package intake

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestASourceLosesTrustAndReturnsByItself(t *testing.T) {
	patience, frozen := Patience{SetAsideAfter: 10, Probation: 30}, Finding{Reason: MeterFrozen, Seen: 12}
	for _, c := range []struct {
		bad, good protocol.Minute
		want      Trust
	}{{0, 5, Trusted}, {1, 0, Suspect}, {5, 4, Suspect}, {5, 5, Trusted}, {11, 0, SetAside}, {11, 29, SetAside}, {11, 30, Trusted}} {
		var s Source
		for m := range c.bad + c.good {
			if m < c.bad {
				s.Judge(100+m, frozen, patience)
			} else {
				s.Judge(100+m, Finding{}, patience)
			}
		}
		if s.Trust != c.want || (s.Since == 100) != (c.want != Trusted) {
			t.Errorf("after %d bad minutes and %d good ones: %+v, want trust %d", c.bad, c.good, s, c.want)
		}
	}
}

func TestAFindingIsASentence(t *testing.T) {
	if got := (Finding{MeterFrozen, 12, 0}).String(); got != "It keeps repeating 12.0 kW." {
		t.Error(got)
	}
}

package planner

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// alike makes every house the same, so that those which are freed together stay in step.
func alike(h *testHome) { h.flat, h.loss, h.capacity = true, 0.1, 5.2 }

// peaks returns each transformer's highest mean load in any quarter of an hour.
func (s *street) peaks() (peaks []protocol.Watts) {
	for _, tr := range s.transformers {
		var sum, peak protocol.Watts
		for m, load := range tr.load {
			if sum += load; m >= 15 {
				sum -= tr.load[m-15]
			}
			peak = max(peak, sum/15)
		}
		peaks = append(peaks, peak)
	}
	return peaks
}

// callOnce calls a cut, and lets a night pass in which no device takes a second plan. Homes that first plans leave out get theirs later.
func callOnce(t *testing.T, limit protocol.Watts, length protocol.Minute) (s *street, firm protocol.Watts) {
	s = newStreet(t, 20, limit, 0, alike, func(h *testHome) { h.onePlan = true })
	firm = s.call(s.order(10, length, 1500)).Firm / protocol.Watts(s.homes())
	s.runUntil(evening + 3)
	s.coastUntil(evening + 22*60)
	return s, firm
}

func TestALatecomersOnlyPlanTakesNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	for length, least := range map[protocol.Minute]protocol.Watts{60: 800, 180: 300} {
		s, firm := callOnce(t, 49_000, length)
		var chilled int
		for home := range s.eachHome {
			if home.coldest < setpoint-home.enrolment.FloorBelow.C() {
				chilled++
			}
		}
		if chilled > 0 || firm < least {
			t.Errorf("for %d minutes, %d W a home are promised, and %d homes reach their floors", length, firm, chilled)
		}
	}
}

func TestHomesThatAreLetGoDoNotComeBackInStep(t *testing.T) {
	short.Skip(t)
	s, firm := callOnce(t, 45_000, 60)
	twin := newStreet(t, 20, 45_000, 0, alike)
	twin.coastUntil(s.now)
	harmless := slices.Max(twin.peaks()) * 105 / 100
	if over := slices.DeleteFunc(s.peaks(), func(peak protocol.Watts) bool { return peak <= harmless }); len(over) > 1 || firm < 600 {
		t.Errorf("%d W a home are promised, and transformers reach %v W, where %d W is harmless", firm, over, harmless)
	}
}

func TestOnATightStreetNoAskGetsLessThanASmallerOrALargerCould(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, 48_000, 0, alike)
	for _, notice := range []protocol.Minute{10, 150} {
		var asks, got []protocol.Watts
		for ask := protocol.Watts(100); ask <= 700; ask += 50 {
			asks, got = append(asks, ask), append(got, s.offer(s.order(notice, 180, ask)).Firm/200)
		}
		for i, ask := range asks {
			if got[i] < min(ask, slices.Max(got))*95/100 {
				t.Errorf("%d minutes ahead, asks of %v get %v", notice, asks, got)
				break
			}
		}
	}
}

func TestATransformerWithHundredsOfHomesCutsAndRecovers(t *testing.T) {
	short.Skip(t)
	const homes = 300
	s := buildStreetOf(t, 1, homes, homes*3500, 10)
	s.runUntil(evening)
	order := s.order(10, 120, 1000)
	firm := s.call(order).Firm / homes
	s.runUntil(evening + 18*60)
	if low, _ := s.cuts(order.Start, order.End); firm < 500 || low < float64(firm) {
		t.Errorf("%d W a home are promised, and %.0f W given", firm, low)
	}
	s.wantSafe()
	s.wantRecovered()
}

type littleKnown struct{ *street }

func (s littleKnown) Outlook() *forecast.Outlook {
	o := s.street.Outlook()
	o.Unknown = 0.1
	return o
}

func TestUnknownHomesLeaveFirstPlansOneByOne(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 20, 48_000, 0, alike)
	order := s.order(10, 180, 1500)
	var plans, early int
	for _, proposal := range s.planner.Offer(s.now.Start(), littleKnown{s}, nil, order).Proposals {
		for _, grant := range proposal.Booking.Grants {
			if plans++; grant.Plan.End() < order.End+8 {
				early++
			}
		}
	}
	if plans < 100 || early > len(s.transformers)*3/2 {
		t.Errorf("of %d plans, %d end with the cut", plans, early)
	}
}

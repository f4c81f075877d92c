package judge

import (
	"slices"
	"strconv"
	"testing"

	"northmere.example/rebound/protocol"
)

// bookStreet books plan v for each of twenty 3 kW heat pumps on 50 kW, with ample headroom committed, and has them adopt it.
func bookStreet(j *Judge, m protocol.Minute, v protocol.Version, other, normal protocol.Watts, plan func(i int) protocol.Plan) {
	figures := &Figures{Minute: zero + m, Limit: 50_000, OtherFrom: zero, Other: []protocol.Watts{other}}
	for i := range 20 {
		figures.Devices = append(figures.Devices, DeviceFigures{Device: strconv.Itoa(i), Rated: 3000, Normal: normal, Held: v - 1, Issued: v, Booked: true})
	}
	j.Add(Entry{At: at(m), Kind: Headroom, Transformer: "T", Schedule: protocol.Schedule{{From: zero, Watts: 70_000}}, Figures: figures})
	for i := range 20 {
		p := plan(i)
		p.Version, p.AdoptBy = v, zero+m+2
		j.Add(sent(m, strconv.Itoa(i), &p)[0])
	}
	for i := range 20 {
		for _, e := range adopted(m+1, strconv.Itoa(i), v) {
			j.Add(e)
		}
	}
}

func heldOff(from, until protocol.Minute) protocol.Plan {
	return protocol.Plan{CutEnd: zero + 190, Restart: zero + until, Caps: protocol.Schedule{}.Then(zero+from, 0).Then(zero+until, protocol.Free)}
}

func TestNeighbourWhosePlansAreUnknownIsNotCountedAsFree(t *testing.T) {
	for issued, broken := range []bool{true, false} {
		j := NewJudge(nil)
		figures := &Figures{Minute: zero, Limit: 4000, Devices: []DeviceFigures{
			{Device: "a", Rated: 3000, Issued: 1, Booked: true}, {Device: "b", Rated: 3000, Normal: 1500, Issued: protocol.Version(issued)},
		}}
		j.Add(Entry{At: at(0), Kind: Headroom, Transformer: "T", Schedule: protocol.Schedule{{From: zero, Watts: 4000}}, Figures: figures})
		j.Add(sent(0, "a", turn(1, 40))[0])
		if tally, _ := j.Finish(); tally.Violations.OverbookedMinutes > 0 != broken {
			t.Errorf("with %d plans issued to the neighbour: %v", issued, tally.Findings)
		}
	}
}

func TestJudgeTrustsNeitherPlansEndsNorForecasts(t *testing.T) {
	together := func(int) protocol.Plan { return heldOff(10, 190) }
	inFours := func(i int) protocol.Plan { return heldOff(10, 190+[]protocol.Minute{0, 150, 390, 750, 1110}[i/4]) }
	turnsTogether := func(i int) protocol.Plan {
		p := inFours(i)
		p.Restart, p.Caps = zero+190, protocol.Schedule{}.Then(zero+10, 0).Then(zero+190, 3000).Then(zero+200, 0).Then(p.End()+20, protocol.Free)
		return p
	}
	for name, c := range map[string]struct {
		book   func(*Judge)
		broken bool
	}{
		"four at a time":     {func(j *Judge) { bookStreet(j, 0, 1, 16_000, 1200, inFours) }, false},
		"over with no event": {func(j *Judge) { bookStreet(j, 0, 1, 40_000, 1200, inFours) }, false},
		"freed together":     {func(j *Judge) { bookStreet(j, 0, 1, 16_000, 1200, together) }, true},
		"no normal draw":     {func(j *Judge) { bookStreet(j, 0, 1, 0, 0, together) }, true},
		"always flat out":    {func(j *Judge) { bookStreet(j, 0, 1, 0, 3000, together) }, true},
		"negative forecast":  {func(j *Judge) { bookStreet(j, 0, 1, -20_000, 1200, turnsTogether) }, true},
		"the cut replaced away": {func(j *Judge) {
			bookStreet(j, 0, 1, 16_000, 1200, inFours)
			bookStreet(j, 180, 2, 16_000, 1200, func(i int) protocol.Plan { return heldOff(180, 190+protocol.Minute(i/4*20)) })
		}, true},
		"a worse forecast, and the same plans": {func(j *Judge) {
			bookStreet(j, 0, 1, 16_000, 1200, inFours)
			bookStreet(j, 5, 2, 60_000, 2900, inFours)
		}, false},
		"no restart slot": {func(j *Judge) {
			bookStreet(j, 0, 1, 16_000, 1200, func(i int) protocol.Plan { p := inFours(i); p.Restart = 0; return p })
		}, true},
	} {
		j := NewJudge(nil)
		c.book(j)
		if tally, _ := j.Finish(); tally.Violations.OverbookedMinutes > 0 != c.broken {
			t.Errorf("%s: %+v\n%v", name, tally.Violations, tally.Findings)
		}
	}
}

func TestCatchingUpThatEndsAsAHoldBeginsHasItsGrace(t *testing.T) {
	h := houseOf(&DeviceFigures{Rated: 3000, Normal: 1200})
	plan := heldOff(10, 190)
	if minutes := h.worstOf(nil, &plan, 10*h.gains, grace, zero); minutes[9].driven > 0 || minutes[190+130].driven == 0 {
		t.Errorf("it draws %v in the minute before the hold, and %v as it runs on", minutes[9], minutes[190+130])
	}
}

// A heater that is held from minute 10 to 190 catches up until about 332. Its neighbour's turn fits only after that.
func TestBookingThatCommitsLateIsJudgedByTheDebtsOfItsOwnMinute(t *testing.T) {
	for name, c := range map[string]struct {
		late       bool
		turn       protocol.Minute
		overbooked int
	}{
		"on time, and fits":      {false, 335, 0},
		"late, and fits":         {true, 335, 0},
		"on time, and too soon":  {false, 320, 8},
		"late, and too soon":     {true, 320, 8},
		"late, and far too soon": {true, 200, 15},
	} {
		j := NewJudge(nil)
		add := func(entries ...Entry) {
			for _, e := range entries {
				j.Add(e)
			}
		}
		book := func(m protocol.Minute, a, b DeviceFigures) {
			a.Device, a.Rated, a.Normal, b.Device, b.Rated, b.Normal = "a", 3000, 1200, "b", 3000, 1200
			add(Entry{At: at(m), Kind: Headroom, Transformer: "T", Schedule: protocol.Schedule{{From: zero, Watts: 5000}},
				Figures: &Figures{Minute: zero + m, Limit: 5000, Devices: []DeviceFigures{a, b}}})
		}
		hold := func(m protocol.Minute, v protocol.Version) {
			p := heldOff(10, 190)
			p.Version, p.AdoptBy = v, zero+150
			book(m, DeviceFigures{Held: v - 1, Issued: v, Booked: true}, DeviceFigures{})
			add(sent(m, "a", &p)[0])
		}
		bookTurn := func() { book(60, DeviceFigures{Held: 1, Issued: 3}, DeviceFigures{Issued: 1, Booked: true}) }
		hold(0, 1)
		add(adopted(1, "a", 1)...)
		hold(20, 2)
		hold(30, 3)
		if !c.late {
			bookTurn()
		}
		add(adopted(90, "a", 2)...)
		add(adopted(120, "a", 3)...)
		if c.late {
			bookTurn()
		}
		from := zero + c.turn
		add(sent(121, "b", &protocol.Plan{Version: 1, AdoptBy: zero + 150, CutEnd: zero + 190, Restart: from,
			Caps: protocol.Schedule{}.Then(from, 3000).Then(from+15, 0).Then(zero+600, protocol.Free)})[0])
		if tally, _ := j.Finish(); tally.Violations.OverbookedMinutes != c.overbooked {
			t.Errorf("%s: %d minutes are overbooked, want %d", name, tally.Violations.OverbookedMinutes, c.overbooked)
		}
	}
}

func TestGraceCoversRoundingAsStripsStop(t *testing.T) {
	h := houseOf(&DeviceFigures{Rated: 3000, Strips: 7500, Normal: 2900})
	lasts := func(owed, grace float64) int {
		return slices.IndexFunc(append(h.worstOf(nil, &protocol.Plan{}, owed, grace, zero), demand{}), func(d demand) bool { return d.driven == 0 })
	}
	for owed := h.cold; owed < h.deepest; owed += 100 {
		judged := lasts(owed, grace)
		if rounded := lasts(owed+h.gains/2, 0); judged > rounded || judged < lasts(owed, 0)-8 {
			t.Fatalf("a debt of %.0f is judged to last %d minutes, and one a little larger lasts %d", owed, judged, rounded)
		}
	}
	for owed := 0.0; owed < h.cold/2; owed += 100 {
		if judged, exact := lasts(owed, grace), lasts(owed, 0); judged < exact-grace-1 {
			t.Fatalf("a debt of %.0f, which needs no strips, is judged to last %d of its %d minutes", owed, judged, exact)
		}
	}
}

// By the judge's count, a debt of 2146 Wh needs a thirteenth minute of strips for 11 watt-minutes, and is gone at minute 267.
// In the ledger's whole watts it needs twelve, and is charged until 273.
func TestEarlierChargeAllowsForStripsThatStopAMinuteSooner(t *testing.T) {
	held := &protocol.Plan{Version: 4, Caps: protocol.Schedule{}.Then(zero, 3000).Then(zero+16, protocol.Free)}
	for owed, until := range map[protocol.WattHours]int{2146: 274, 2160: 269, 2190: 274} {
		f := &DeviceFigures{Rated: 3000, Strips: 7500, Normal: 3259, Owed: owed, Held: 4, Issued: 5}
		p := party{DeviceFigures: f, house: houseOf(f), log: &deviceLog{earlier: []*protocol.Plan{held}}}
		if got := slices.IndexFunc(p.before(300, zero), func(d demand) bool { return d.driven == 0 }); got != until+grace {
			t.Errorf("a debt of %d Wh counts as charged for %d minutes, want %d", owed, got, until+grace)
		}
	}
}

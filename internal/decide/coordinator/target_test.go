package coordinator

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var rest = commitment.Span{From: 1000, Until: 1060}

// halves returns a profile with one figure for each half of rest.
func halves(first, second commitment.Watts) commitment.Profile {
	middle := (rest.From + rest.Until) / 2
	return commitment.Flat(commitment.Span{From: rest.From, Until: middle}, first).Plus(commitment.Flat(commitment.Span{From: middle, Until: rest.Until}, second))
}

func TestATargetsPartsAddUpAndStayWithinReach(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	some := func() commitment.Watts { return commitment.Watts(dice.IntN(2e6) * dice.IntN(2)) }
	for round := range 4000 {
		sections, asked, flat := make([]owner.SectionRest, 1+dice.IntN(8)), commitment.Watts(1+dice.IntN(10e6)), round%2 == 0
		var promised commitment.Profile
		var most commitment.Watts
		for i := range sections {
			s, first, second := &sections[i], some(), some()
			if s.Most = some() + some(); flat {
				second, s.Most = first, first+some()
			}
			s.Transformer, s.Steps = string(rune('a'+i)), halves(first, second)
			promised, most = promised.Plus(s.Steps), most+s.Most
		}
		move := control.NewMove(rest, promised, asked, false)
		lower := asked < promised.At(rest.From)
		answer, parts := Divide(&move, sections)
		if answer.Decision == schema.Refused {
			if lower || flat && 100*most > 101*promised.At(rest.From) {
				t.Fatalf("%+v of %d W got %+v", move, most, answer)
			}
			continue
		}
		var sum commitment.Profile
		for _, s := range sections {
			var own commitment.Profile
			if i := slices.IndexFunc(parts, func(p shard.TargetPart) bool { return p.Transformer == s.Transformer }); i >= 0 {
				own = parts[i].Over(rest)
			}
			gains := len(own.Over(s.Steps)) > 0
			if top, _ := own.Within(move.Raised).Peak(); gains && (lower || top > s.Most) || flat && !lower && len(s.Steps.Over(own)) > 0 {
				t.Fatalf("%+v got %v of %+v", s, own, move)
			}
			sum = sum.Plus(own)
		}
		switch {
		case !slices.Equal(sum, answer.Until(rest.Until)), len(move.Kept().Over(sum)) > 0, answer.Admitted > asked,
			lower && answer.Decision != schema.Admitted, flat && answer.Admitted != min(asked, most):
			t.Fatalf("%+v of %d W got %+v, in parts of %v", move, most, answer, sum)
		}
	}
}

func TestBeforeLevel8ATargetHasOneFigureForEachSection(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	some := func() commitment.Watts { return commitment.Watts(dice.IntN(2e6) * min(1, dice.IntN(4))) }
	for range 8000 {
		sections, asked := make([]owner.SectionRest, 1+dice.IntN(4)), commitment.Watts(1+dice.IntN(4e6))
		var promised commitment.Profile
		var worst commitment.Watts
		for i := range sections {
			sections[i] = owner.SectionRest{Transformer: string(rune('a' + i)), Steps: halves(some(), some()), Most: some() + some()}
			promised, worst = promised.Plus(sections[i].Steps), worst+sections[i].Steps.Lowest(rest)
		}
		move := control.NewMove(rest, promised, asked, dice.IntN(4) == 0)
		move.Flat = true
		told := slices.Clone(sections)
		for i := range told {
			if dice.IntN(3) == 0 { // its owner is of the last release
				told[i].Promised, told[i].Steps = told[i].Steps.Lowest(rest), nil
			}
		}
		answer, parts := Divide(&move, told)
		lower := asked < promised.At(rest.From)
		var sum commitment.Watts
		for _, part := range parts {
			s := sections[part.Transformer[0]-'a']
			gained := part.Over(rest).Over(s.Steps)
			if len(part.Steps) > 0 || !slices.Equal(gained, gained.Within(move.Raised)) || len(gained) > 0 && commitment.Watts(part.Promised) > s.Most {
				t.Fatalf("%+v got %+v of %+v", s, part, move)
			}
			sum += commitment.Watts(part.Promised)
		}
		whole, stands := 1000*sum >= control.WholeAskPerMille*asked, answer.Decision != schema.Refused
		lost, _ := move.Kept().Over(answer.Until(rest.Until)).Peak()
		// These add up both halves: what is cut beyond the ask as it stands, and what one figure for each would lose.
		var beyond, loses commitment.Watts
		for _, m := range []protocol.Minute{rest.From, rest.Until - 1} {
			beyond, loses = beyond+max(promised.At(m)-asked, 0), loses+max(min(promised.At(m), asked)-worst, 0)
		}
		if lower && move.Raised.Empty() && 1000*worst < control.WholeAskPerMille*asked && stands != (loses <= beyond) {
			t.Fatalf("%+v of %+v got %+v", move, sections, answer)
		}
		switch {
		case len(answer.Steps) > 0, sum != answer.Admitted, sum > asked, whole != (answer.Decision == schema.Admitted), !whole && answer.Reason == "",
			lower && (!stands && loses <= beyond || stands && sum < min(asked, worst)), !lower && stands && !whole && !move.Raised.Empty() && lost > 0:
			t.Fatalf("%+v of %+v got %+v, in parts of %v", move, sections, answer, parts)
		}
	}
}

func TestBeforeLevel8ALowerTargetKeepsItsMinimum(t *testing.T) {
	sections := []owner.SectionRest{{Transformer: "a", Steps: halves(100e3, 40e3)}}
	for minimum, want := range map[commitment.Watts]schema.Decision{40e3: schema.ScaledDown, 44e3: schema.Refused} {
		move := control.NewMove(rest, sections[0].Steps, 45e3, false)
		move.Flat, move.Minimum = true, minimum
		if answer, _ := Divide(&move, sections); answer.Decision != want {
			t.Errorf("with a minimum of %d W it got %+v", minimum, answer)
		}
	}
}

func TestATargetIsDivided(t *testing.T) {
	type parts = []shard.TargetPart
	for name, test := range map[string]struct {
		a, b     owner.SectionRest
		asked    commitment.Watts
		shaped   bool
		admitted commitment.Profile
		want     parts
	}{
		"a raise counts what a section can no longer give": {
			a: owner.SectionRest{Promised: 100e3, Most: 70e3}, b: owner.SectionRest{Promised: 100e3, Most: 150e3}, asked: 300e3,
			admitted: halves(220e3, 220e3), want: parts{{Transformer: "a", Promised: 100e3}, {Transformer: "b", Promised: 120e3}},
		},
		"and what one takes back as its homes catch up": {
			a: owner.SectionRest{Takes: 9e3}, b: owner.SectionRest{Promised: 40e3, Most: 62e3}, asked: 100e3,
			admitted: halves(53e3, 53e3), want: parts{{Transformer: "b", Promised: 53e3}},
		},
		"a lower target moves no kW to another feeder": {
			a: owner.SectionRest{Steps: halves(70e3, 0)}, b: owner.SectionRest{Steps: halves(0, 70e3)}, asked: 60e3,
			admitted: halves(60e3, 60e3), want: parts{{Transformer: "a", Steps: halves(60e3, 0)}, {Transformer: "b", Steps: halves(0, 60e3)}},
		},
		"a weak extension does not pull it down": {
			a: owner.SectionRest{Steps: halves(248e3, 28e3), Most: 66e3}, asked: 200e3,
			admitted: halves(200e3, 28e3), want: parts{{Transformer: "a", Promised: 28e3, Steps: halves(200e3, 28e3)}},
		},
		"nor does a raise that cannot be had": {
			a: owner.SectionRest{Steps: halves(66e3, 10e3), Most: 17e3}, asked: 80e3,
		},
		"it takes the place of a shape's lower step": {
			a: owner.SectionRest{Steps: halves(100e3, 0), Most: 70e3}, asked: 60e3, shaped: true,
			admitted: halves(60e3, 60e3), want: parts{{Transformer: "a", Promised: 60e3}},
		},
		"it is taken first from homes that have left": {
			a: owner.SectionRest{Promised: 100e3, Unfit: halves(100e3, 100e3)}, b: owner.SectionRest{Promised: 100e3}, asked: 80e3,
			admitted: halves(80e3, 80e3), want: parts{{Transformer: "b", Promised: 80e3}},
		},
	} {
		test.a.Transformer, test.b.Transformer = "a", "b"
		move := control.NewMove(rest, test.a.Within(rest).Plus(test.b.Within(rest)), test.asked, test.shaped)
		answer, got := Divide(&move, []owner.SectionRest{test.a, test.b})
		if !slices.Equal(answer.Until(rest.Until), test.admitted) || !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: it is admitted %+v, in parts of %v", name, answer, got)
		}
	}
}

func TestARaiseBeginsNoSoonerThanItWasPlannedFor(t *testing.T) {
	sections := []owner.SectionRest{{Transformer: "a", Steps: halves(10e3, 10e3), Most: 20e3, From: rest.From}, {Transformer: "b", Most: 30e3, From: rest.From + 1}}
	move := control.NewMove(rest, sections[0].Steps, 50e3, false)
	answer, parts := Divide(&move, sections)
	want := control.Target{From: rest.From + 1, Asked: 50e3, Admitted: 50e3, Decision: schema.Admitted}
	if !reflect.DeepEqual(answer, want) || !reflect.DeepEqual(parts, []shard.TargetPart{{Transformer: "a", Promised: 20e3}, {Transformer: "b", Promised: 30e3}}) {
		t.Errorf("it is admitted %+v, in parts of %v", answer, parts)
	}
}

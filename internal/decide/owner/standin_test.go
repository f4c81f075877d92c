package owner_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
)

// standIn is failOver to an owner that cannot read the models of elm.
func (r *rig) standIn() {
	r.failOver()
	r.owner = owner.New(r.state, r.term, r.now, owner.Inherit(r.state, func(section uint32, chain record.Chain) ([]byte, error) {
		if r.state.Sections[section].Feeder == "elm" {
			return nil, errors.New("input/output error")
		}
		return chain.Read(r.record.scan, section)
	}, r.loans, r.now, owner.InTurn))
}

func TestAStandInSavesOnlySoundFeedersWhoseMembersAreUnchanged(t *testing.T) {
	t.Parallel()
	refeed := func(transformer int, feeder string) func(*twoShards) {
		return func(c *twoShards) {
			row := c.state.Transformers[transformer].Transformer
			row.Feeder = feeder
			c.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
		}
	}
	for name, test := range map[string]struct {
		move     func(*twoShards)
		oakSaves bool
	}{
		"nothing moves":                   {func(*twoShards) {}, true},
		"a transformer to a new feeder":   {refeed(0, "new"), true},
		"a transformer to a sound feeder": {refeed(0, "oak"), false},
		"a transformer from a sound one":  {refeed(1, "elm"), false},
		"a home to a sound feeder":        {func(c *twoShards) { c.change(c.update(c.homes[0], "t1")) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &twoShards{rig: newRig(t, 3, 2), version: 100}
			c.run(5)
			before := map[string]record.Chain{}
			for _, s := range c.state.Sections {
				before[s.Feeder] = s.Kept
			}
			c.standIn()
			test.move(c)
			c.run(5)
			c.standIn() // one that did not see the move
			c.run(5)
			for _, s := range c.state.Sections {
				if saved := s.Kept != before[s.Feeder]; saved != (s.Feeder == "oak" && test.oakSaves) {
					t.Errorf("%s saved: %v", s.Feeder, saved)
				}
			}
			c.failOver()
			c.run(5)
			for _, s := range c.state.Sections {
				if len(s.Transformers) > 0 && s.Kept == before[s.Feeder] {
					t.Errorf("the relieving owner has not saved %s", s.Feeder)
				}
			}
		})
	}
}

func TestACutThatAStandInMeasuredIsPaidAsByASoundOwner(t *testing.T) {
	t.Parallel()
	pay := func(takeOver func(*rig)) float64 {
		r := newRig(t, 1, 5)
		r.run(180)
		r.call(1)
		r.run(15)
		takeOver(r)
		r.run(42)
		r.failOver()
		r.run(30)
		return r.settledKWh()
	}
	if sound, paid := pay((*rig).failOver), pay((*rig).standIn); math.Abs(paid/sound-1) > 0.03 {
		t.Errorf("%.2f kWh is paid for, where a sound owner gives %.2f", paid, sound)
	}
}

func TestAHomeThatLeavesAStandInGetsItsModelLater(t *testing.T) {
	t.Parallel()
	normal := func(takeOver func(*rig), sends bool) float64 {
		c := &twoShards{rig: newRig(t, 2, 8), other: newRig(t, 0, 0), version: 100}
		c.other.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t9", Feeder: "ash", WeatherZone: "z", Nameplate: 49_000, Limit: 49_000}}}})
		leaving := slices.Clone(c.homes[:8])
		for _, h := range leaving {
			h.strips = pump / 2 // so that it is unlike a cautious model
		}
		c.runUntil(c.minute(12 * 60))
		takeOver(c.rig)
		c.runUntil(c.minute(2))
		for _, h := range leaving {
			c.emigrate(h)
		}
		c.runUntil(c.minute(3))
		c.failOver()
		c.other.failOver()
		for range 2 {
			if late := c.view(owner.Query{Emigrants: true}).LateModels; sends && len(late) > 0 {
				c.other.view(owner.Query{LateModels: late})
			}
			c.runUntil(c.minute(1))
		}
		c.other.failOver()
		c.other.call(1)
		c.runUntil(c.minute(75))
		return c.other.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.BaselineKW
	}
	sound, late, never := normal((*rig).failOver, false), normal((*rig).standIn, true), normal((*rig).standIn, false)
	if math.Abs(late-sound) > math.Abs(never-sound)/3 {
		t.Errorf("their baseline is %.2f kW with the late model and %.2f without, where a sound owner's move gives %.2f", late, never, sound)
	}
	if again := normal((*rig).failOver, true); again != sound {
		t.Errorf("homes that took their models along have a baseline of %.2f kW, and %.2f once older ones are offered", sound, again)
	}
}

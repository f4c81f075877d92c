package owner_test

import (
	"errors"
	"math"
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

package control_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// protected lists the transformers that their own shards take to be under an order.
func (c *cluster) protected() (ids []string) {
	for _, s := range c.shards {
		for _, t := range s.state.Transformers {
			for _, order := range s.state.Protections {
				if order.Span().Has(c.now.Minute()) && order.Scope.Covers(&t.Transformer) {
					ids = append(ids, t.ID)
				}
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestAProtectionOrderReachesEveryShardWhateverCrashes(t *testing.T) {
	atEveryStep(t, func(c *cluster) {
		c.must(control.ProtectCommand("ana", schema.Protect{RequestID: "p", Scope: schema.Scope{"f0", "f2-t0"}}))
	}, func(c *cluster) {
		if got := c.protected(); !slices.Equal(got, []string{"f0-t0", "f2-t0"}) {
			c.Errorf("the shards protect %v", got)
		}
	})
}

func TestAStandingOrderCoversWhatJoinsItsRegionUntilItIsEnded(t *testing.T) {
	c := loaded(t)
	order := schema.Protect{RequestID: "p", Scope: schema.Scope{"r1"}}
	id := c.must(control.ProtectCommand("ana", order)).Protection
	if again := c.must(control.ProtectCommand("ana", order)).Protection; again != id || len(c.state.Protections(c.now)) != 1 {
		t.Errorf("a retry made order %d", again)
	}
	c.do(&control.Import{Rows: town(4, 2).Rows()})
	if got := c.protected(); !slices.Equal(got, []string{"f1-t0", "f1-t1", "f3-t0", "f3-t1"}) {
		t.Errorf("the shards protect %v", got)
	}
	c.do(&control.EndProtection{ID: id})
	c.do(&control.EndProtection{ID: id})
	if ended, _ := c.state.Protection(id, c.now); c.protected() != nil || ended.State != schema.ProtectionEnded {
		t.Errorf("the order is %+v, and the shards protect %v", ended, c.protected())
	}
	for home, want := range map[string]int{"f1-t0-h0": 2, "f0-t0-h0": 0} {
		if got := c.state.Actions(schema.RecordQuery{Home: home}, nil); len(got) != want {
			t.Errorf("the record of %s has %v", home, got)
		}
	}
}

func TestProtectionOrdersThatCannotBeKeptAreRefusedWithTheReason(t *testing.T) {
	c := loaded(t)
	now := c.now.Time()
	for reason, order := range map[string]schema.Protect{
		`is named "f9"`:        {Scope: schema.Scope{"f0", "f9"}},
		`is named ""`:          {Scope: schema.Scope{""}},
		"over 30 days ahead":   {Start: now.AddDate(0, 0, 31)},
		"that time has passed": {Start: now.Add(-2 * time.Hour), DurationMin: 60},
		"a timed order lasts":  {DurationMin: schema.MaxProtectionMin + 1},
	} {
		if _, err := c.apply(control.ProtectCommand("ana", order)); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, and got %v", reason, err)
		}
	}
	var err error
	for i := 0; err == nil && i < 1000; i++ {
		_, err = c.apply(control.ProtectCommand("ana", schema.Protect{RequestID: fmt.Sprint(i)}))
	}
	if schema.CodeOf(err) != schema.Conflict || len(c.state.Protections(c.now)) != 256 {
		t.Errorf("%d orders were taken before %v", len(c.state.Protections(c.now)), err)
	}
}

func TestFormat4TakesNoProtectionAndNoTransformerInACall(t *testing.T) {
	command := control.ProtectCommand("ana", schema.Protect{})
	command.Level = wire.Format4
	if _, err := wire.Encode(command); !errors.As(err, new(*wire.LevelError)) {
		t.Errorf("an order was encoded: %v", err)
	}
	old := loaded(t).state
	old.Level = wire.Format4
	call := control.CallCommand("ana", smallCall("c", "f0-t0"))
	call.Level, call.At = wire.Format4, evening
	if _, err := old.Apply(call); schema.CodeOf(err) != schema.Invalid {
		t.Errorf("a call on a transformer gave %v", err)
	}
}

func TestARespeltFeederKeepsItsRatingAndItsOrdersAndARenamedOneAsksFirst(t *testing.T) {
	c := loaded(t)
	rate := control.RateOf(schema.Ratings{Feeders: []schema.FeederRating{{Name: "f0", Substation: new("mill"), LimitKW: new(45.0)}}})
	c.must(&control.Command{Level: wire.Format6, Change: rate})
	c.must(control.ProtectCommand("ana", schema.Protect{RequestID: "p", Scope: schema.Scope{"f0"}}))
	c.sync("transformer_id,feeder|f0-t0,F0")
	if got := c.state.Directory.Ratings().Feeders[0]; got.Name != "F0" || got.LimitKW == nil || got.Substation == nil {
		t.Errorf("the feeder is %+v", got)
	}
	if got := c.protected(); !slices.Equal(got, []string{"f0-t0"}) {
		t.Errorf("the shards protect %v", got)
	}
	if got := c.objection("transformer_id,feeder|f0-t0,elm"); !strings.Contains(got, "1 rating") {
		t.Errorf("a new name gets %q", got)
	}
}

func TestARestoreNamesTheOrdersThatItBringsBackAndReusesNoNumber(t *testing.T) {
	c := loaded(t)
	first := control.ProtectCommand("ana", schema.Protect{RequestID: "p"})
	first.Level = wire.Format6
	id := c.must(first).Protection
	c.state.Restore(7, c.now)
	next := c.must(control.ProtectCommand("ana", schema.Protect{RequestID: "q"})).Protection
	if alarms := c.state.RestoreAlarms(c.now.Minute()); next < id+1000 || len(alarms) != 1 || !strings.Contains(alarms[0].Message, ": 1.") {
		t.Errorf("the next order is %d, and the alarms are %v", next, alarms)
	}
	if c.must(&control.Command{By: "ana", Change: &control.EndProtection{ID: id}}); len(c.state.RestoreAlarms(c.now.Minute())) > 0 {
		t.Error("the alarm outlasts the order")
	}
}

package console_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestOrdersAndListsAreShownAsTheyStand(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	town, b := atTheConsole(t)
	ctx := t.Context()

	b.step("a stepped limit is shown at its present step", func(t *testing.T, b browser) {
		now := good(town.Admin.Status(ctx))(t).Now
		steps := []schema.LimitStep{{From: now.Add(8 * time.Minute), LimitKW: 220}, {From: now.Add(20 * time.Hour)}}
		good(town.Admin.Protect(ctx, schema.Protect{Scope: schema.Scope{"quarry"}, LimitKW: 400, Steps: steps}))(t)
		b.visit("/protection")
		b.await("td", "quarry, under 220.0 kW, then with no limit from")
		says(t, town, "protect list", "quarry, under 220 kW, then with no limit from")
	})
	b.step("an order that is ended before its start never began", func(t *testing.T, b browser) {
		steps := []schema.LimitStep{{From: january(22, 18), LimitKW: 220}}
		order := good(town.Admin.Protect(ctx, schema.Protect{Scope: schema.Scope{"oak"}, Start: january(22, 16), LimitKW: 400, Steps: steps}))(t)
		says(t, town, "protect end 2", "It will never begin")
		b.await("td", "oak, under 400.0 kW, then under 220.0 kW from")
		b.click("tbody tr:first-child button", "End…")
		b.await("dialog", "will now never begin")
		b.click("dialog button", "End protection")
		b.await(".badge", "never began")
		says(t, town, "protect list", "never began")
		if ended := good(town.Admin.Protection(ctx, order.ID))(t); !ended.NeverBegan || ended.End.Before(ended.Start) {
			t.Errorf("the order is %+v", ended)
		}
	})
	b.step("a list that stops short says so", func(t *testing.T, b browser) {
		for _, command := range []string{"transformer list", "transformer wear", "protect pickup oak --out-for 1h"} {
			says(t, town, command+" --limit 2", "The list stops at 2.")
		}
		b.alter("^/v1/(wear|pickups)", "answer.list.length = 2")
		b.visit("/protection/wear")
		b.await(".first-of", "the first 2 of 6")
		b.visit("/protection/pickup?scope=oak&out=60")
		b.await(".first-of", "the first 2 of 3")
	})
	// An owner is missing for only a few seconds, so those answers are staged.
	b.step("figures that lack a shard say so", func(_ *testing.T, b browser) {
		b.alter("^/v1/(overloads|events/1)$", "answer.missing_shards = 1; answer.at_risk_kw = 0")
		b.visit("/events/1")
		b.await("main .tile", "At riskunknown")
		b.await("main .tile", "Armed homesunknown")
		b.visit("/protection")
		b.click("button", "Protect…")
		b.await("dialog .problem", "1 shard did not answer")
	})
}

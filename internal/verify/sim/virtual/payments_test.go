package virtual

import (
	"math"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAPaymentIsCorrectedOnlyWhileAllItsEventsAreKept(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	seen := map[int]bool{} // by the number of events that were kept
	watch(t, `
run: {start: d1 14:00, end: d2 19:00}
grid: {limit_x_nameplate: 1.4, feeders: [{name: west, home_mix: typical, transformers: [{count: 1, kva: 50, homes_each: 12}]}]}
timeline:
- {at: d1 14:30, do: call_event, event: first, start: d1 15:00, duration_min: 60, ask_kw_per_home: 1}
- {at: d1 16:30, do: call_event, event: second, start: d1 17:00, duration_min: 60, ask_kw_per_home: 1}
`, func(minutes protocol.Minute, b *backend.Backend) {
		ctx, now := t.Context(), b.Host.Clock.Now()
		give := func(account string, from protocol.Minute, homes ...string) {
			var rows grid.Rows
			for _, id := range homes {
				rows.Homes = append(rows.Homes, grid.HomeRow{Home: grid.Home{ID: id, Account: account}, AccountFrom: from, Blank: math.MaxUint32})
			}
			must[schema.ImportResult](t)(b.ImportFleet(ctx, "ana", rows, schema.ImportOptions{Confirm: true}))
		}
		must[int](t)(0, b.CloseEvents(ctx))
		switch minutes {
		case 5:
			must[int](t)(0, b.SetProgramme(ctx, "ana", winter(b, schema.Programme{})))
			must[int](t)(0, b.SetSettings(ctx, "ana", schema.Settings{TimeZone: "UTC", RetentionDays: 70}, true))
			give("right", 0, "h0", "h1", "h2", "h3")
			give("wrong", 0, "h4", "h5", "h6", "h7")
		case 28*60 + 30:
			must[schema.Statement](t)(b.IssueStatement(ctx, "ana", schema.Issue{Programme: "winter", Until: b.Now().Add(-time.Minute)}, false))
			give("owed", now.Minute()-28*60, "h4", "h5", "h6", "h7")
			paid := map[string]schema.Earnings{}
			for at := now; at < now.Add(72*24*protocol.Hour) && !t.Failed(); at = at.Add(protocol.Hour) {
				var kept int
				b.Host.ApplyControl(&control.Command{At: at, Change: new(control.Sweep)}, rows{})
				b.Host.PeekControl(func(s *control.State) { kept = int(s.NextEvent() - s.OldestEvent()) })
				seen[kept] = true
				for account, want := range map[string]string{"right": "", "wrong": map[int]string{2: "0.00"}[kept]} {
					got := must[schema.Account](t)(b.Account(ctx, account)).Payments
					if at == now && len(got) == 1 {
						paid[account] = got[0].Earnings
					}
					if len(got) != 1 || got[0].Amount == "0.00" || got[0].Earnings != paid[account] || got[0].Corrected != want {
						t.Errorf("with %d events kept, account %q has the payments %+v, want the correction %q", kept, account, got, want)
					}
				}
			}
		}
	})
	if len(seen) != 3 {
		t.Errorf("the events were not erased one by one: %v", seen)
	}
}

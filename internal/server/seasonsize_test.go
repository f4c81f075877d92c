package server_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var (
	seasonHomes = flag.Int("season-homes", 9000, "the size of the fleet in TestALargeSeasonAddsUp, which logs how long each answer takes")
	seasonCalls = flag.Int("season-events", 5, "the number of its events")
	seasonStay  = flag.Duration("season-stay", 0, "how long its server then stays up, for a browser")
)

// No simulation can run a season at full size, so the events are admitted by hand and their books made up. All that follows is real.
func TestALargeSeasonAddsUp(t *testing.T) {
	short.Skip(t)
	u := start(t, local.Options{Servers: 1, Shards: min(32, *seasonHomes/3000), Clock: clock.Clock{Start: protocol.InstantOf(evening), Speed: 30}})
	u.ctx = t.Context()
	u.Servers()[0].Kill()
	opened, ended := make(chan *backend.Backend, 1), make(chan error)
	ctx, stop := context.WithCancel(u.ctx)
	go func() {
		ended <- server.RunWith(ctx, u.Servers()[0].Dir, slog.New(slog.DiscardHandler), func(b *backend.Backend) { opened <- b })
	}()
	defer func() { stop(); u.check(<-ended) }()
	b, fleet := <-opened, town(*seasonHomes/3000, 300)
	devices := fleet.Devices
	fleet.Devices = nil // until the events are over, so that nothing is planned for them
	files := fleetcsv.WriteFleet(fleet)
	files[schema.TableHomes] = []byte("home_id,transformer_id,medical,account_number\n")
	random := rand.New(rand.NewPCG(1, 2))
	for i, number := range random.Perm(len(fleet.Homes)) {
		files[schema.TableHomes] = fmt.Appendf(files[schema.TableHomes], "%s,%s,no,%010d\n", fleet.Homes[i].ID, fleet.Homes[i].Transformer, number)
	}
	must(u.admin.ImportFleet(u.ctx, files, schema.ImportOptions{Confirm: true}))(t)
	u.check(u.admin.SetProgramme(u.ctx, schema.Programme{Name: "winter", From: evening, Until: evening.AddDate(0, 3, 0), Currency: "USD", RatePerKWh: "0.55", MaxEvents: 200}))

	firm := commitment.Watts(900 * len(fleet.Homes))
	admit := func(start time.Time) (id protocol.EventID) {
		for id == 0 { // the coordinator may be quicker, and refuse it
			decide := &control.Decide{Offer: commitment.Offer{Firm: firm}, Answer: &control.Answer{Decision: schema.ScaledDown, Firm: firm}}
			decide.Event = must(b.Host.Submit(u.ctx, *control.CallCommand("admin", schema.Call{Start: start, DurationMin: 1, AskKWPerHome: 1})))(t).Event
			id = must(b.Host.Submit(u.ctx, control.Command{Change: decide}))(t).Event
		}
		return id
	}
	var cents, wh int64
	for range *seasonCalls {
		id := admit(evening.Add(time.Minute))
		var rows []season.Row
		for home := range int32(len(fleet.Homes)) {
			if row := (season.Row{Home: home, Wh: int32(4000 + 2000*random.NormFloat64()), Overrode: random.IntN(10) == 0}); random.IntN(20) > 0 {
				rows, wh, cents = append(rows, row), wh+int64(row.Wh), cents+(max(0, int64(row.Wh))*55+500)/1000
			}
		}
		u.check(b.FileBook(u.ctx, control.Close{Event: id, MeanKW: firm.KW() * (1 + random.Float64()/5)}, rows))
	}
	u.check(u.admin.StartClock(u.ctx, schema.ClockStart{Origin: time.Now().Add(-10 * time.Second)}))
	fleet.Transformers, fleet.Homes, fleet.Devices = nil, nil, devices
	must(u.admin.ImportFleet(u.ctx, fleetcsv.WriteFleet(fleet), schema.ImportOptions{Confirm: true}))(t)

	timed := func(what string, runs int, ask func()) {
		var took []time.Duration
		for range runs {
			began := time.Now()
			ask()
			took = append(took, time.Since(began).Round(time.Millisecond))
		}
		t.Log(what, took)
	}
	want, issue := fmt.Sprintf("%d.%02d", cents/100, cents%100), schema.Issue{Programme: "winter", Until: evening.Add(2 * time.Minute)}
	var report schema.SeasonReport
	var issued schema.Statement
	var account schema.Account
	timed("the season's report", 3, func() { report = must(u.admin.SeasonReport(u.ctx, "winter", schema.Period{}))(t) })
	timed("a search", 3, func() { must(u.admin.Search(u.ctx, "0004321"))(t) })
	timed("an account", 3, func() { account = must(u.admin.Account(u.ctx, "0000004321"))(t) })
	timed("a home's story", 3, func() { must(u.admin.Story(u.ctx, schema.RecordQuery{Home: account.Homes[0]}))(t) })
	timed("a draft's export", 3, func() { u.check(u.admin.ExportDraftStatement(u.ctx, "winter", schema.Period{}, "csv", io.Discard)) })
	timed("issuing", 1, func() { issued = must(u.admin.IssueStatement(u.ctx, issue, false))(t) })
	timed("an issued statement's export", 3, func() { u.check(u.admin.ExportStatement(u.ctx, issued.ID, "csv", io.Discard)) })
	timed("the week ahead", 3, func() { must(u.admin.Week(u.ctx, schema.WeekQuery{}))(t) })
	if report.Amount != want || report.SettledKWh != float64(wh)/1000 || issued.Earnings != report.Earnings || issued.Lines != len(devices) {
		t.Errorf("the rows earn %s for %d Wh; the report has %+v, and the statement %+v", want, wh, report.Earnings, issued)
	}
	var accounts []string
	u.check(u.admin.StatementLines(u.ctx, issued.ID, func(line schema.StatementLine) error {
		if accounts = append(accounts, line.Account); line.Account == account.Account && line.Events != len(account.Events) {
			t.Errorf("the line %+v is for the rows %+v", line, account.Events)
		}
		return nil
	}))
	if len(accounts) != len(devices) || !slices.IsSorted(accounts) {
		t.Errorf("the statement has %d lines, or they are out of order", len(accounts))
	}
	// The receiver is slow, and fails the third post after it has taken it.
	var mu sync.Mutex
	posts, told := map[string]bool{}, 0
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var notice schema.Notice
		time.Sleep(100 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		if id := r.Header.Get("webhook-id"); json.NewDecoder(r.Body).Decode(&notice) == nil && !posts[id] {
			if posts[id], told = true, told+len(notice.Data.Homes); len(posts) == 3 {
				w.WriteHeader(http.StatusBadGateway)
			}
		}
	}))
	defer receiver.Close()
	u.check(u.admin.SetNoticeWebhook(u.ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: secretOf(strings.Repeat("k", 32))}))
	admit(b.Now().AddDate(0, 0, 6))
	timed("telling every home of an event", 1, func() {
		u.eventually("all are told", func() bool { mu.Lock(); defer mu.Unlock(); return told >= len(devices) })
	})
	u.eventually("the failure is over", func() bool { return must(u.admin.NoticeWebhook(u.ctx))(t).Failure == "" })
	if mu.Lock(); told != len(devices) {
		t.Errorf("%d homes were told, under different ids", told)
	}
	mu.Unlock()
	t.Log("the profile is", u.ProfilePath())
	time.Sleep(*seasonStay)
}

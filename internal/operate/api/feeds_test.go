package api_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

type meterSink struct {
	*backend
	got []grid.MeterReading
}

func (m *meterSink) FeedMeters(_ context.Context, readings []grid.MeterReading) ([]schema.Unused, error) {
	m.got = readings
	return nil, nil
}

func newMeterRig(t *testing.T) (*rig, *meterSink) {
	sink := &meterSink{backend: &backend{}}
	r := &rig{backend: sink.backend, t: t, server: httptest.NewTLSServer(api.New(sink, slog.New(slog.DiscardHandler)))}
	t.Cleanup(r.server.Close)
	return r, sink
}

func TestAFeedTakesTimesAndIntervalsAsProgramsWriteThem(t *testing.T) {
	r, sink := newMeterRig(t)
	feed := func(end string) (int, string) {
		return r.send("POST /v1/feeds/meters", schema.RoleOperator, `[{"transformer": "t", "end": "`+end+`", "interval_s": 60.0, "load_kw": 41}]`)
	}
	for end, seconds := range map[string]int{
		"2027-01-18T22:31:10Z": 10, "2027-01-18 17:31:10-05:00": 10, "2027-01-18 17:31-05:00": 0, "2027-01-18T17:31:00-0500": 0, "1/18/2027 5:31 PM EST": 0,
	} {
		want := grid.MeterReading{Transformer: "t", End: protocol.InstantOf(time.Date(2027, 1, 18, 22, 31, seconds, 0, time.UTC)), Interval: protocol.OneMinute, Load: 41_000}
		if status, answer := feed(end); status != http.StatusOK || sink.got[0] != want {
			t.Errorf("%s: %d %s, and read as %v", end, status, answer, sink.got)
		}
	}
	for _, end := range []string{"2027-01-18 17:31", "1/2/2027 17:31Z", "soon", ""} {
		if status, answer := feed(end); status != http.StatusBadRequest || !strings.Contains(answer, "2027-01-18") || !strings.Contains(answer, end) || len(answer) > 400 {
			t.Errorf("%q: %d %s; want a refusal that names it", end, status, answer)
		}
	}
}

func TestOneMeterCannotHaveABatchRefused(t *testing.T) {
	r, sink := newMeterRig(t)
	var rows []string
	for id, load := range map[string]string{"sound": "41", "watts": "120000", "total": "8.5e9", "dead": "null"} {
		rows = append(rows, `{"transformer": "`+id+`", "end": "2027-01-18T22:31:00Z", "interval_s": 60, "load_kw": `+load+`}`)
	}
	status, answer := r.send("POST /v1/feeds/meters", schema.RoleOperator, "["+strings.Join(rows, ",")+"]")
	if status != http.StatusOK || len(sink.got) != 3 || !strings.Contains(answer, `"dead"`) {
		t.Fatalf("%d %s, and the intake got %v", status, answer, sink.got)
	}
	for _, reading := range sink.got {
		if (reading.Load > 100e6) != (reading.Transformer != "sound") {
			t.Errorf("the intake got %v, which hides what was sent", reading)
		}
	}
}

func TestAShortImportDoesNotWaitForALongOne(t *testing.T) {
	r := newRig(t)
	begun, listed := make(chan struct{}), make(chan struct{})
	r.importFleet = func(rows grid.Rows, _ bool) (schema.ImportResult, error) {
		if len(rows.Homes) > 1 {
			close(begun)
			<-listed
		}
		return schema.ImportResult{}, nil
	}
	importHomes := func(ctx context.Context, n int) error {
		var file strings.Builder
		file.WriteString("home_id,transformer_id,medical,notes\n")
		for i := range n {
			fmt.Fprintf(&file, "h%d,t,yes,%500s\n", i, ".")
		}
		_, err := r.client(schema.RoleAdmin).ImportFleet(ctx, map[string][]byte{schema.TableHomes: []byte(file.String())}, schema.ImportOptions{})
		return err
	}
	long := make(chan error)
	go func() { long <- importHomes(t.Context(), 10_000) }()
	<-begun
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	short := importHomes(ctx, 1)
	close(listed)
	if err := errors.Join(short, <-long); err != nil {
		t.Fatal(err)
	}
}

type weatherSink struct {
	*backend
	got []grid.Weather
}

func (*weatherSink) CheckWeather(_ context.Context, zones []grid.Weather, _ bool) ([]grid.Weather, []schema.Unused, error) {
	return zones, nil, nil
}

func (w *weatherSink) SetWeather(_ context.Context, _ string, zones []grid.Weather) error {
	w.got = zones
	return nil
}

func TestAnImpossibleZoneHoldsUpNoOther(t *testing.T) {
	sink := &weatherSink{backend: &backend{}}
	r := &rig{backend: sink.backend, t: t, server: httptest.NewTLSServer(api.New(sink, slog.New(slog.DiscardHandler)))}
	t.Cleanup(r.server.Close)
	status, answer := r.send("POST /v1/feeds/weather", schema.RoleOperator, `[
		{"zone": "coast", "points": [{"at": "2027-01-18T22:00:00Z", "outdoor_c": 57}, {"at": "2027-01-18T23:00:00Z", "outdoor_c": 63}]},
		{"zone": "hills", "points": [{"at": "2027-01-18T22:00:00Z", "outdoor_c": -9}]}]`)
	if status != http.StatusOK || len(sink.got) != 1 || sink.got[0].Zone != "hills" || !strings.Contains(answer, `"readings":1,`) || !strings.Contains(answer, `"impossible"`) {
		t.Errorf("%d %s, and %v is set", status, answer, sink.got)
	}
}

package api_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARefusalListsTheReadersFaultsAndTheDirectorys(t *testing.T) {
	r := newRig(t)
	r.importFleet = func(rows grid.Rows, dryRun bool) (schema.ImportResult, error) {
		if !dryRun || len(rows.Homes) != 2 {
			t.Errorf("got %+v, dry run %v", rows, dryRun)
		}
		return schema.ImportResult{}, &schema.Error{Code: schema.Invalid, Rows: []schema.RowError{
			{Table: "homes", ID: "a", Message: "no such transformer"}, {Table: "homes", ID: "b", Message: "a second fault"},
		}}
	}
	files := map[string][]byte{"homes": []byte("home_id,transformer_id,medical\na,t9,no\nb,t0,maybe\nb,t0,no\n")}
	_, err := r.client(schema.RoleAdmin).ImportFleet(t.Context(), files, schema.ImportOptions{})
	for _, want := range []string{"faulty rows: 3", "line 2 (a): no such transformer", "line 3 (b): medical is", "line 4 (b): this home_id"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

type sinkInShanghai struct{ meterSink }

func (*sinkInShanghai) Settings(context.Context) (schema.Settings, error) {
	return schema.Settings{TimeZone: "Asia/Shanghai"}, nil
}

func TestAFeedsLettersAreThoseOfTheClustersZone(t *testing.T) {
	sink := &sinkInShanghai{meterSink{backend: &backend{}}}
	r := &rig{backend: sink.backend, t: t, server: httptest.NewTLSServer(api.New(sink, slog.New(slog.DiscardHandler)))}
	defer r.server.Close()
	_, answer := r.send("POST /v1/feeds/meters", schema.RoleOperator, `[{"transformer": "t", "end": "2027-01-18 17:00 CST", "interval_s": 60, "load_kw": 41}]`)
	if len(sink.got) != 1 || sink.got[0].End != protocol.InstantOf(time.Date(2027, 1, 18, 9, 0, 0, 0, time.UTC)) {
		t.Errorf("read as %v: %s", sink.got, answer)
	}
}

func TestAnImportMayTakeOnlyPartOfItsServersMemory(t *testing.T) {
	former := debug.SetMemoryLimit(16 << 20)
	r := newRig(t)
	debug.SetMemoryLimit(former)
	r.importFleet = func(grid.Rows, bool) (schema.ImportResult, error) { return schema.ImportResult{}, nil }
	for homes, want := range map[int]schema.Code{5000: "", 50_000: schema.TooLarge} {
		file := []byte("home_id,transformer_id,medical\n")
		for i := range homes {
			file = fmt.Appendf(file, "h%d,t,no\n", i)
		}
		if _, err := r.client(schema.RoleAdmin).ImportFleet(t.Context(), map[string][]byte{schema.TableHomes: file}, schema.ImportOptions{}); schema.CodeOf(err) != want {
			t.Errorf("%d homes got %v", homes, err)
		}
	}
}

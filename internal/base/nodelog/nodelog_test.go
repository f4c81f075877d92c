package nodelog_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"northmere.example/rebound/internal/base/nodelog"
)

func TestAProgramGoesOnWhileItsLogsReaderStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		log, lines := nodelog.New(to, slog.LevelInfo, true), json.NewDecoder(from)
		next := func() (line struct {
			Msg   string
			Lines int
		},
		) {
			if err := lines.Decode(&line); err != nil {
				t.Fatal(err)
			}
			return line
		}
		for _, text := range []string{"first", "second", "third"} {
			log.Info(text)
		}
		first := next()
		synctest.Wait()
		log.Info("fourth")
		if gap, last := next(), next(); first.Msg != "first" || gap.Lines != 2 || last.Msg != "fourth" {
			t.Errorf("the log has %v, %v and %v", first, gap, last)
		}
	})
}

func TestAProgramEndsWhileItsLogsReaderStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		nodelog.WriteLast(to, "why")
		line := make([]byte, 10)
		if n, _ := from.Read(line); string(line[:n]) != "why\n" {
			t.Errorf("it wrote %q", line[:n])
		}
	})
}

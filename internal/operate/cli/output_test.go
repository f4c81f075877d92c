package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

func TestNoFigureIsMinusZero(t *testing.T) {
	var out strings.Builder
	if err := writePage(&out, func(p page) { p.row(-0.04, power(-0.04), -0.06, power(-0.06)) }); err != nil {
		t.Fatal(err)
	}
	if want := "0.0  0.0 kW  -0.1  -0.1 kW\n"; out.String() != want {
		t.Errorf("got %q, want %q", &out, want)
	}
}

func TestAFileIsNeverSavedOverAPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(syscall.Mkfifo("pipe", 0o600), os.Symlink("pipe", "link")); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"pipe", "link", "-"} {
		if saveWhole(path, func(io.Writer) error { return nil }) == nil {
			t.Errorf("%s was saved", path)
		}
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			t.Errorf("%s is now a plain file", path)
		}
	}
}

func TestAMovedTargetHidesNoReasonOfARestore(t *testing.T) {
	start := time.Date(2027, 1, 18, 17, 0, 0, 0, time.UTC)
	moved := []schema.Change{{Target: &schema.Target{From: start, Decision: schema.Admitted}}}
	for name, c := range map[string]struct {
		event schema.Event
		shown bool
	}{
		"waiting":         {schema.Event{End: start, Unconfirmed: true}, true},
		"never confirmed": {schema.Event{End: start}, true},
		"confirmed":       {schema.Event{End: start, ContinuedAs: 2}, true},
		"running":         {schema.Event{End: start.Add(time.Hour)}, false},
	} {
		c.event.Call.Start, c.event.Changes, c.event.Reason = start, moved, "Its own reason."
		var out strings.Builder
		err := writePage(&out, func(p page) { (&session{zone: time.UTC}).writeEvent(p, c.event) })
		if err != nil || strings.Contains(out.String(), c.event.Reason) != c.shown {
			t.Errorf("%s, it shows %s: %v", name, &out, err)
		}
	}
}

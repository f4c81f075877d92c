package backend

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

func TestNoOutlookIsDroppedWhileItsCallerWaits(t *testing.T) {
	var all surveys
	week := func(i int) *survey { return &survey{name: fmt.Sprint("week ", i), cuts: make([]cut, 7*24)} }
	var kept []*survey
	for i := range 1000 {
		if s, err := all.keep(week(i), 0); err == nil {
			kept = append(kept, s)
		} else if schema.CodeOf(err) != schema.Unavailable {
			t.Fatal(err)
		}
	}
	if len(kept) < 300 || len(kept)*7*24 > mostCuts {
		t.Fatalf("%d weeks are kept", len(kept))
	}
	for i := 1; i < len(kept); i++ {
		if s, err := all.keep(week(i), time.Second); s != kept[i] {
			t.Fatalf("week %d began again (error: %v)", i, err)
		}
	}
	if _, err := all.keep(week(1000), surveyPatience); err != nil || all.all[0] != kept[1] {
		t.Errorf("the week that nobody waits for did not make room (error: %v)", err)
	}
}

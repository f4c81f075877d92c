package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A server and a hub call adjtimex to learn whether the clock is synchronised. These settings refuse even that.
func TestNoServiceHidesTheStateOfTheClock(t *testing.T) {
	units, _ := filepath.Glob("../../deploy/*.service")
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if setting := regexp.MustCompile(`(?m)^(ProtectClock|SystemCallFilter)=.*`).Find(text); err != nil || setting != nil {
			t.Errorf("%s has %s, %v", unit, setting, err)
		}
	}
}

func TestEveryPanelOfTheDashboardShowsOneCluster(t *testing.T) {
	var board struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	text, _ := os.ReadFile("../../deploy/dashboard.json")
	if err := json.Unmarshal(text, &board); err != nil || len(board.Panels) == 0 {
		t.Fatal("there are no panels: ", err)
	}
	for _, panel := range board.Panels {
		for _, target := range panel.Targets {
			if strings.Count(target.Expr, "rebound_") != strings.Count(target.Expr, `{job="$job",cluster="$cluster"`) {
				t.Errorf("%s mixes clusters in %s", panel.Title, target.Expr)
			}
		}
	}
}

package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAScenarioStartsFromTheOneThatItExtends(t *testing.T) {
	folder := t.TempDir()
	for name, text := range map[string]string{
		"base":   "seed: 7\nrun: {servers: 5}\ngrid: {feeders: [{name: oak, home_mix: typical, transformers: [{count: 2, kva: 50, homes_each: 3}]}]}",
		"middle": "extends: base.yaml\nrun: {start: d1 04:00}",
		"top":    "seed: 9\nextends: middle.yaml\ngrid: {limit_x_nameplate: 2}",
		"circle": "extends: circle.yaml",
		"faulty": "\nsead: 1",
		"heir":   "extends: faulty.yaml",
		"orphan": "extends: lost.yaml",
	} {
		if err := os.WriteFile(filepath.Join(folder, name+".yaml"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := Load(filepath.Join(folder, "top.yaml"), Options{})
	if err != nil || s.Seed != 9 || s.Run.Servers != 5 || s.Run.Start.String() != "d1 04:00" || s.Grid.LimitX != 2 || len(s.Grid.Feeders) != 1 {
		t.Errorf("got %+v, %v", s, err)
	}
	for name, want := range map[string]string{"circle": "in a circle", "heir": "faulty.yaml: line 2", "orphan": "lost.yaml"} {
		if _, err := Load(filepath.Join(folder, name+".yaml"), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
}

package backend

import "testing"

func TestAPersonHasOneNameThatPassesForNoOther(t *testing.T) {
	actors := []string{"Ann.Lee@Example.com", "admin", "bill"}
	for name, want := range map[string]string{
		"carol": "carol", "bill": "bill", "ann.lee@example.com": actors[0], "Admin": "", "\u0430dmin": "", "biII": "", "Ann.Lee@ExampIe.com": "",
	} {
		if got, err := recordedName(name, actors); got != want || (err == nil) != (want != "") {
			t.Errorf("%+q signs in as %q (%v), want %q", name, got, err, want)
		}
	}
}

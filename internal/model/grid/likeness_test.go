package grid_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
)

func TestDamagedCopies(t *testing.T) {
	for id, of := range map[string]string{
		"48215": "0048215", "007": "7", "7730412.0": "7730412", "7,730,412": "7730412", "7.730412e6": "7730412",
		"p-55a": "P-55A", "P 55": "P55", `="0042"`: "0042", "１２": "12", "10443720001234500": "10443720001234567",
	} {
		if !grid.DamagedCopy(id, of) || grid.Likeness(id) != grid.Likeness(of) {
			t.Errorf("%q is not taken for a copy of %q", id, of)
		}
	}
	for id, of := range map[string]string{"t1-h11": "t11-h1", "100": "10", "12.1": "12.10", "10443720001234568": "10443720001234567", "same": "same"} {
		if grid.DamagedCopy(id, of) {
			t.Errorf("%q is taken for a copy of %q", id, of)
		}
	}
}

package cli

import (
	"strings"
	"testing"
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

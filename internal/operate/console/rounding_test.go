package console_test

import (
	"fmt"
	"testing"
)

func TestTheConsoleRoundsAsTheCommandLineDoes(t *testing.T) {
	t.Parallel()
	_, b := atTheConsole(t)
	b.script(`import('./format.js').then(format => { window.format = format; document.body.classList.add('imported'); })`)
	b.await("body.imported", "")
	for _, value := range []float64{4.25, 4.75, -4.25, 4.35, 4.45, 0.125, 0.375, 2.5, 4.26} {
		for digits := range 3 {
			if got, want := b.text(fmt.Sprintf("format.number(%v, %d)", value, digits)), fmt.Sprintf("%.*f", digits, value); got != want {
				t.Errorf("%v is shown as %s, and printed as %s", value, got, want)
			}
		}
	}
}

package live

import (
	"context"
	"slices"
	"testing"

	"northmere.example/rebound/schema"
)

func TestAnExportThatIsCutShortIsReadAgainFromItsStart(t *testing.T) {
	attempts := 0
	rows, err := whole(t.Context(), func(_ context.Context, last int, yield func(int) error) error {
		for row := 1; row <= last; row++ {
			if attempts < 2 && row == last {
				attempts++
				return schema.Errorf(schema.Unavailable, "the answer was cut short")
			}
			_ = yield(row)
		}
		return nil
	}, 3)
	if err != nil || !slices.Equal(rows, []int{1, 2, 3}) {
		t.Errorf("got %v, %v", rows, err)
	}
}

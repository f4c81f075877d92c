package backend

import (
	"context"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
)

func TestAStatusTakesTheLastSurveysOnlyIfFreshOnesAreLate(t *testing.T) {
	t.Parallel()
	b := newByHand(t).backend
	for _, c := range []struct {
		busy, surveyed bool
		want           []bool // whether each request was for the last survey
	}{
		{false, true, []bool{false}}, {true, true, []bool{false, true}}, {true, false, []bool{false, true, false}},
	} {
		var asked []bool
		replies, err := b.statuses(t.Context(), func(ctx context.Context, q owner.Query) ([]shardReply, error) {
			if asked = append(asked, q.AsSurveyed); c.busy && len(asked) == 1 {
				<-ctx.Done()
			}
			if ctx.Err() != nil || q.AsSurveyed && !c.surveyed {
				return nil, errMissing(1)
			}
			return make([]shardReply, 2), nil
		})
		if err != nil || len(replies) != 2 || !slices.Equal(asked, c.want) {
			t.Errorf("%+v: asked %v, and got %d replies (error: %v)", c, asked, len(replies), err)
		}
	}
}

package host

import (
	"cmp"
	"context"
	"slices"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// tokenVerdict is what one server's control state says of a token, and how far that state has got.
type tokenVerdict struct {
	Index   uint64       `wire:"1"`
	Refusal schema.Error `wire:"2"`
}

// CanvassToken checks a token where there is no leader to ask, by the latest control state among a majority of the servers.
// The end of a token is confirmed only once a majority have it on disk as committed, so one of those knows.
func (h *Host) CanvassToken(ctx context.Context, hash []byte) error {
	ctx, cancel := h.WithTimeout(ctx, Patience)
	defer cancel()
	status := h.Node.Status()
	voters := status.Groups[ControlGroup].Voters
	verdicts := make([]*tokenVerdict, len(status.Members))
	sched.Each(h, len(verdicts), func(i int) {
		if m := status.Members[i]; m.Reachable && slices.Contains(voters, m.ID) {
			a, _ := h.call(ctx, m.ID, &call{Token: hash})
			verdicts[i] = a.Token
		}
	})
	verdicts = slices.DeleteFunc(verdicts, func(v *tokenVerdict) bool { return v == nil })
	if len(verdicts) < replica.Majority(len(voters)) {
		return schema.Errorf(schema.Conflict, "fewer than a majority of the servers have answered; start more of them, or restore a backup")
	}
	if latest := slices.MaxFunc(verdicts, func(a, b *tokenVerdict) int { return cmp.Compare(a.Index, b.Index) }); latest.Refusal.Code != "" {
		return &latest.Refusal
	}
	return nil
}

// judgeToken waits until this server has applied all that it knows to be committed, which one that has just started has not.
func (h *Host) judgeToken(ctx context.Context, hash []byte) (*tokenVerdict, error) {
	for committed := h.Node.Status().Groups[ControlGroup].Commit; h.Node.Status().Groups[ControlGroup].Applied < committed; {
		if !h.pause(ctx, retryPause, nil) {
			return nil, errNotReady
		}
	}
	verdict := new(tokenVerdict)
	h.PeekControl(func(s *control.State) {
		verdict.Index = s.Index()
		if _, err := s.Authenticate(hash, h.Clock.Now()); err != nil {
			verdict.Refusal = *public(err)
		}
	})
	return verdict, nil
}

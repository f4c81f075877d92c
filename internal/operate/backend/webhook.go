package backend

import (
	"context"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/operate/webhook"
	"northmere.example/rebound/internal/state/control"
)

const queueCheck = time.Second

func (b *Backend) leadsControl() bool {
	return b.Host.Ready() && b.Host.Node.Leader(host.ControlGroup) == b.Host.Node.ID()
}

// postAlarms empties the webhook's queue whenever this server leads the control group, until ctx ends.
// Only posts that were open at a change of leader can be made twice.
func (b *Backend) postAlarms(ctx context.Context) {
	var sender webhook.Sender
	for wait := queueCheck; clock.Sleep(ctx, wait); {
		wait = b.postSome(ctx, &sender)
	}
}

func (b *Backend) postSome(ctx context.Context, sender *webhook.Sender) (wait time.Duration) {
	var address, failure string
	var queue []control.Notice
	look := func(s *control.State) {
		address = s.Settings().AlarmWebhook
		queue, failure = s.Notices(control.MaxNotices)
	}
	if !b.leadsControl() {
		return queueCheck
	}
	// A leader that has been replaced must not post what its successor already has.
	if b.Host.PeekControl(look); len(queue) == 0 || b.Host.Sync(ctx, host.ControlGroup) != nil {
		return queueCheck
	}
	if b.Host.PeekControl(look); len(queue) == 0 || address == "" {
		return queueCheck
	}
	posted, wait := sender.Send(ctx, address, queue)
	if posted == nil || posted.Through == 0 && posted.Early == 0 && posted.Failure == failure {
		return wait
	}
	if err := b.change(ctx, "", posted); err != nil {
		return queueCheck
	}
	if posted.Failure != "" || posted.Refused {
		b.Log.Warn("the webhook did not take an alarm", "alarm", queue[0].Alarm, "error", posted.Failure)
	}
	return wait
}

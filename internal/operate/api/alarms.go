package api

import (
	"cmp"
	"context"
	"slices"

	"northmere.example/rebound/schema"
)

// Bounds of an alarm summary. A screen asks for one every few seconds, and a storm raises an alarm on every transformer.
const (
	summaryFeeders = 30
	summaryAlarms  = 5
)

type alarmsInput struct {
	Feeder string `query:"feeder" doc:"Absent means all."`
}

func (s *service) alarms(ctx context.Context, in *alarmsInput) ([]schema.Alarm, error) {
	alarms, err := s.backend.Alarms(ctx)
	if err == nil && in.Feeder != "" {
		err = s.backend.CheckFeeder(in.Feeder)
	}
	// A feeder whose shard does not answer must not look as if it had no alarms.
	return slices.DeleteFunc(alarms, func(alarm schema.Alarm) bool {
		return in.Feeder != "" && alarm.Feeder != in.Feeder && alarm.Code != "shards_silent"
	}), err
}

func (s *service) summariseAlarms(ctx context.Context) (schema.AlarmSummary, error) {
	alarms, err := s.backend.Alarms(ctx)
	return summarise(alarms), err
}

func summarise(alarms []schema.Alarm) schema.AlarmSummary {
	slices.SortStableFunc(alarms, func(a, b schema.Alarm) int { return urgency(b) - urgency(a) })
	summary, places := schema.AlarmSummary{Groups: []schema.AlarmGroup{}}, map[string]int{}
	for _, alarm := range alarms {
		if _, seen := places[alarm.Feeder]; !seen {
			places[alarm.Feeder] = len(summary.Groups)
			summary.Groups = append(summary.Groups, schema.AlarmGroup{Feeder: alarm.Feeder})
		}
		addAlarm(&summary.Groups[places[alarm.Feeder]], alarm)
		if alarm.AcknowledgedBy == "" {
			summary.Unacknowledged++
		}
	}
	slices.SortFunc(summary.Groups, func(a, b schema.AlarmGroup) int {
		return cmp.Or(urgency(b.Worst[0])-urgency(a.Worst[0]), cmp.Compare(a.Feeder, b.Feeder))
	})
	summary.Feeders, summary.Groups = len(summary.Groups), summary.Groups[:min(len(summary.Groups), summaryFeeders)]
	return summary
}

func addAlarm(group *schema.AlarmGroup, alarm schema.Alarm) {
	if group.Alarms++; len(group.Worst) < summaryAlarms {
		group.Worst = append(group.Worst, alarm)
	}
	i := slices.IndexFunc(group.Kinds, func(kind schema.AlarmKind) bool { return kind.Code == alarm.Code })
	if i < 0 {
		i, group.Kinds = len(group.Kinds), append(group.Kinds, schema.AlarmKind{Code: alarm.Code, Severity: alarm.Severity})
	}
	if group.Kinds[i].Alarms++; alarm.AcknowledgedBy == "" {
		group.Kinds[i].Unacknowledged++
	}
}

// urgency has only three ranks, so that rows do not move under the pointer as counts change.
func urgency(alarm schema.Alarm) int {
	switch {
	case alarm.AcknowledgedBy != "":
		return 0
	case alarm.Severity == schema.Critical:
		return 2
	}
	return 1
}

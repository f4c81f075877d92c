package views

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/schema"
)

// QualityQuery selects the sources of some feeders, which are sorted, or with none those of all.
type QualityQuery struct {
	Feeders []string
	Kind    schema.SourceKind
	Limit   int
}

// Quality is one shard's part of the view of data quality.
type Quality struct {
	intake.Tally
	// Zones has each section's view of its weather, trusted or not. Several sections share a zone, so they are counted later.
	Zones []schema.Source
}

// Quality lists the sources that are doubted.
func (r *Reader) Quality(q *QualityQuery) *Quality {
	var view Quality
	for _, s := range r.state.Sections {
		feeder := s.Feeder
		if _, selected := slices.BinarySearch(q.Feeders, feeder); !selected && len(q.Feeders) > 0 {
			continue
		}
		r.models.Doubts(feeder, r.owner.Now(), func(source schema.Source) {
			if source.Kind == schema.SourceWeather {
				view.Zones = append(view.Zones, source)
			} else {
				view.Add(source, q.Kind)
			}
		})
	}
	view.Trim(q.Limit)
	return &view
}

// qualityAlarms has an alarm for each doubted meter, history and weather zone, and one for each feeder's devices.
// Its id is the same on every shard that has it.
func (r *Reader) qualityAlarms() (alarms []schema.Alarm) {
	for _, s := range r.state.Sections {
		feeder, devices, houses := s.Feeder, false, false
		r.models.Doubts(feeder, r.owner.Now(), func(source schema.Source) {
			if source.State == "" || source.Kind == schema.SourceDevice && devices || source.Kind == schema.SourceHouses && houses {
				return
			}
			alarm := schema.Alarm{
				ID: fmt.Sprintf("%s_doubted:%s", source.Kind, source.ID), Code: string(source.Kind) + "_doubted", Severity: schema.Warning,
				Feeder: feeder, Transformer: source.Transformer, Message: source.Message,
			}
			switch {
			case source.Kind == schema.SourceHouses:
				houses, alarm.ID, alarm.Transformer = true, alarm.Code+":"+feeder, ""
				alarm.Message = "Some of its transformers' house meters are doubted. 'rebound quality --kind house_meters' lists them."
			case source.Kind == schema.SourceDevice:
				devices, alarm.ID, alarm.Transformer = true, alarm.Code+":"+feeder, ""
				alarm.Message = "Some of its devices' reports are doubted. 'rebound quality --kind device' lists them."
			case source.Kind == schema.SourceWeather:
				alarm.Feeder, alarm.Message = "", fmt.Sprintf("Weather zone %s: %s", source.ID, source.Message)
			case source.Reason == intake.MeterSilent.String() || source.Kind == schema.SourceMeter && source.Reason == intake.MeterFrozen.String():
				return // meter_stale says so
			}
			alarms = append(alarms, alarm)
		})
	}
	return alarms
}

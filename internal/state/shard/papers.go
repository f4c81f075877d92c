package shard

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Episodes returns those in the Diary.
func (p *Papers) Episodes() []grid.Episode { return p.Diary.Get().Episodes }

// Ended returns the plans in the Diary.
func (p *Papers) Ended() []*protocol.Plan { return p.Diary.Get().Ended }

// Recorded returns the number of the device's last note in the record.
func (p *Papers) Recorded() uint32 { return p.NoteMarks.Get().Recorded }

// Known returns the version above which a device that is unsure may hold a plan that this ledger never saw.
func (p *Papers) Known() protocol.Version { return p.Traces.Get().Known }

// Recalls returns those of levels below 7.
func (p *Papers) Recalls() []Recall { return p.Traces.Get().Recalls }

func (p *Papers) setEpisodes(episodes []grid.Episode) {
	p.Diary.Change(func(d *Diary) { d.Episodes = orNil(episodes) })
}

func (p *Papers) setEnded(plans []*protocol.Plan) {
	p.Diary.Change(func(d *Diary) { d.Ended = orNil(plans) })
}

func (p *Papers) setKnown(v protocol.Version) { p.Traces.Change(func(t *Traces) { t.Known = v }) }

func (p *Papers) setRecalls(recalls []Recall) {
	p.Traces.Change(func(t *Traces) { t.Recalls = orNil(recalls) })
}

// orNil keeps an empty list from taking room in a wire.Rare.
func orNil[T any](list []T) []T {
	if len(list) == 0 {
		return nil
	}
	return list
}

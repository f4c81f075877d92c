package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Believed is Day for all the hours of a history that LearnHistory would take. Readings that are longer than a block are spread evenly.
func (m *Models) Believed(now protocol.Instant, h *grid.History) (day Day) {
	t := m.transformers[h.Transformer]
	if t == nil || h.Interval <= 0 || len(h.Load) == 0 {
		return day
	}
	var unused intake.Refusals
	p, load := m.checked(now, h, t, &unused)
	for hour := range p.air {
		for start := p.minute(hour); start < p.minute(hour+1); start += BlockMinutes {
			block := PastBlock{Start: start, Outdoor: protocol.CentiC(100 * p.outdoor[hour]), Unread: !load.known[hour]}
			switch {
			case !block.Unread:
				var sum int64
				for minute := start; minute < start+BlockMinutes; minute++ {
					sum += int64(h.Load[(minute-h.Start)/h.Interval])
				}
				block.Load = protocol.Watts(sum / int64(BlockMinutes))
			case len(day.Blocks) > 0:
				block.Load = day.Blocks[len(day.Blocks)-1].Load
			default:
				continue
			}
			day.Blocks = append(day.Blocks, block)
		}
	}
	return day
}

// checked reads a history, and returns the hours of its meter that pass the intake.
func (m *Models) checked(now protocol.Instant, h *grid.History, t *transformer, unused *intake.Refusals) (*past, series) {
	t.section.prepareSites()
	t.startTallies(m.devices, now)
	p := newPast(h, t, now.Minute(), unused)
	p.readDevices(m.devices, unused)
	load, _, _ := p.check(p.sumDevices(m.devices), unused)
	return p, load
}

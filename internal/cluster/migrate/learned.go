package migrate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	oldforecast "northmere.example/rebound/internal/cluster/migrate/old/forecast"
	oldsettle "northmere.example/rebound/internal/cluster/migrate/old/settle"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
)

// A section holds what its owner last saved of its forecast and its settlement. Those are written here as the bytes
// of format 4, which every later release must read anyway. So the packages that read them may rename or drop any field.

func init() {
	rule(func(s *old.Section) any {
		return fieldsOf(s).with("Models", convertModels(s.Models)).with("Totals", convertSheet(s.Totals))
	})
}

func convertModels(encoded []byte) []byte { return convertSave(encoded, writeModels) }

// convertSheet converts running totals, or a final settlement.
func convertSheet(encoded []byte) []byte { return convertSave(encoded, writeSheet) }

// convertSave keeps what the earlier release could not read unreadable. That raised an alarm, and stopped no server.
func convertSave[T any, P interface {
	*T
	codec.Coder
}](encoded []byte, write func(P) []byte) []byte {
	if len(encoded) == 0 {
		return nil
	}
	save := P(new(T))
	if codec.Decode(encoded, save) != nil {
		return []byte{0}
	}
	return append(unsigned(1, wire.Format4), write(save)...)
}

func writeModels(s *oldforecast.Saved) []byte {
	week := s.Weekdays.Hours[:]
	memory := nested(2,
		dayOfLoad(1, &s.Passed),
		nested(2, double(1, s.Overrides.Count), double(2, s.Overrides.Hours)),
		signed(3, s.SweptAt),
		profile(4, &s.Households),
		nested(5, columns(1, week,
			steps(1, week, func(h oldforecast.WeekHour) int64 { return int64(h.Start) }),
			singles(2, week, func(h oldforecast.WeekHour) []float32 { return []float32{h.Excess, h.Usual} }))),
		single(6, s.PerHome))
	return nested(2, text(1, s.Feeder), memory, each(3, s.Zones, writeZone), each(4, s.Transformers, writeTransformer))
}

func writeZone(z *oldforecast.Zone) [][]byte {
	var typical []byte
	for _, house := range z.Typical {
		typical = append(typical, element(7, single(1, house.Warming, house.Loss, house.Exchange))...)
	}
	return [][]byte{text(1, z.Name), nested(2,
		single(1, z.Colder, z.ColderVariance), signed(3, z.Surveys), mean(4, z.UsualColder), profile(5, &z.Gains), mean(6, z.Switches),
		typical, nested(8, single(1, z.Walls.Slower, z.Walls.Variance)))}
}

func writeTransformer(t *oldforecast.Transformer) [][]byte {
	m := &t.Meter
	memory := nested(2,
		nested(1, signed(1, m.End), signed(2, m.Interval), signed(3, m.Load), signed(4, m.Repeats), signed(5, m.TrustedAt), signed(6, m.Trusted), dayOfLoad(7, &m.Day)),
		profile(2, &t.Other),
		signed(3, t.ImportedUntil),
		nested(4, signed(1, t.Hour.Start), single(2, t.Hour.Minutes, t.Hour.Load)),
		nested(5, signed(1, t.Anchor.Minute), single(2, t.Anchor.Outdoor, t.Anchor.Usual)),
		single(6, t.Quick, t.Slow), mean(8, t.Swing), single(9, t.Departed))
	return [][]byte{text(1, t.ID), memory, each(3, t.Devices, writeDevice)}
}

// writeDevice leaves out Boots, since restarts are now known by the uptime.
func writeDevice(d *oldforecast.Device) [][]byte {
	e := &d.Evidence
	return [][]byte{unsigned(1, d.Slot), unsigned(2, d.Mode), signed(3, d.Power), nested(4,
		signed(2, d.Heard), signed(3, d.Indoor), signed(4, d.Setpoint), signed(5, d.Stored), signed(6, d.Reserve), single(7, d.Drift),
		nested(8, unsigned(1, d.Plant.Kind), single(2, d.Plant.Rated, d.Plant.Strips)),
		signed(9, d.Disturbed),
		habit(10, d.Habit),
		nested(11, single(1, d.Walls.Temperature, d.Walls.IfSlower)),
		nested(12, single(1, d.Inertia.On, d.Inertia.Warmth)),
		signed(13, d.WatchedAt), unsigned(14, d.WatchedMode),
		nested(15, double(1, e.HeatHeat, e.HeatLift, e.LiftLift, e.HeatGap, e.LiftGap, e.GapGap, e.HeatRise, e.LiftRise, e.GapRise)),
		nested(16, single(1, d.Shadow.Offset), boolean(2, d.Shadow.On), single(3, d.Shadow.Slip), boolean(4, d.Shadow.Known)),
		twin(17, d.Twin),
		signed(18, d.Resting), mean(19, d.Lately), mean(20, d.Household))}
}

// habit writes each run of one level as that level and its length less one.
func habit(n wire.Number, week *oldforecast.Week) []byte {
	if week == nil || *week == (oldforecast.Week{}) {
		return nil
	}
	var runs []byte
	for i, level := range week {
		if last := len(runs) - 1; i > 0 && level == week[i-1] && runs[last] < 255 {
			runs[last]++
		} else {
			runs = append(runs, level, 0)
		}
	}
	return element(n, runs)
}

func twin(n wire.Number, t *oldforecast.Twin) []byte {
	if t == nil {
		return nil
	}
	var on []byte
	for _, p := range t.Phases {
		on = append(on, byte(protowire.EncodeBool(p.On)))
	}
	phases := singles(1, t.Phases[:], func(p oldforecast.Phase) []float32 { return []float32{p.Indoor, p.Walls} })
	return element(n, signed(1, t.At, t.SettledAt, t.DarkUntil), single(4, t.Setpoint), columns(5, t.Phases[:], phases, element(3, on)))
}

func mean(n wire.Number, m oldforecast.Mean) []byte { return nested(n, single(1, m.Value, m.Count)) }

func dayOfLoad(n wire.Number, day *oldforecast.DayOfLoad) []byte {
	return columns(n, day[:],
		steps(1, day[:], func(b oldforecast.Block) int64 { return int64(b.Start) }),
		element(2,
			wholes(1, day[:], func(b oldforecast.Block) int64 { return int64(b.Load.Value) }),
			wholes(2, day[:], func(b oldforecast.Block) int64 { return int64(b.Load.Count) })))
}

func profile(n wire.Number, p *oldforecast.Profile) []byte {
	return columns(n, p[:],
		singles(1, p[:], func(h oldforecast.ProfileHour) []float32 { return []float32{h.Weight, h.Outdoor, h.Value} }),
		element(4, singles(1, p[:], func(h oldforecast.ProfileHour) []float32 {
			return []float32{h.OutdoorOutdoor, h.OutdoorValue, h.ValueValue, h.Freedom}
		})))
}

func writeSheet(s *oldsettle.Sheet) []byte {
	return join(text(2, s.Feeder), each(3, s.Accounts, writeAccount), each(4, s.Entries, writeEntry), signed(5, s.Through))
}

func writeAccount(a *oldsettle.Account) [][]byte {
	var only []byte
	for _, transformer := range a.Only {
		only = append(only, element(6, []byte(transformer))...)
	}
	return [][]byte{
		nested(1, unsigned(1, a.ID), text(2, a.Feeder), signed(3, a.Start, a.End), signed(5, a.Admitted), only),
		boolean(2, a.Final),
		totals(3, a.Minutes),
		each(4, a.Transformers, func(t *oldsettle.TransformerTotals) [][]byte {
			return [][]byte{text(1, t.Name), totals(2, t.Blocks), double(3, t.Cut, t.Rebound)}
		}),
		boolean(160, a.Final), // credited: what was final has been paid as it stood
	}
}

func totals(n wire.Number, all []oldsettle.Totals) []byte {
	if len(all) == 0 {
		return nil
	}
	return element(n, singles(1, all, func(t oldsettle.Totals) []float32 { return []float32{t.Baseline, t.Actual, t.Unconfirmed, t.Variance} }))
}

func writeEntry(e *oldsettle.Entry) [][]byte {
	return [][]byte{
		unsigned(1, e.Slot), text(2, e.Home), text(3, e.Transformer), boolean(4, e.First), signed(5, e.At), boolean(6, e.Counted),
		signed(7, e.Drawn, e.Supplied), single(9, e.Normal), signed(10, e.DarkFrom, e.DarkUntil),
		each(12, e.Rows, func(r *oldsettle.Row) [][]byte {
			return [][]byte{
				unsigned(1, r.Event), single(2, r.Baseline, r.Actual, r.Rebound), boolean(5, r.Served), boolean(6, r.Overrode), boolean(7, r.Estimated),
				boolean(9, r.Served), // gave: every home that held a plan was credited
			}
		}),
		boolean(440, true), // roams: nothing said which homes had moved
	}
}

package estimate

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// hour counts hours since 1970.
type hour int

func (h hour) minute() protocol.Minute { return protocol.Minute(h) * 60 }

// hourly has mean watts, or NaN, for each hour from start.
type hourly struct {
	start hour
	watts []float32
}

var missing = math.NaN()

// hourlyOf takes the mean of the intervals that begin in each hour.
func hourlyOf[T protocol.Watts | protocol.CentiC](start, interval protocol.Minute, loads []T) hourly {
	s := hourly{start: hour(start / 60)}
	var sum, count float64
	for i, load := range loads {
		if load != grid.Missing {
			sum, count = sum+float64(load), count+1
		}
		if next := start + protocol.Minute(i+1)*interval; hour(next/60) > s.end() || i == len(loads)-1 {
			s.watts, sum, count = append(s.watts, float32(sum/count)), 0, 0
		}
	}
	return s
}

func (s hourly) end() hour { return s.start + hour(len(s.watts)) }

func (s hourly) at(h hour) float64 {
	if h < s.start || h >= s.end() {
		return missing
	}
	return float64(s.watts[h-s.start])
}

// readings is the history of one transformer.
type readings struct {
	// meter is its own, or else the sum of its house meters.
	meter   hourly
	devices map[string]hourly
	// rooms has the thermostats' temperatures in place of watts, in hundredths of a degree.
	rooms map[string]hourly
	steps stepTally
}

// readingsOf also marks a transformer that has a meter of its own.
func readingsOf(t *transformer, files *Files) *readings {
	r := &readings{devices: map[string]hourly{}, rooms: map[string]hourly{}}
	if _, found := slices.BinarySearch(files.History.Transformers, t.ID); found {
		history := files.History.Of(t.ID)
		r.meter = hourlyOf(history.Start, history.Interval, history.Load)
		for _, d := range history.Devices {
			r.devices[d.Device] = hourlyOf(history.Start, history.Interval, d.Power)
			r.rooms[d.Device] = hourlyOf(history.Start, history.Interval, d.Indoor)
			r.steps.add(d.Indoor)
		}
	}
	t.metered = slices.ContainsFunc(r.meter.watts, func(w float32) bool { return !math.IsNaN(float64(w)) })
	if !t.metered {
		r.meter = t.sumHouseMeters()
	}
	return r
}

// heating returns what all of a home's heaters drew in an hour, or NaN.
func (r *readings) heating(h *home, at hour) float64 {
	if h.rooms == 0 {
		return missing
	}
	return r.drawn(h, true, at)
}

// appliances is heating for a home's other devices.
func (r *readings) appliances(h *home, at hour) float64 { return r.drawn(h, false, at) }

// indoorC returns the temperature at a home's first thermostat, or NaN.
func (r *readings) indoorC(h *home, at hour) float64 {
	if i := slices.IndexFunc(h.devices, func(d grid.Device) bool { return d.Kind.Warms() }); i >= 0 {
		return r.rooms[h.devices[i].ID].at(at) / 100
	}
	return missing
}

func (r *readings) drawn(h *home, heaters bool, at hour) (watts float64) {
	if len(h.devices) == 0 {
		return missing
	}
	for _, d := range h.devices {
		if d.Kind.Warms() == heaters {
			watts += r.devices[d.ID].at(at)
		}
	}
	return watts
}

// countHouseMeters counts the homes behind a transformer that have a billing meter. One that names no home is taken to have its own.
func (t *transformer) countHouseMeters() int {
	homes := map[string]bool{}
	for _, m := range t.houseMeters {
		homes[homeOf(&m)] = true
	}
	return len(homes)
}

func homeOf(m *grid.HouseReadings) string {
	if m.Home != "" {
		return "home " + m.Home
	}
	return "meter " + m.Meter
}

// sumHouseMeters counts an hour once half of the homes were read in it, and takes the rest to be like those.
func (t *transformer) sumHouseMeters() (total hourly) {
	if len(t.houseMeters) == 0 {
		return total
	}
	// A meter's runs may meet within an hour, so each hour is summed by the minutes that were read.
	type tally struct{ wattMinutes, minutes float64 }
	byChannel := map[channelHour]tally{}
	total.start = math.MaxInt32
	var end hour
	for i := range t.houseMeters {
		m := &t.houseMeters[i]
		total.start, end = min(total.start, hour(m.Start/60)), max(end, hour((m.End()+59)/60))
		for j, load := range m.Load {
			if key := (channelHour{m.Meter, m.Home, m.Exported, hour((m.Start + protocol.Minute(j)*m.Interval) / 60)}); load != grid.Missing {
				sum := byChannel[key]
				byChannel[key] = tally{sum.wattMinutes + float64(load)*float64(m.Interval), sum.minutes + float64(m.Interval)}
			}
		}
	}
	// Whole watts add up the same in any order.
	watts, homes := make([]int64, end-total.start), make([]int, end-total.start)
	seen := map[channelHour]bool{}
	for key, sum := range byChannel {
		mean, i := int64(sum.wattMinutes/sum.minutes), key.hour-total.start
		if key.exported {
			watts[i] -= mean
			continue
		}
		if watts[i] += mean; key.home != "" {
			key.meter = ""
		}
		if !seen[key] {
			seen[key] = true
			homes[i]++
		}
	}
	for i, read := range homes {
		sum := missing
		if 2*read >= len(t.homes) {
			sum = float64(watts[i]) * float64(len(t.homes)) / float64(read)
		}
		total.watts = append(total.watts, float32(sum))
	}
	return total
}

type channelHour struct {
	meter, home string
	exported    bool
	hour        hour
}

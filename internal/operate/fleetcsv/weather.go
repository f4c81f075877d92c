package fleetcsv

import (
	"math"
	"regexp"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Some weather is wrong although each of its numbers could be a temperature.

// flaggedTenths is how NOAA's Integrated Surface Database writes one. It would pass for a number with a decimal comma.
var flaggedTenths = regexp.MustCompile(`^[-+]\d{4},[0-9A-Z]$`)

// outdoor returns a row's temperature in hundredths of a degree, or grid.Missing.
func (r *row) outdoor() int32 {
	if text := r.text("temp_c"); flaggedTenths.MatchString(text) {
		r.fail("temp_c %q is in tenths of a degree with a quality flag, as in NOAA's global hourly files; convert it to degrees, and mind that those files' times are in UTC", text)
		return grid.Missing
	}
	r.ownUnitRead = false
	c := r.reading("temp_c", bounds{-70, 60}, 100)
	if source := r.sources["temp_c"]; c != grid.Missing && source.position >= 0 && !source.stated && !r.ownUnitRead {
		r.reader.bareDegrees = true
	}
	return c
}

// checkDegrees faults temperatures with no unit if they are likelier to be a winter's in °F. A very cold one cannot be told from °C, so that gets a note.
func (r *Reader) checkDegrees(zones []string) {
	const warmestWinter, warmestSummer = 2000, 4000
	if !r.bareDegrees {
		return
	}
	for _, zone := range zones {
		for _, s := range r.weather.samples[zone].unpack() {
			month := s.at.Start().Time().Month()
			if winter := month >= time.November || month <= time.March; !s.blank() && (s.temperature > warmestSummer || winter && s.temperature > warmestWinter) {
				r.fault(schema.TableWeather, int(s.line), zone, "the temperatures have no unit, and %g in %s could be °F; give the option unit weather.temp_c=F, or =C", s.outdoorC(), month)
				return
			}
		}
	}
	r.note("In weather, the temperatures have no unit, and are read as °C. If they are in °F, give the option unit weather.temp_c=F.")
}

func (s sample) outdoorC() float64 { return protocol.CentiC(s.temperature).C() }

// jumps reports whether the temperature changes between two samples by more than a sharp front would make it.
func jumps(from, to sample) bool {
	const atOnceC, eachHourC = 10, 2
	return math.Abs(to.outdoorC()-from.outdoorC()) > atOnceC+eachHourC*float64(to.at-from.at)/float64(hour)
}

// spikeLength counts the samples after the first that jump away from it and soon jump back. It is zero if they do not.
func spikeLength(samples []sample) int {
	const longestSpike = 12 * hour
	if !jumps(samples[0], samples[1]) {
		return 0
	}
	for i := 2; i < len(samples) && samples[i].at-samples[1].at <= longestSpike; i++ {
		if jumps(samples[i-1], samples[i]) && !jumps(samples[0], samples[i]) {
			return i - 1
		}
	}
	return 0
}

// withoutSpikes drops a failed sensor's readings from a zone's, which have no blanks. A jump that stays may be true, or either side of it false, so it only gets a note.
func (r *Reader) withoutSpikes(samples []sample) (kept []sample) {
	var spikes, steps []sample
	for i := 0; i < len(samples); i++ {
		if kept = append(kept, samples[i]); i == len(samples)-1 {
			break
		}
		if n := spikeLength(samples[i:]); n > 0 {
			spikes = append(spikes, samples[i+1:][:n]...)
			i += n
		} else if jumps(samples[i], samples[i+1]) {
			steps = append(steps, samples[i+1])
		}
	}
	if len(spikes) > 0 {
		r.note("In weather, %s jumped away and back faster than weather does, such as %.1f °C on line %d. They count as blank.",
			schema.Count(len(spikes), "temperature"), spikes[0].outdoorC(), spikes[0].line)
	}
	if len(steps) > 0 {
		r.note("In weather, the temperature jumps %s, such as to %.1f °C on line %d. It is used as it is, so check the rows there.",
			schema.Count(len(steps), "time"), steps[0].outdoorC(), steps[0].line)
	}
	return kept
}

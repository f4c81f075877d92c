package settle

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// A silent device's estimate covers its whole gap, and changes only as the models do, once a minute.
// So where there is much silence the past minutes are posted once, and each draft adds only the present one.

// muchSilence is in device-minutes. Less than that takes a few milliseconds.
const muchSilence = 50_000

// silence is an account with its long-silent devices' estimates, up to the start of a minute. One that reports in that minute is estimated until the next.
type silence struct {
	minute protocol.Minute
	// booked is the account's minutes that it was made from. account is nil if there is not much silence.
	booked  []totals
	account *account
	devices map[*entry]*silentDevice
}

// silentDevice has a device's rows up to that minute, and its watts in it.
type silentDevice struct {
	rows             []row
	minute           protocol.Minute
	baseline, actual float32
	doubted          []doubted
}

// silenceOf returns an account's, or nil. It lasts until the sheet is next booked, at the latest. An account is concluded without it.
func (b *Book) silenceOf(s *sheet, a *account, held forecast.Held, until protocol.Instant) *silence {
	if q := a.silence; q == nil || q.minute != until.Minute() || !slices.Equal(q.booked, a.minutes) {
		a.silence = b.estimateSilence(s, a, held, until)
	}
	if a.silence.account == nil {
		return nil
	}
	return a.silence
}

func (b *Book) estimateSilence(s *sheet, a *account, held forecast.Held, until protocol.Instant) *silence {
	q := &silence{minute: until.Minute(), booked: slices.Clone(a.minutes)}
	longSilent := func(e *entry) bool {
		return e.counted && e.left == 0 && q.minute.Start().Sub(e.at) > forecast.SilentAfter
	}
	var minutes int
	for _, e := range s.entries {
		if longSilent(e) {
			minutes += int(q.minute - e.at.Minute())
		}
	}
	if minutes < muchSilence {
		return q
	}
	q.account, q.devices = a.clone(), map[*entry]*silentDevice{}
	p, overrideRate := poster{sheet: s, only: a, into: q.account}, float32(b.source.OverrideRate(s.feeder))
	var spare entry
	b.eachUnbooked(s, a, until, func(e *entry, sample *forecast.Sample) {
		if longSilent(e) && sample.At <= e.at {
			b.standIn(&spare, e, nil, sample, &p)
			p.withheld = &silentDevice{minute: q.minute}
			spare.estimate(sample, min(q.minute+1, a.until()).Start(), held, &p, overrideRate)
			p.withheld.rows, q.devices[e] = spare.rows, p.withheld
		}
	})
	return q
}

// start gives a draft's account the totals of the past minutes, and returns the devices that those cover.
func (q *silence) start(into *account) map[*entry]*silentDevice {
	if q == nil {
		return nil
	}
	past := q.account.clone()
	into.minutes, into.transformers, into.byName, into.compared = past.minutes, past.transformers, past.byName, past.compared
	return q.devices
}

// finish posts the part of the present minute that has passed.
func (d *silentDevice) finish(spare *entry, until protocol.Instant, p *poster) {
	spare.rows, p.doubted = append(spare.rows[:0], d.rows...), d.doubted
	if part := inMinutes(until.Sub(d.minute.Start())); part > 0 {
		p.post(d.minute, float32(part), d.baseline, d.actual, unconfirmed)
	}
	p.doubted = nil
}

package owner

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// traceBehind is how far back the ledger view reaches. Earlier minutes are in the record.
	traceBehind = 60
	// A ledger is traced traceAhead at a time, and again if it changes, as reading its plans costs more than summing them.
	traceAhead   = 20
	traceMinutes = traceBehind + traceAhead
)

// trace is a transformer's last hour as this owner saw it, by minute modulo its
// length. A ledger forgets a minute once it has passed.
type trace [traceMinutes]window

// window is one minute of a ledger.
type window struct {
	minute                                    protocol.Minute
	booked                                    bool
	limit, other, reserve, allowance, granted protocol.Watts
}

// fill copies minute m of a draft.
func (w *window) fill(d *ledger.Draft, h *ledger.Headroom, m protocol.Minute) {
	w.minute = m
	w.other, w.reserve, w.booked = h.Parts(m)
	w.limit, w.allowance, w.granted = h.Limit, d.Allowance(m), d.Granted[m-d.From]
}

func (w *window) public(limit protocol.Watts) schema.LedgerMinute {
	minute := schema.LedgerMinute{At: w.minute.Start().Time(), LimitKW: limit.KW(), GrantedKW: w.granted.KW()}
	var wanted protocol.Watts
	if w.booked {
		wanted = max(0, w.limit-w.other-w.reserve-w.allowance)
		minute.LimitKW = w.limit.KW()
		minute.OtherKW = w.other.KW()
		minute.ReserveKW = w.reserve.KW()
		minute.AllowanceKW = w.allowance.KW()
	}
	minute.HeadroomKW, minute.AtRiskKW = max(wanted, w.granted).KW(), max(0, w.granted-wanted).KW()
	return minute
}

// traceLedgers notes the minute that has just begun, while there is an event.
func (o *Owner) traceLedgers() {
	if len(o.active) == 0 {
		return
	}
	for i := range o.transformers {
		t := &o.transformers[i]
		if l := &o.state.Transformers[i].Ledger; t.tracedUntil <= o.minute && l.Headroom.Until() > o.minute {
			t.tracedUntil = o.minute + traceAhead
			o.draft.Open(l, l.Headroom, nil, o.minute, t.tracedUntil)
			for m := o.minute; m < t.tracedUntil; m++ {
				t.trace[m%traceMinutes].fill(&o.draft, &l.Headroom, m)
			}
		}
	}
}

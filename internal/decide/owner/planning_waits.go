package owner

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// These are the reasons for which a wave of withdrawals that is due is put off.

const (
	// wavePatience is how long a transformer's next wave waits for the answers to its last.
	wavePatience = 15 * protocol.Second
	// After briskWaves since an operator last changed anything on a transformer, its next wave waits a minute, answered or not.
	briskWaves = 40
)

// awaitsAnswers reports whether a transformer's last wave is recent, and some reachable device has yet to answer.
func (o *Owner) awaitsAnswers(index int32) bool {
	t := &o.transformers[index]
	return t.waves >= briskWaves && !o.elapsed(t.wavedAt, protocol.OneMinute) || !o.elapsed(t.wavedAt, wavePatience) && o.owedAnswer(index)
}

// gathersAnswers reports whether a transformer's next wave waits for answers to the planner's plans too. It does so only while they come
// by the thousand, since a wave would be tried after each. It stays due meanwhile. An upset ends the wait, and no exclusion or derating has one.
func (o *Owner) gathersAnswers(index int32) bool {
	t := &o.transformers[index]
	return len(o.mail.waiting) >= longQueue && !o.elapsed(t.reviewedAt, wavePatience) && t.reviewedUpsets == o.upsetsOf(index) &&
		!slices.ContainsFunc(t.marks, mark.pressing) && !o.squeezed(index) && o.owedAnswer(index)
}

// sparesOffer reports whether a transformer's next wave waits for an offer that is being planned. One new plan there could have the whole
// section planned again, which matters only in a large shard. A change's first wave does not wait, nor any for an exclusion or a derating.
func (s *section) sparesOffer(index int32) bool {
	o := s.owner
	return len(o.contacts) >= longQueue && !o.elapsed(s.offerBegunAt, wavePatience) && s.called() && o.transformers[index].reviewedAt != 0 &&
		!o.squeezed(index) && !slices.ContainsFunc(o.marksOf(index), mark.pressing)
}

// owedAnswer reports whether a reachable device on a transformer has a plan to answer. It is asked after each answer, so it begins with the one that it last found.
func (o *Owner) owedAnswer(index int32) bool {
	t, accounts := &o.transformers[index], o.state.Transformers[index].Ledger.Accounts
	for i := range accounts {
		at := (t.slowest + i) % len(accounts)
		if a := &accounts[at]; !a.Departed && o.contacts[a.Slot].offered != nil && !o.silent(a.Slot) {
			t.slowest = at
			return true
		}
	}
	return false
}

# Settling by replicated facts

Rows used to be worked out from passing reports and credited at each read. Now a shard keeps each device's overrides, releases, power cuts and
ended plans in a diary until its events are settled, rows are judged by that, and a section's rows are final once they are committed.

| Question | Options | Chosen, and why |
|---|---|---|
| What becomes final together | A shard; a section; sections linked by moves | A section. A shard would make every feeder wait for the most silent one. Links are not needed, since a home's row is final only when all its parts are |
| What is stored | Each home's credit; the terms that it rests on | The terms: each part's figures and marks, and the section's share. A home's parts may be in several shards, and none of those sees them all |
| A silent device that moves | Book the estimate; move the whole row; hand over only the unbooked time | The unbooked time. Moving rows needs two sections' saves to be atomic. After the event, a row lingers in the old section if the new one has concluded |
| The servers' absence | Count it; wait half an hour after it; do not count it | Not counted, so a silent device has its full 12 hours |
| A device that follows no plan | A new kind of charge; the charge for an override | That for an override, so that every reader of the ledger agrees at once |

Wrong guesses, all found by `TestRowsAreWhatHomesDidWhateverBefallsThem`: that only a silent device needs its totals handed over, that a
transformer out of scope need not carry an event when it is renamed, and that a final section has settled everyone who left it.

With a bug planted for each cause, of its 10 seeds: final before it is committed fails 10, no diary 10, no handover 7, an override filed under every event 7, and shares for events that never held the home 5.

What remains an estimate: when an overridden house drew its energy in a silence of many hours. With minutes of history, the hour of the cut is out by 0.13 kWh on average over 500 seeds, and by 1.3 at worst.
It was over 2 at worst until [the house's state was saved](bugs/failover_changes_pay_of_offline_override.md). Not fitting that state to the energy at all gave a mean of 0.19 and a worst of 0.9 over 200 seeds, and halving its range gave 0.19 and 1.4 over 500, so the fit stays.
A second sweep of 500, after changes to the planner, had one seed at 1.43, just past the 1.4 that the test now allows.

The test once spared a home its late override if the later event had left it out, because the counts then failed. That hid no fault: all 19 such seeds of 200 were overrides in the first event's recovery, which its page is meant to count. The test now makes them, and expects them.

# The acceptance audit found overloads that were none, and excused too much

- **Status:** fixed
- **Found by:** the acceptance run of 542fd40, and errors planted in its history
- **How it showed:** `go run ./acceptance -seed 1` failed with three findings. One was 72 kW of headroom on a transformer of 49 kW, after most of its devices had answered a forced gate. Two were a load of 49.1 kW on another, whose true load was 45.2 kW at most. Seed 2 failed on a battery whose refill was put off in a freeze, as the manual allows. Yet headroom over the limit passed if it was planted half an hour after the last forced gate, and so did a copy's stale `expected_kw`.
- **Cause:** A running minute keeps its headroom, and the audit judged that again by the devices that were still in doubt. The true load counted a home that was enrolled on the transformer by mistake, and is fed by another. A device that got no plan after a forced gate stayed in doubt for good, and any of an event's promises passed for its `expected_kw`.
- **Fix:** The running minute may repeat what it had, and true load counts only homes that are truly behind the transformer. A refill may be put off in a freeze. Doubt ends five minutes after the links are mended. A copy may expect only a part of the cut that the clock can have reached, and never in place of a shortfall. A medical home's plan must be wholly empty and issued after the gate, and a plan in a freeze may add no discharge.
- **Test:** acceptance/audit/excuses_test.go

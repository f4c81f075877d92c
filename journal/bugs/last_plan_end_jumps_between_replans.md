# A full battery was held for hours, so an event's last plan end jumped

- **Status:** fixed. [The last thermostat's end still wanders](last_plan_end_wanders.md), by less
- **Found by:** a console test that failed 4 runs in 30
- **How it showed:** In a freeze, a shortening's dialog said that the last plan would end at 21:27, and it ended at 02:29.
- **Cause:** A battery gets turns beyond its simulated need, in case it supplied more. It could leave only once none of that doubt was left, but it bid only for a tenth of a turn or more.
  One whose last turn left it between the two did neither, and was held, full, until the deadline. A minute decided whether a round had one. Any event could, with or without a freeze.
  The first guess was `overdue`, which doubles a street's hold while a battery is not full. Without the doubling, the figures below stay the same.
- **Fix:** One rule, `canUseTurn`, decides both. Of 200 shortenings made a minute after their previews (45 homes, 40 seeds), 34 had ended over an hour from the time shown, and the worst 349 minutes. Now 11 do, and the worst is 93. The last plan ends 22 minutes sooner on average.
  The console test then passed 60 runs of 60. Tanks and cars keep their own rule: with this one, a night cut of theirs was over the limit for 116% of the twins' time, against 113% (one seed).
- **Test:** `TestABatteryEitherBidsForATurnOrLeaves` in internal/decide/planner/allocate, `TestNoFullBatteryPutsOffTheEndOfAShortenedEvent` in internal/verify/sim/virtual, and `TestAShorteningInAFreezeSaysWhenPlansEnd` in internal/operate/console

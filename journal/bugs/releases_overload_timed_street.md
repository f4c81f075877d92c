# Releases and opt-outs overloaded a street of timed holds

- **Status:** fixed
- **Found by:** the review of b74b1ce9, with a real bridge and no fault
- **How it showed:** Twelve thermostats shared a limit of 37 kW. Eight releases without force were accepted while neighbours restarted, and the load reached 45 kW. Ten opt-outs after a cut took it to 46.
- **Cause:** A release supposed that every reachable neighbour could be held off, which a timed restart cannot. And a hold that was taken away was charged 45 minutes of catching up, however long it had lasted. Those houses needed 80 minutes and more, so the next homes were freed beside them. A removal could also spend the whole reserve, and a hold that its resident had dismissed counted as normal draw.
- **Fix:** A release counts timed neighbours at what they are booked. A hold that is taken away, by whomever, owes its normal draw for the time that it was held, up to what was simulated for its restart, and a thermostat's swing. The owner works that out and sends it with the release or the removal, so older entries keep their meaning. A removal needs room for all of that, with reserve left for one more device.
  That was not enough for opt-outs in `real-homes-timed`, whose earlier ends went round the planner's bound on the simulated load. With 200 of 320 homes opting out, transformers were over their limits for 446% of their twins' time. Each end is now tried in a simulation of its street too, which gives 63%, and holds homes five minutes longer. Letting that go up to the next morning's peak changed nothing, so it looks only six hours ahead.
  With 200 releases, three seeds had added overload on 3, 2 and 1 of 16 transformers, and now have none. [A later round of releases](second_round_of_releases_overloads_street.md) showed that they need the simulation too.
- **Cost:** More releases need force, and opt-outs wait longer on a full street. Until an upgrade is finished, the debt is not stored.
- **Test:** `TestAReleaseCannotTakeTheRoomOfTimedRestarts` and `TestOptOutsFromLongTimedHoldsWaitUntilEarlierOnesHaveCaughtUp` in internal/decide/owner, and `TestOptOutsAfterACutWaitForRoomInTheSimulatedLoadOfRealHomes` in internal/verify/sim/virtual

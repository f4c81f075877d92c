# Releases and opt-outs overloaded a street of timed holds

- **Status:** fixed
- **Found by:** the review of b74b1ce9, with a real bridge and no fault
- **How it showed:** Twelve thermostats shared a limit of 37 kW. Eight releases without force were accepted while neighbours restarted, and the load reached 45 kW. Ten opt-outs after a cut took it to 46.
- **Cause:** A release supposed that every reachable neighbour could be held off, which a timed restart cannot. And a hold that was taken away was charged 45 minutes of catching up, however long it had lasted. Those houses needed 80 minutes and more, so the next homes were freed beside them. A removal could also spend the whole reserve, and a hold that its resident had dismissed counted as normal draw.
- **Fix:** A release counts timed neighbours at what they are booked. A hold that is taken away, by whomever, owes its normal draw for the time that it was held, up to what was simulated for its restart, and a thermostat's swing. The owner works that out and sends it with the release or the removal, so older entries keep their meaning. A removal needs room for all of that, with reserve left for one more device.
  Simulating the street for each request was the other way. It would not see releases that are on their way to the log, which the ledger does.
- **Cost:** More releases need force, and opt-outs wait longer on a full street. Until an upgrade is finished, the debt is not stored.
- **Test:** `TestAReleaseCannotTakeTheRoomOfTimedRestarts` and `TestOptOutsFromLongTimedHoldsWaitUntilEarlierOnesHaveCaughtUp` in internal/decide/owner

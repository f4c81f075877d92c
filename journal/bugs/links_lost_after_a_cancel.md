# Links that were lost just after a cancel in the cut left a new peak

- **Status:** fixed
- **Found by:** sweeping the [margins for last plans](../any-plan-may-be-the-last.md)
- **How it showed:** A deep cut on streets of 20 heat pumps was cancelled halfway, and every link was lost 15 seconds later. Six hours on, the feeder reached 107.0 to 109.6% of its no-event peak, on four seeds.
- **Cause:** The cancel's first wave had room for few of its new turns, but its plans ended hours sooner than the old ones. Homes left together, still owing heat.
- **Fix:** Such a plan goes on with the old one's turns, within the event's claim, until a later wave has room for its own. With the other margins, those seeds reach 100.1 to 102.5%.
- **Test:** `TestLinksThatAreLostBetweenWavesLeaveNoPeakOnAverage` in internal/verify/sim/virtual

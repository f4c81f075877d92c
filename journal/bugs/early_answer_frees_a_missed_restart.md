# After a rebuild, an OpenADR take-back was answered while a missed end was restarting

- **Status:** fixed
- **Found by:** the seeded test of both drivers, on two of its first few hundred fresh seeds from 70000
- **How it showed:** A bridge lost its files while an earlier end and then a take-back were unanswered. The thermostat ended its hold at the earlier end, and the bridge answered five to ten minutes later. That freed the booking of a restart which was still under way.
- **Cause:** A take-back that comes straight after the only hold showed that no other plan had been missed. But an event that the client has yet to answer is shown with the latest end that it may have, so the earlier one was lost.
- **Fix:** Only a sure view rules a missed plan out.
- **Cost:** Such a take-back is answered after 65 minutes, as any is after a missed plan.
- **Test:** `TestATakeBackOfAnUnsureHoldIsAnsweredOnlyOnceAMissedEarlierEndHasRestarted` in device

# After a restore, a raise was admitted for more than was given

- **Status:** fixed
- **Found by:** a test of the fixes to targets
- **How it showed:** After a restore, one of two feeders waited for a silent device. A raise to 62 kW was admitted, and showed a shortfall within a minute, with 55 expected. Homes gave 47 to 65.
- **Cause:** The cut had been extended, and the waiting feeder had nothing for that, so its homes were catching up and gave about -9 kW. A raise counted such a feeder as giving nothing. Only catching up from *another* event was taken off.
- **Fix:** A section that has nothing for a raise simulates the rest of the cut, and tells how far it will pass its baseline in the worst minute. The raise, and the live feed's room, are that much lower.
- **Cost:** The simulation errs high. In the test's town it gives 25 kW where the homes take back 6 at most, so the largest raise is 92 kW, and not 111. Only a raise that asks for about all there is loses by that. Taking the same off each extension was tried, and would have left 6 kW of a promise of 40 that the homes kept. So extensions go on as before, on their margin.
- **Test:** `TestARaiseCountsWhatAWaitingFeederTakesBack` in internal/decide/owner, and `TestATargetIsDivided` in internal/decide/coordinator

# A cancel before an event's start ended its homes' protection for a day

- **Status:** fixed
- **Found by:** cancelling an event half an hour before its start, under a standing order
- **How it showed:** Time over the limit was 130 to 208% of the twins', against 0% with the order alone, and 8 to 12 transformers of 52 had added overload.
- **Cause:** A recall forbids any hold on a home that has borne no cut, until a day after the cut would have ended. That took in protecting plans, which the owner then withheld. A search that had found no device movable also put off the next for 55 minutes.
- **Fix:** A protecting plan that is made after the cancel is no part of its recall, and a search is due again once many more devices can be moved. Both figures are now zero.
- **With links cut:** If 30% of links are down from before the cancel until after the cut's booked end, about 10% of homes are cold, and `protected_comfort` fails. Of 27 cold homes, 26 had never heard the cancel, and in another mix 64 of 65. They keep the cut that they hold, as designed, and nothing can reach them. The guard is left as it is. `TestACancelWithLinksCutLeavesNobodyColdOnceTheCutWouldHaveBeenRepaid` checks that they are warmed once back.
- **Test:** `TestProtectionGoesOnAfterACancelInPreheating` in internal/verify/sim/virtual

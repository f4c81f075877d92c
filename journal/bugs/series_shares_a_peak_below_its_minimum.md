# A peak gives way to the next until it is refused

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It could have 16.8 kW and needed 15, gave way down to 11.5, and was refused.
- **Cause:** Partitions share one by one, and a minimum is for their sum.
- **Fix:** They report what they gave up, and what the next peaks would get. If that refuses the peak, or the next ones will be refused anyway, another round has it keep what it needs.
- **Test:** `TestAPeakGivesUpNeitherItsMinimumNorAnythingForOneThatIsRefused` in internal/verify/sim/virtual

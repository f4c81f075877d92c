# A home that was left out was paid twice under an emergency cut

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** It got its stratum's mean and its whole cut, which was twice its neighbours' pay.
- **Cause:** The mean took no account of other events' cuts.
- **Fix:** What another event counts for a home that it has cut comes off the mean.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestAHoldoutsRowsAreHeldWithTheirStratumsAndPaidWithThem` in internal/decide/settle

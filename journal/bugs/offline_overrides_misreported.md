# Overrides made offline are misreported in heavy houses

- **Status:** open (about halved)
- **Found by:** the review of 046e874a
- **How it showed:** With baseboards in heavy houses, a quarter hour was 0.27 kW a home out after links returned, and the whole cut 10 to 19% high.
- **Cause:** A gap was filled as if an overridden house repaid all of its debt in one run. Walls take hours. The rest is not traced.
- **Fix:** A gap now follows air and walls apart. In three virtual runs the whole cut was 0.00 to 0.07 kW a home high, and the worst quarter hour 0.10 to 0.21 out.
- **Test:** knownbugs/measure/offline_overrides_misreported.py, which is expected to fail

# A cut in sunshine is misreported where batteries charge from panels

- **Status:** open
- **Found by:** drawn nights 10, 68 and 74
- **How it shows:** 200 such homes were cut from 08:00 to 10:00. On five seeds the report was 0 to 33% low, and its worst quarter hour 0.18 to 0.92 kW a home out. Steering then cuts that much deeper.
- **Cause:** A held battery's baseline is its habit, which is the median of the last week's like days. The simulator's past days have from 0.2 to 1.3 times tonight's sun. After a bright week it should err the other way.
- **Fix:** None. The home's load shows today's sun only with its own morning peak in it, and no history says what that load was on the habit's days. A battery that takes only the surplus would also be overpaid by all that its panels give. A holdout's batteries have today's sun, but the band does not yet tell the blend to trust them.
- **Test:** `TestBatteriesThatChargeFromTheSunAreStillUnderreportedAfterADullWeek` in internal/verify/sim/virtual, which is expected to fail

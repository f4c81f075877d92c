# A feeder's limit that was lifted for an hour made a new peak

- **Status:** fixed
- **Found by:** an order whose steps lift its limit and then put it back
- **How it showed:** In that hour, a street of 40 homes drew 191% of its usual load.
- **Cause:** Turns were kept under the street's peak only once homes were on their way out of their plans. Between two limits they are not, so each home that lacked heat got a turn at once.
- **Fix:** That bound applies in every step in which the limit is not at risk.
- **Test:** `TestALimitThatIsLiftedForAnHourMakesNoNewPeak` in internal/decide/owner

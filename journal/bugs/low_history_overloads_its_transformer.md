# A history that read low overloaded its transformer

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With no live meter and a history 35% low, a transformer drew 84.8 kW on a limit of 73.5 after a cut, with no alarm.
- **Cause:** Heaters give way to appliances, which lowers a gain taken over hours. So any gain above 0.35 passed, however quiet the street.
- **Fix:** That effect is bounded by the swings which the devices leave unexplained. A history whose gain is surely under 0.75 is set aside and named. One that is surely below its neighbours' by less has the shortfall kept under the limit while no meter is live. On a street whose other load swings as much as its heaters, neither shows.
- **Test:** `TestALowHistoryRaisesNoHeadroom` in internal/decide/forecast

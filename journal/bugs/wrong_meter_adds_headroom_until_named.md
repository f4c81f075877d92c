# Another transformer's meter, or its history, adds false headroom until it is named

- **Status:** open
- **Found by:** the review of 046e874a, among the manual's limits
- **How it showed:** On nights with real appliances, another transformer's meter is named within an hour on 15% to 31% of streets, and one that reads 40% low on 51% to 69%. A swapped meter's history passes where heat modulates.
- **Cause:** A meter is checked by its own heaters' switching. Where that does not stand out from the other load, a lower reading looks like a quiet street.
- **Fix:** None for a swapped meter, and nothing new has been tried. [Believing no lull](slightly_low_meter_raises_headroom.md) slows recoveries. House meters that cover a transformer keep what they show beyond its meter under the limit, and a low history is found where its heaters' cycles stand out.
- **Test:** `TestAQuieterStreetsMeterAddsNoHeadroom` in internal/decide/forecast, which is expected to fail: an hour after a swap that takes 12 kW off the readings, the meter is not named, and 2.3 kW less is allowed for. `experiments/meterreplay` measures the rates.

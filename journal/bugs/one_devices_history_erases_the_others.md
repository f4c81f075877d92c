# A history of some of a transformer's devices erased the draw of the others

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** One device in 20 was sent again, unchanged. The forecast went from 201 to 317 kW, and firm kW from 18.4 to 0. Two vendors' files did the same.
- **Cause:** A transformer keeps only the sum of its devices for each hour, and a file replaced that sum with its own.
- **Fix:** Each device's imported hours are kept for two weeks, and the sum is added up again from those. See [the options](../histories-in-parts.md).
- **Test:** `TestAHistoryTeachesTheSameInWhateverPartsItComes` in internal/decide/forecast

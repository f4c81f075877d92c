# Delivered readings that are repeated after net ones forget the exports

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** Delivered and received, then net, then delivered again put a load of 4.7 kW at 12.7.
- **Cause:** By reading: exports that have been paired are not kept, so the repeat corrects the hour without them.
- **Fix:** Every export's reading is kept for as long as its hour. Each that differs from the one before costs 12 bytes of memory, which is about 8 kB for a meter that exports in 48 quarter hours a day.
- **Test:** `TestReadingsThatAgreeGiveOneSumHoweverTheyAreRepeated` in internal/decide/intake

# Delivered readings that are repeated after net ones forget the exports

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** Delivered and received, then net, then delivered again put a load of 4.7 kW at 12.7.
- **Cause:** By reading: exports that have been paired are not kept, so the repeat corrects the hour without them.
- **Fix:** None was tried.
- **Test:** knownbugs/pay/repeat_after_net_forgets_exports.py, which is expected to fail

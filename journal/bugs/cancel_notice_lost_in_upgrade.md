# Two homes were not told of a cancel during an upgrade

- **Status:** open
- **Found by:** the final check of 46424c50
- **How it showed:** In one rolling upgrade from 046e874a, just after a leader on that release was killed, two homes that had been told of their booking heard of no cancel.
- **Cause:** Not traced.
- **Fix:** None was tried.
- **Test:** None yet

# A founder that was removed while off never exited

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It waited at its gate for servers that refused it.
- **Cause:** Only its gateway noticed a revocation, and that knew no other server.
- **Fix:** Probes of its peers notice it too.
- **Test:** `TestAFounderThatWasRemovedWhileOffExits` in internal/server

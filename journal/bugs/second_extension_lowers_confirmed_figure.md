# A second extension took away the first one's confirmed figure

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** An extension that was confirmed on 240 kW got 77.
- **Cause:** The second replaced the figures in the order, and both were planned as one.
- **Fix:** Every extension waits until any confirmed one on its shards has been booked.
- **Cost:** While a shard that owes a confirmed extension is down, another extension there gets 503.
- **Test:** `TestRivals` in internal/verify/sim/cluster

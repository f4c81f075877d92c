# After a shard moved, a late meter reading replaced its correction

- **Status:** fixed
- **Found by:** the review of b74b1ce9, and a test of the core
- **How it showed:** A reading of 12 kW replaced a confirmed 52, and was not listed as overtaken. Apart from that, one post in a thousand with no request id was overtaken by its own first attempt, while leaders changed.
- **Cause:** Only the owner's node knew which readings had been taken. It told attempts of one request apart only by the id.
- **Fix:** The owner tells every server in reach, and a new owner asks them before it judges a request from before its lease. A request with no id is given one. The knowledge is still lost if all servers restart. Refusing such requests was rejected, since every retry through a failover is one.
- **Cost:** Each server holds a note for 15 minutes of every series that is fed or imported, where it held only its own shards'.
- **Test:** `TestALateReadingUndoesNoCorrectionThatAnEarlierOwnerTook` in internal/server

# A home that leaves a stand-in's shard loses its model

- **Status:** open
- **Found by:** a test of the fixes to takeovers and hubs
- **How it shows:** This was read, and not run. A home moves to another shard while no server can read its feeder's models. It starts there from a cautious model, and learns again.
- **Cause:** The handover carries the models that the owner has, and a [stand-in](../models-that-cannot-be-read.md) has only cautious ones. Nothing sends the true ones after it.
- **Fix:** None. Refusing the move would also hold up the medical exclusions that travel in the same update.
- **Test:** None has been written

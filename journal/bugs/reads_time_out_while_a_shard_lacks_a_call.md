# Reads of every event waited 30 s while one shard lacked any call

- **Status:** fixed
- **Found by:** a check of the manual against the code
- **How it showed:** Only in a test. A read waited 30 s for a shard that lacked an admitted call, and the client gives an attempt 10. So a status or a report would time out on every server, and never say that a shard was missing.
- **Cause:** Since [calls are answered at their decisions](../the-tail-after-the-decision.md), each read waited for every call that a shard was owed, whichever event it was about.
- **Fix:** A server gives a call 30 s to arrive, from when it first finds a shard without it. After that, reads wait 3 s, as for a shard with no owner. Waiting only 3 s from the start was tried first, but with slow disks the read after an answer then got 503. The status, report, settlement and record of an event wait only for that event, and passwords for none. The preview of a call still waits 30 s, since clients give it longer.
- **Cost:** In those 30 s, a client may give up on a read and try again.
- **Test:** `TestAShardThatLacksACallHoldsUpOnlyItsReadersAndNotForLong` in internal/operate/backend/calls_test.go

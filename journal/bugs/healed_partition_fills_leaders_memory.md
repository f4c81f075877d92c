# A healed partition drove a leader's memory to its limit

- **Status:** fixed
- **Found by:** a whole night of 600,000 homes at b74b1ce9
- **How it showed:** At 600,000 homes a leader went from 4 GiB to 27.7 in 45 seconds. On one machine, a backlog of 48 MiB was sent 1.4 times with no reads, and 4.8 times with 20 reads a second for each group.
- **Cause:** Raft sends a probe again, with up to 1 MiB of entries, for every answered heartbeat, and each read adds a heartbeat. It counts no probe against its bytes in flight. All of them went in one envelope, which was encoded whole.
- **Fix:** A probe of over 1 KiB goes with no entries, so entries travel only under flow control. That backlog is now sent once, with reads or without. An envelope holds 2 MiB or one message, and a lane 256 MiB. Leaving repeats out by time would also have worked, but needs a guess at how long a slow link takes. The heal has not been run again at full size.
- **Cost:** One more round trip for a follower that is behind.
- **Test:** `TestAReturningServerIsSentItsBacklogOnce` in internal/cluster/replica, which sent 45 times the backlog before; `TestNoEnvelopeOfSeveralMessagesIsLarge` and `TestTheBytesThatWaitInALaneAreBounded` in its core and peer

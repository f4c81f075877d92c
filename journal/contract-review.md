# Reading the code against what it relies on

A reader who wrote none of it went through the replication, storage, MQTT and OpenADR code beside their documents, and then through the paths that the five promises rest on, starting at f4b480f.
No fault was found in how Raft or Pebble is used. The faults were where two of our own parts meet, and where a number from outside is narrowed.

## Found and fixed

Each test failed before its fix, except for the last two rows.

| Fault | What it did | Test |
|---|---|---|
| A gone device that moved shard with its home kept the old shard's transformer number | **Every later owner of the new shard panicked** if that number was out of range, so each server would have died in turn, and again on restart. It took only this: unenrol a home, and import it behind another transformer with a new thermostat | `TestShardsFollowTheDirectoryThroughAnyEditsAndCrashes` |
| A replaced device stayed behind when its home changed shard | Its revoked password worked again if it was enrolled once more, and its account was stranded where it could not log in | The same |
| An opt-out until 9999 overflowed a minute count | It was accepted, and the home stayed in every event | `TestBadInputSaysWhatToChange` |
| A restore freed reserved plans and kept their offers | A call that was undecided at the backup was admitted with 1 kW promised and no plan | `TestACallThatWasUndecidedAtABackupIsRefusedAfterTheRestore` |
| A login trusted the control replica to say that the shard's replica was current | A lagging server called a good password bad, which tells a stock client to stop trying | `TestAReplicaThatLagsDoesNotCallAGoodPasswordBad` |
| OpenADR: an interval that starts in the year 1 outranked its event's start | A client that writes unset times so would have cut at once, not at 17:30 | `TestWhatCanBeHonoured` |
| OpenADR: request ids counted earlier events with the same body | Once retention dropped one, a new event took an old one's id | `TestTheSameBodyMakesANewCallAfterRetentionDropsItsOldestEvent` |
| OpenADR passed any ask to Apply | An overflowing conversion from a float differs between processors, so mixed replicas could have diverged | `TestAFaultyCallChangesNothing` |
| A device's reported power went unbounded into the estimate for a transformer with no meter | Twenty homes were shown to draw 1,000,057 kW | `TestOneWildReportDoesNotSwampTheLoadShown` |
| A note's own time went unchecked into a home's story | A device that counts microseconds gave the year 59019, which JSON refuses | `TestANoteDatedFarAheadIsToldWhenItWasRecorded` |
| Retention had no upper bound | 4,294,967,297 days wrapped to one day in the shards | `TestBadInputSaysWhatToChange`, added after the fix |
| MQTT: CONNACK declared wildcards missing, but a wildcard got a refusing SUBACK | Section 3.2.2.3.11 demands a disconnect after that declaration. It is no longer made, nor the one for shared subscriptions | None new |

The first fault had a test of its very story, `TestAnUnenrolledHomeCanReturnWithAnotherDevice`. That passed because each of its shards has one transformer, so every number is 0, and because no owner changes afterwards.
The new test makes random edits on shards of unequal size. It hit the panic on its second seed, and the second fault on 5 of 20 seeds. With both fixed (e8f2bf1), 600 seeds passed; 20 are kept.

## Checked, and sound

**Raft 3.7.0**, with asynchronous writes:
- Votes and acknowledgements wait for their write. One write is out at a time, so a response with nothing to store also waits for earlier ones. `MustSync` is honoured, and a snapshot always syncs.
- Entries, hard state and snapshot share one batch, so the commit index that comes with a second change of configuration is as durable as that change.
- An overwritten tail is deleted, compaction stays behind a stored checkpoint, each `MsgSnap` is reported, and server ids are never reused.
- A leader answers `ReadIndex` only after committing in its term, which covers the library's shortcut for a single voter. The read then queues behind its entries.
- `forgetProgress` calls `ApplyConfChange` with changes that are not in the log, and `setFloor` steps a made-up storage response. Both are outside the documented contract, and both are right for this version's source. **Read them again on any upgrade.**

**Pebble 2.1.7.** Rows are readable before they are synced, but come only from committed entries, and the checkpoint that ends their replay follows them in the one write-ahead log. The format has sync offsets in that log, and a failed write stops the process. Pebble's own checkpoints and ingestion are not used.

**The promises.** No plan leaves except from applied state. Apply checks the epoch and the headroom again, and nothing in it depends on map order or a clock. A device stores a plan before it says so. Queries of an owner follow a barrier.

`go test -race` passed at f4b480f for replica, server, gateway, relay, mqtt, device, openadr, owner, shard, control and ledger.

## Fixed afterwards

- A node's new directory was not synced into its parent. The test for that, which reads a trace of system calls, also showed that a restore's data was written after the configuration and its name never synced: a crash there left a server that looked complete and had nothing to restore.
- Just after a factory reset or an import, a lagging replica called the new password bad. It now recognises a password up to four serials ahead, and says to try later. A barrier before each refusal would be exact, but would hold up a gateway's reports behind anybody's wrong password. A home that is unenrolled and then enrolled again can still be refused while the control replica lags.

## Left, and not covered

- A client's Maximum Packet Size is applied to downlinks only, not to the few dozen bytes of a CONNACK. A client id displaces only the same device at the same gateway.
- The OpenADR User Guide was not at hand. The OpenAPI document says only that the year 1 "may" mean now, so letting it inherit is the cautious reading, not a checked one.
- Of the MQTT text, only the wildcard clause was looked up. The rest was read against the reader's knowledge of the standard.
- The planner, settlement and most of the forecast were not read. A panic there would follow the shard to its next owner, as the first fault did, but [no longer stops a server](bugs/owner_panic_stops_every_server.md).

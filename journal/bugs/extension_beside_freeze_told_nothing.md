# An extension that a freeze overtook was admitted 0 kW, and was then cut in full
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** After the unfreeze the homes were cut by 93 kW in minutes for which the event listed 0. A shard that missed a decision, and a feeder that was enrolled later, promised unseen in the same way.
- **Cause:** The control group asked each shard once, and a section that could not answer then made its promise later.
- **Fix:** The shards' balances, which are gathered twice a minute, carry all that sections have promised, and the event lists any excess up to its ask. Having such sections give nothing would have lost those kW to every failover during a call. What a new feeder gives to an event that already has its whole ask shows only in the reduction report.
- **Test:** `TestAnExtensionThatAFreezeOvertookListsWhatItThenGets` and the others in internal/state/control/joined_test.go

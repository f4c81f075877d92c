# Two extensions at once could both pass a programme's limit

- **Status:** fixed
- **Found by:** the author of programmes, by reading
- **How it showed:** With 30 minutes of a day's hours left, two extensions of 20 were both taken, whether of one event or of two.
- **Cause:** A server checks the limits in its copies of the shards, and then proposes the change. Nothing tied the two together. The shards also hear of an extension a moment after it is made.
- **Fix:** The check takes every event's end from the control group, and the command carries a mark of those ends. If any event has been revised since, the command is refused and the server checks again.
  The check first waits for any call that is being decided, since shards count one only once it is admitted.
- **Test:** `TestOfTwoExtensionsAtOnceOnlyOneTakesTheHoursThatAreLeft` and `TestAnExtensionAndACallAtOnceDoNotTakeTheSameHours` in internal/verify/sim/virtual

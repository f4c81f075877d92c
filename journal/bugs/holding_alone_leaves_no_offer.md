# A feeder is offered nothing if holding alone would leave too many homes cold

- **Status:** open
- **Found by:** [the search for lost kW](../where-the-kw-are.md#not-done)
- **How it shows:** Night 9508's large feeder is offered nothing, since 3.8% of its homes are expected to be cold at no depth at all.
- **Cause:** Being under a plan makes some homes cold, whatever the cut, and that alone uses up the share that may be.
- **Fix:** None.
- **Test:** None has been written. The figures are from version 0.8 or before, and were not measured again.

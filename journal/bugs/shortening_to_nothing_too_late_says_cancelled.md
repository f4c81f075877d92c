# Shortening a restored event to nothing was confirmed when it could no longer act

- **Status:** fixed
- **Found by:** an independent test of events
- **How it showed:** The command and its dry run said that the event was cancelled. Its rows were final, and a later statement paid 28.7 kWh for it.
- **Cause:** The change did not look at the books.
- **Fix:** At first it was refused once the event's rows were in the books, which left the hours in which the shards had final rows and the control group did not. From level 7 it is always refused, and names `rebound event rule`. Rows that no plan bears out [wait for that ruling](../rows-held-for-a-ruling.md), so it cannot come too late.
- **Test:** `TestACutThatIsOverIsNeverSaidToBeCancelled` in internal/state/control

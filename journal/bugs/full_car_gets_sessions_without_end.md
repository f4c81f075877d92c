# The hub began one session after another for a full car

- **Status:** fixed
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** No card was known, and a charger ended each session of a full car with the reason Other. The hub began another about every 35 seconds. No release had this.
- **Cause:** Other had come to count as an interruption, and nothing counted the tries.
- **Fix:** After two sessions in which the car took under 100 Wh, the hub waits 10 minutes before each further one. It never gives up, since the car may be waiting for its own timer.
- **Cost:** A car whose charger faults three times before it has taken anything waits 10 minutes. A restart of the hub forgets the count.
- **Test:** `TestAFullCarWhoseSessionsAreEndedIsTriedEveryTenMinutes` in internal/hub/steward

# A car that charged well was taken for a full one

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** A car took 140 Wh before each of three faults at its charger, and had no session seven minutes after the third. By the code it waited 15 minutes, doubling to four hours. A car that waited for its own timer could begin as late. No release had this.
- **Cause:** Progress was read from what the visit had been given, which is reset whenever a session ends unseen, as in any fault or outage.
- **Fix:** The count of interruptions keeps its own sum of the energy since the latest. The wait no longer doubles: it is 10 minutes, since the hub cannot tell a full car from one that waits.
- **Cost:** A full car at a charger that ends its sessions with the reason Other gets six sessions an hour. A car on its own timer at such a charger may still begin 10 minutes late.
- **Test:** `TestACarThatChargesIsServedAtOnceHoweverOftenItIsInterrupted` and `TestAFullCarWhoseSessionsAreEndedIsTriedEveryTenMinutes` in internal/hub/steward

# A restart ran the morning's warm-up again, inside the cut

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Setbacks end at 06:30, and the only server restarts at 06:55. A cut from 07:00 was reported at 1.45 kW a home for 0.46, and gave none of its promise in the worst quarter hour.
- **Cause:** Lasting models were up to an hour old. A new owner dated every change of setpoint that they lacked at its own first report. Mirrors did the same after any silence.
- **Fix:** A section is saved once one setpoint in twenty has changed, and a loan no longer counts as that save. A change that no server saw is dated by how far the room has got, and the twin and the mirror are run from then. A change that came between a sweep and a save is left out of the save, so the next owner sees it. In the virtual cluster: 0.83 for 0.75, against 1.35 for 0.55 before and 0.82 for 0.73 with no restart. With the server down from 06:10 to 06:45: 0.77 for 0.74, against 1.15 for 0.64. It costs up to 20 more saves of a section each time that all its setpoints change, and one if they change together.
- **Test:** `TestARestartLeavesACutAndItsReportAsTheyWere` in internal/verify/sim/virtual

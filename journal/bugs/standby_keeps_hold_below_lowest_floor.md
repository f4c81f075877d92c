# With no servers, an OpenADR standby left a room set to 10.6 °C

- **Status:** open
- **Found by:** a test of the operator's tools, with real processes
- **How it showed:** The servers were down, and a standby ran from a fresh copy. A resident turned down to 12.5 °C, and an hour later the hold still made 10.6.
- **Cause:** A bridge that ran from a copy sent nothing until every shard had answered, since it would [cancel the holds that it lacks](stale_removal_cancels_all_holds.md).
- **Fix:** In part. It cancels the hold once the room is read under 13.5 °C. So does one that knows of no hold there, once the room has sunk 0.8 °C under a setpoint of less than 15.4 °C, unless it was set as low before yesterday. At first that needed a higher setpoint among this run's readings, which missed a resident who turned down before the standby started.
  What is left is that the hold stays while the room is warmer. Trusting a copy from the last ten minutes [held a medical home again](fresh_copy_holds_medical_home_again.md). Sending the cancellation alone at once would restart every other room together, for one whose heating is off at either setpoint.
- **Cost:** The account's other holds are cancelled together then, with no booking. A resident's safety comes before the transformer. A room whose hold is unknown can pass 12 °C by about a degree first, and one whose heating has failed is taken to be held.
- **Test:** `TestWithNoServersACopyKeepsTheLowestFloor` in internal/bridge/vtn. `TestWithNoServersACopyStillKeepsALowHoldInAWarmRoom` there expects what is left

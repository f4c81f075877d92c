# Minutes that a stand-in measures stayed wrongly paid after the models returned

- **Status:** open in part. Heaters are mended; batteries, appliances and homes that leave the shard are not
- **Found by:** a test of the fixes to takeovers and hubs
- **How it showed:** Five minutes into a cut of an hour, the owner died, and no server could read the models for 42 minutes. The final rows gave 64 kWh for a true 77. After 27 minutes of errors they gave 70 for 78, and after 9 they were right. In the owner's test rig, seven such cuts were paid from 6% less to 9% more than by a sound owner.
- **Cause:** A [stand-in](../models-that-cannot-be-read.md) committed totals whose baselines came from cautious models, and the relieving owner kept them.
- **Fix:** A stand-in saves with its totals what it has booked for each heater, by the quarter hour. The relieving owner books the difference from its own models and calibration, as it would for a silent device, so rows, reports and the holdout's sums all follow. No row is final before that. Holding the rows for a ruling would have asked an operator for what only the models know. Saving no totals would have thrown away what was truly measured.
- **Cost:** About 30 bytes for each heater and quarter hour of a stand-in. Those minutes go by mean draws, and not by where each thermostat was in its cycle. Only heaters are mended. Batteries and appliances keep the stand-in's baselines, whose error has not been measured. So do the minutes of a home that leaves the shard before the models return.
- **Test:** `TestWhatAStandInBookedIsMendedOnceTheModelsReturn` in internal/decide/settle, and `TestACutThatAStandInMeasuredIsPaidAsByASoundOwner` in internal/decide/owner

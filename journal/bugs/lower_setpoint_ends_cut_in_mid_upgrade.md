# Before an upgrade was finished, a slightly lower setpoint all but ended the cut

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** An OpenADR setpoint of 50 kW had a last quarter hour of 6.6, from an extension. A `PUT` of 45 got 200, and the promise for the 104 minutes before that fell to 6.6. Sending 45 again was refused.
- **Cause:** Level 7 stores one figure for each feeder, so a lower target [was scaled down to the worst minute](lower_target_refused_in_mid_upgrade.md), whatever its minimum and however much that lost. OpenADR has no way to say so.
- **Fix:** Such a target is refused if it would break its minimum, or leave the cut further from the ask than it is now, in kWh. The cut goes on, and OpenADR gets 409. A refusal can be mended by shortening the cut, but kW that were given up could not be had back. Promising the ask in the weak minutes too would have overbooked them.
- **Cost:** Until the upgrade is finished, some lower targets need the cut to be shortened first.
- **Test:** `TestBeforeLevel8ALowerTargetKeepsItsMinimum` and `TestBeforeLevel8ATargetHasOneFigureForEachSection` in internal/decide/coordinator

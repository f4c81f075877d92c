# Releases after a restore were checked with no forecast

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 84 kW on a limit of 64.7.
- **Cause:** The ledger had none, so other load counted as zero.
- **First fixes:** The owner puts the present forecast in each release. Neighbours with unknown plans first counted as they drew at that moment, and their later turns still reached 69 kW in 3 runs of 8. Once they have cooled by half a degree, they now count at least as they normally draw, and one turn more. On a tight street about half as many releases then need no force. Counting warm neighbours so too refused releases that fitted (release_after_restore), and so did thresholds of 0.3 and 0.4 °C.
  One of 21 simulated streets still passed its room by 5 kW, four hours later, as its released homes came back together. The mean over the whole street, with the homes already released, is steady enough for a threshold of 0.3 °C, and all 21 now fit.
  Releases an hour after the restore passed the room by up to 6 kW, since held neighbours were [taken to have stopped heating](lost_plans_get_heaters_set_aside.md). Those now fit.
- **What they left:** Those figures cover four hours. Over six and a half, 22 of 25 streets with limits of 62 to 70 kW passed their room after releases, by up to 6 kW, and one of five did with none. Released homes come back together four or five hours later, when the lost plans' turns are at their height. Releases 60 and 90 minutes after the restore did so too, though by then the check leaves room for the neighbours' normal draw and one turn more.
  It needs devices that do not send their plans back. Those plans may fill the room and cannot be changed, and a released home takes no plan. So the only check that is sure to be safe refuses every release.
- **Fix:** That check. A neighbour whose plan is unknown counts at rated power, as the first promise asks, and the refusal says so. Force still frees the home, and is recorded. Where devices send their plans back, this lasts for seconds.
- **Tests:** `TestReleasesBesideLostPlansAreCheckedAgainstAForecast` and `TestReleasesLeaveRoomForTheLaterTurnsOfLostPlans` in internal/decide/owner

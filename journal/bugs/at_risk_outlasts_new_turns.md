# Under protection in deep cold, `at_risk` can stand though the turns are planned again

- **Status:** open
- **Found by:** the test of [an earlier mend](seen_under_protection.md), after a change to the forecast's `sag` was undone
- **How it shows:** At -24 °C, on seed 1, t13 of 20 transformers shows `at_risk` from minute 305 to 390. It is by 0.8 to 0.95 kW on a limit of 63.7, and concerns up to 18 minutes, which end near minute 392.
- **The true load:** It stays under the limit in those minutes, and passes it for one minute while the alarm stands. In the 82 minutes from 398, with no `at_risk` showing, it is over for 53, and the run's peak is 77.6 kW. In all it is over for 57 minutes, against 288 with no protection.
- **Cause:** Partly traced. The protector finds the lost room at every look from minute 242 to 377, and plans again at 242, 302 and 324. Each round's waves end with 11 to 13 of the 22 devices short of the plan that was wished for, and the excess stays. Why the waves do not remove it was not traced.
- **Fix:** None yet.
- **Test:** `TestTurnsThatHaveLostTheirRoomArePlannedAgain` in internal/verify/sim/virtual, which is expected to fail on t13, and holds every other transformer to less than 90 minutes

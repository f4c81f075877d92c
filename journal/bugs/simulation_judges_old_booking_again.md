# After a forced gate, the simulation judged new plans against an old booking

- **Status:** fixed (the simulation was wrong, and the dispatcher right)
- **Found by:** `TestRestores`, in seed 20000893
- **How it showed:** 14.5 kW were granted against 13.8 kW of headroom, as soon as a shard had a leader again and before it had booked anything.
- **Cause:** The old disks held a booking that they had yet to commit. The history that was given up had committed it, and a later one too. The forced cluster committed it again, and the simulation gave the judge its headroom as the latest, though devices held the later booking's plans.
- **Fix:** The judge is told of each entry once, in whichever history first applies it.
- **Test:** `TestScriptsThatOnceFailed` in internal/verify/sim/cluster

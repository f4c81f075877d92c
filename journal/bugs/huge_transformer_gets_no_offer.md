# A transformer with thousands of homes made no offer in time

- **Status:** fixed
- **Found by:** the script `slow_record_readers_kill` of the review of 83ba994, which could no longer make its call
- **How it showed:** A call on one transformer of 5,000 homes was refused after 20 s. In the owner's rig, an offer for 2,000 identical homes on one transformer took 28 s. Release 83ba994 answered.
- **Cause:** For each home that it freed, the planner asked of every held home whether it would fall in step, and each such question went through all of the transformer's homes.
- **Fix:** A transformer with more than 256 devices is let go in circles of up to 64, so the work grows in step with its homes. Smaller ones get the same plans as before. Five searches of a transformer's wishes, each quadratic, became look-ups.
  On a test street, an offer for 1,000 identical homes took 2.8 s, and one for 5,000 now takes 0.3 s. Where the transformer is so tight that every aim is tried, 1,000 took 29 s, and 3,000 now take 4.4 s.
- **Test:** `TestNoUnitIsWeighedAgainstMoreThanAFewHundredOthers` in internal/decide/planner/allocate, and `TestATransformerWithHundredsOfHomesCutsAndRecovers` in internal/decide/planner. Neither times the work.

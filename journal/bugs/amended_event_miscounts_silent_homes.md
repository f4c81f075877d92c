# An amended event did not count the homes that it had inherited

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A street was silent through an amendment. Forty homes were held and paid, and the event counted 20.
- **Cause:** Its counts, its last hold, the burden of homes and protection's last cut read only the booked devices, and not the roll.
- **Fix:** They read the roll. The counts that are stored a year later, as the roll is dropped, still have only booked devices, since that is a rule of the replicas.
- **Cost:** None.
- **Test:** `TestASilentHomeIsPaidForTheCutThatAnAmendmentKeeps` in internal/decide/owner

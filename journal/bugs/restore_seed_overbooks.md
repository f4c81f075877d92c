# After a restore, one simulated transformer was overbooked by 765 W for five minutes

- **Status:** fixed
- **Found by:** a sweep of over 1,500 seeds of `TestRestores`
- **How it showed:** Seed 1986 failed at 612c70c9. Five hours ahead, a home was still catching up where the ledger had it done, and others had been booked in its place.
- **Cause:** When a device sent back a lost plan, its debt was taken from the backup's plans, or was an hour at rated power if that was more. The backup's plan gave this home a turn that the lost one withheld, so it owed 3.5 kWh and was charged 3.1. Any lost hold of over about two hours was charged too little.
- **Fix:** A restore keeps each account's plans and debt as they stood. The debt is counted again from there, under the plan that comes back. Plans that were lost in between add up to an hour at rated power, as nothing says what they held. With the fix, the seed passes at 612c70c9.
- **Cost:** After a restore, a home whose earlier plans were lost too may be charged up to that hour more catching up than it has.
- **Test:** `TestADeviceThatSendsBackALostPlanOwesWhatThatPlanWithheld` in internal/decide/owner

# A cut just after an outage added catching up to minutes that were full

- **Status:** fixed, from format 7
- **Found by:** the test of promises under protection, on one seed of three
- **How it showed:** The judge found 12 overbooked minutes on a transformer whose pickups and caps came to 9 kW more than fits. A furnace was booked for half an hour's cut, and its catching up added 375 W to those minutes.
- **Cause:** The furnace got its first schedule after the outage, and was then presumed to be in a pickup, like its neighbours. Its catching up fell in that pickup's turns, so it seemed to add nothing. Only a plan that took over was checked without them.
- **Fix:** Every plan of a device that may be in no pickup is checked without that pickup's turns.
- **Tests:** `TestAPresumedPickupGivesNoPlanAnyRoom` in internal/state/ledger, and the test that found it, on its first seed

# The ledger charged no backup strips in deep cold, and believed any normal draw
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** Ten homes with strips, 80 kW in all, could be freed together on 50 kW after six hours off. A forecast of 1 MW for one device raised the no-event peak to 1,052 kW, and one of 100 MW for each overflowed a sum.
- **Cause:** With a normal draw above about three quarters of the rating, the bound on a debt fell below the debt at which strips are charged. Nothing bounded a normal draw.
- **Fix:** Strips are charged for at least 15 minutes of a debt at its bound, by the judge too. A normal draw above the nameplate is charged, up to 200 kW, but does not raise the no-event peak. Firm kW a home went from 0.639 to 0.638 on `deep-cold` at a scale of 0.005, and stayed at 0.385 on `real-homes-cold`, one seed each.
- **Test:** `TestNoForecastHidesTheStripsOfColdHomes` in internal/state/ledger

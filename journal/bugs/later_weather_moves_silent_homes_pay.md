# The next day's weather moved a silent home's pay

- **Status:** fixed
- **Found by:** measuring the error band on `burlington-no-servers`
- **How it showed:** Before its devices had returned, a cut of 0.5 kW a home was reported as almost nothing.
- **Cause:** A device's present normal draw was taken for that at the recovery's end.
- **Fix:** It is set against the present weather.
- **Test:** `TestAThawAfterTheRecoveryChangesNoSilentHomesPay` in internal/decide/settle

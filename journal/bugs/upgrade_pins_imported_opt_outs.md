# An upgrade turned imported opt-outs into operators' own

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A year's opt-out, imported under 1bad0f5, could not be corrected by an import after the upgrade, and the answer did not say so.
- **Cause:** The converter did not try to tell who had made an opt-out.
- **Fix:** It is an operator's only if the record's last `opt_out` row for the home matches it. Where retention may have dropped the row, it stays an operator's, since that cuts nobody who opted out. Data that 83ba994 has already converted keeps its reading.
- **Test:** `TestAnImportedOptOutStaysAnImportsToCorrect` in internal/cluster/migrate

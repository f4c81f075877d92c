# A late move changed the holdout's final rows

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Homes moved while another feeder waited for meters. Final rows changed by up to 2%, and differed from the statement.
- **Cause:** Who had moved was read from live stays, which the archive did not have.
- **Fix:** Rows are stored as a section is concluded, and the event's factor and means once all are.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestTheArchiveGivesWhatTheBookCalledFinal` in internal/decide/settle, and `TestPay` in internal/verify/sim/cluster

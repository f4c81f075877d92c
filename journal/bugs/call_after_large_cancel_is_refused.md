# At six million devices, a call soon after a fleet-wide cancel was refused for want of processors

- **Status:** fixed
- **Found by:** [the third run of six million devices](../where-six-million-devices-wait.md#the-third-run)
- **How it showed:** Under protection, a call of the whole fleet was cancelled 7.5 minutes before its start, and called again 3.5 minutes later. In the next 75 s no feeder made an offer. Then the run killed a site, and the call was refused: "the servers were still planning". The cancel's own work had not ended after 5.5 minutes.
- **Cause:** The coordinator repeats its question about a cancel every 5 s, and each repeat began another rehearsal of every section. Those outranked calls, and so did the cancel's waves. Then the 90 s for offers ran out with none made.
- **Fix:** Repeats share one rehearsal. That and the later waves rank below calls, and a section's waves wait for its offer. The 90 s run from the first offer. [The journal](../a-call-behind-a-cancel.md) has the figures, which are from one machine.
- **Test:** `TestRepeatsOfAQuestionAboutACancelShareOneRehearsal` and `TestACancelsLaterWavesGiveWayToACall` in internal/decide/owner; `TestACallIsNotRefusedBecauseItsFirstOfferIsSlow` in internal/state/control.

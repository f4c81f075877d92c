# After going back from a standby, no OpenADR change was accepted

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** A standby ran for ten minutes, and the first host then went on from its own folder. A home that was excluded as medical was still held 45 minutes later.
- **Cause:** The standby's modification numbers had leapt. The first host went on from its own, and the client refused them as out of sequence.
- **Fix:** An event that is refused with 450 leaps too, and is sent again. Numbering every modification by the time was not chosen, since the standard has them rise by one.
- **Cost:** The first such change takes a minute longer.
- **Test:** `TestAChangeAfterAStandbyOvertakesItsNumbers` in internal/bridge/vtn

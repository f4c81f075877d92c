# A part of a run whose machine's clock is fast is judged to adopt a plan late

- **Status:** open
- **Found by:** [the whole night on real servers](../the-whole-night-on-real-servers.md)
- **How it showed:** One plan in 8 million was stored 4 ms after its adopt-by time by the part's clock, and acknowledged 1.1 s before it by the servers' record. The judge still counts such entries as a violation. The night took 15 machines and was not repeated.
- **Cause:** A device goes by the cluster's time, and its part dates what it does by the machine's clock. A run's speed multiplies the difference. That the part's clock was the wrong one is inferred, since neither was measured.
- **Tried:** No fix was built. Each part should measure its clock against the cluster's. Going by the record's date would take the dispatcher's word for what a device did.
- **Test:** `TestAPartOnAFastClockIsStillJudgedToAdoptLate` in internal/verify/judge expects it, from entries with those dates

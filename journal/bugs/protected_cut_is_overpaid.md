# A cut on tight protected transformers was overstated and overpaid

- **Status:** fixed
- **Found by:** setting a cut against a twin with protection alone
- **How it showed:** The report is too high, and the rows add up to it within 1%, so pay is too. These are kWh in an hour's cut of 400 homes on 20 transformers, for seeds 2, 3 and 4. The rows were read five minutes after the cut, and were not yet final.

  | Night | Limit, of nameplate | Given | Settled with a share from the simulated load | Settled |
  |---|---|---|---|---|
  | No protection | 1.05 | 250, 249, 268 | | 236, 239, 245 |
  | No protection, after an hour's outage | 1.1 | 568, 508, 508 | | 556, 494, 497 |
  | Protected, with room | 1.3 | 247, 237, 247 | 241, 247, 250 | 241, 247, 250 |
  | Protected, tight | 1.05 | 212, 190, 205 | 267, 243, 240 | 265, 255, 254 |
  | Protected, after a flicker | 1.1 | 205, 211, 194 | 274, 271, 258 | 317, 302, 304 |
  | Protected, after an hour's outage | 1.1 | 103, 106, 117 | 197, 224, 218 | 482, 444, 451 |
  | The same, with room | 1.4 | 113, 104, 76 | 251, 221, 209 | 306, 243, 247 |

- **Cause:** There are two. A baseline includes the catching up after an outage, but protection's share is found from heaters' normal draw, which does not. On two transformers that were traced, the share was zero all through the cut.
  And at best a baseline is lowered only to the limit, as if protection filled that exactly. Turns leave room for every home that may run, so the true load is well under it. On seed 2, tight transformers drew 913 kWh with protection alone and 990 with none, under limits of 1,029. After the outage they drew 995 and 1,430, under 1,078. The gap under the limit is credited to the event.
- **Fix:** Before the cut, the planner [plans the turns that the event displaces](../what-protection-would-have-withheld.md), and baselines are lowered to the load that those leave. On fresh seeds a tight night is paid 1 to 2% over what it gave. After an hour's outage it is paid up to 0.1 kW a home over, where it was 0.95.
- **Test:** `TestACutUnderProtectionIsPaidWhatItGaveBeyondThat` in internal/verify/sim/virtual

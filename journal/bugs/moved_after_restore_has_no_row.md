# A home that moved just after a restore lost its row

- **Status:** fixed
- **Found by:** `TestPay`, on its first seeds
- **How it showed:** A home made the cut by a plan that the restore had lost. It moved to another shard before it had named that plan, and had no row.
- **Cause:** Its unbooked time was handed on only if the backup had it on the roll.
- **Fix:** It is also handed on while its plan is in doubt.
- **Cost:** None.
- **Test:** `TestPay` in internal/verify/sim/cluster

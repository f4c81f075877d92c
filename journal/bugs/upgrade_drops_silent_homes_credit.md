# An upgrade took the credit from homes that were still silent

- **Status:** fixed
- **Found by:** a lead from an outside check, reproduced on real servers
- **How it showed:** A home went silent before a cut. The cluster was upgraded over two hours after its plan had ended, and before the settlement was final. Its credit fell from 0.28 kWh to 0, and stayed so when it returned.
- **Cause:** Earlier releases let such a plan go, and only their running owner still knew it. With no plan, the home was taken to have drawn its baseline.
- **Fix:** Before its first owner, a shard that lacks such plans reads them from its record and commits them to the devices' diaries, once.
- **Test:** `TestAHomeThatIsStillSilentKeepsItsCreditThroughAnUpgrade` in internal/server, from all four releases

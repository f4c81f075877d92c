# A new owner took repeated reports for a power cut

- **Status:** fixed
- **Found by:** running deep-cold.yaml on real servers. 982751f3 has it too
- **How it showed:** Two whole runs of two delivered 85 and 87% of the promise, and reported 0.2 kW a home too much. No virtual run did. A feeder's forecast peak rose by 10 to 20% when its shard moved in the first minutes.
- **Cause:** Gateways give a new owner their latest urgent reports again. Sequences are not saved, so it took one from before the save for the newest, and its lower uptime for a restart. 153 of a feeder's 195 devices were then modelled as coming back from a power cut, in step. The time zone and the restoring of models were suspected first, wrongly.
- **Fix:** A device's first report to a new owner shows a restart only if it dates a boot after the save. Two whole runs then held every guard.
- **Test:** `TestANewOwnerTellsARepeatedReportFromARestart` in internal/decide/forecast

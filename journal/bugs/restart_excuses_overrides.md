# A bridge that restarted from its own store dropped overrides while plans were open

- **Status:** fixed
- **Found by:** the seeded test of both drivers, on 14 of 1,000 fresh seeds
- **How it showed:** The bridge restarted while a take-back or an earlier end was unanswered, and a resident then dismissed the hold. No override was recorded.
- **Cause:** Since [going back from a standby](failback_blames_residents.md) was mended, every restart allowed for a standby that might have acted on those plans.
- **Fix:** The servers say when they last heard of the thermostat, and the bridge stores when it has run. If the last report was its own, no standby has acted. All 14 seeds pass.
- **Cost:** One small write to each account's store every ten seconds. A standby that starts, removes a hold and dies within 20 s of the first host's last report is not noticed. A new owner has heard nothing, so after a failover a standby is still allowed for.
- **Test:** `TestARestartExcusesNoOverrideIfNoStandbyWasHeardMeanwhile` in internal/bridge/account

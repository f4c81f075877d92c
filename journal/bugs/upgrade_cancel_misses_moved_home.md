# After an upgrade, a cancel missed homes that had moved to another shard

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Three homes were moved under 1bad0f5. A cancel under the next release left them held for the whole cut, with nothing outstanding.
- **Cause:** A shard hears of another's event when a home moves to it. Earlier releases did not note that, so the new shard took the plan for one that a restore had lost.
- **Fix:** The conversion makes every shard a host of each recent event, and a recall also goes to a device whose plan names the event.
- **Test:** `TestEveryShardHearsOfARecentEventAfterAnUpgrade` in internal/cluster/migrate

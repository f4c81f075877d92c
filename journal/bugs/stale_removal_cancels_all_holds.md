# One urgent removal from a stale OpenADR bridge cancelled every hold that it did not know

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** With the servers down, a standby started from an old copy, and one resident turned down to 12.5 °C. All six holds on another transformer ended in the same minute, over an hour before their bookings.
- **Cause:** A removal for a resident's sake was distributed after two minutes, even from events that were not yet rebuilt. The client takes what is left out as cancelled.
- **Fix:** A bridge that runs from a copy, has lost its events, or is known to be behind sends nothing until they are rebuilt. OpenADR has no way to cancel one event alone.
- **Cost:** Such a bridge leaves a medical home held until every shard has answered, unless [a room is near the lowest floor](standby_keeps_hold_below_lowest_floor.md). One that runs from its own folder still waits only two minutes. If a standby wrote holds meanwhile and the servers are down, it cannot know, and would cancel those.
- **Test:** `TestAnUrgentRemovalFromACopyCancelsNoOtherHold` in internal/bridge/vtn

# Setting the time zone, or upgrading, in summer time moved every learned load an hour early

- **Status:** fixed
- **Found by:** an outside check of 0b4c276
- **How it showed:** A cluster in UTC learned a history, and was then given a zone that was on daylight saving. The load foreseen for 21:00 fell from 49 kW to 14, with no alarm, and importing the history again did not mend it. An upgrade from 83ba994 in summer time gave the same figures.
- **Cause:** Since 11eb68e, habits and other load are filed by the zone's clocks. Nothing recorded by which clocks they had been filed, so what was learned in UTC was read by the new ones.
- **Fix:** Each save lists its zone's clock changes, and one with none is in UTC. A name would be shorter, but loading a zone reads files, which the models must not. Whatever comes under another zone, by a new setting, a takeover or a move between shards, is filed again at the time at which it was seen. Both cases now keep their 49 kW. If the clocks changed within a transformer's kept fortnight, its profile is learned again from that, and so forgets older days. The load that batteries see in their homes is turned by the offset in force when the section last learned.
- **Test:** `TestWhatWasLearnedKeepsItsTimeUnderAnotherZone`, `TestAMovedDeviceKeepsTheTimeOfItsHabit` and `TestPooledHoursKeepTheirTimeUnderAnotherZone` in internal/decide/forecast

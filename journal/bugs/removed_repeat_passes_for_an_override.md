# A bridge that ran from a copy took a removed repeat of a write for an override

- **Status:** fixed
- **Found by:** the seeded test of both drivers, on seed 70161
- **How it showed:** A thermostat had several events from one write. A bridge removed some for a newer hold, which then ended. A bridge from an older copy missed those, and recorded an override though the room was still held.
- **Cause:** The servers' word that no plan frees the room had just become evidence. It does not cover plans that were declined, and it shows only that some hold must be left.
- **Fix:** Where another bridge may have run, a hold that is gone is no evidence while a repeat of it is there.
- **Cost:** None
- **Test:** `TestNoOverrideIsMadeUpFromWhatABridgeDid` in internal/bridge/account

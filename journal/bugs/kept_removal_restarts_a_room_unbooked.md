# A removal that ecobee keeps for an absent thermostat would restart its room with no booking

- **Status:** open
- **Found by:** the review of b74b1ce9, by reading
- **How it showed:** Only in a test. A thermostat loses its link just as its hold is taken back, and returns in the hold. If its cloud has kept the removal, the room restarts then.
- **Cause:** The ledger charges only the hold's own end, and ecobee has no way to call a removal back. With OpenADR the bridge sends the booked end again.
- **Fix:** None yet. The ledger would have to charge a restart throughout the hold while a take-back is unanswered, and a cancel seldom has room for that. The bench test now has a row for it.
- **Cost:** It touches only thermostats that lose their links in the minutes of a take-back.
- **Test:** `TestARemovalThatIsKeptForAnAbsentThermostatStillHasNoBooking` in internal/bridge/account

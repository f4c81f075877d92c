# Thermostats that restart by their setpoint are overpaid after a flicker

- **Status:** open
- **Found by:** the review of 1dd69348. It is as bad at 48357e75.
- **How it shows:** Thermostats lose their call in a flicker, and then heat if the room is below the setpoint. A cut an hour later is promised 126 kW, gives 83 to 92, and is paid 123 to 144.
- **Cause:** From reading, `keptCall` has two kinds, and learns only from heaters that were running. This third kind has an echo in another phase.
- **Fix:** None was tried. Idle heaters that start as soon as they have rested would show the kind, and the twin and the mirror would have to run it.
- **Test:** [the script](../../knownbugs/measure/thermostats_that_restart_by_setpoint_overpaid.py)

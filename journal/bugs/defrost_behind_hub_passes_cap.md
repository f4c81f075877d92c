# A defrost behind a hub can pass its cap

Open. Test: `TestATurnWithNoRoomForStripsIsTakenAgainAfterADefrost` in device/setback_test.go.

No setpoint keeps strips out of a defrost, so the planner gives a metered heat pump behind a hub turns that cover them. It can do that only once it has heard of the hub.
With every heater behind a hub, real-homes-cold (scale 0.4, seed 8102) had a device that had never reported when it was planned. It later took that plan, and drew 9.5 kW under a cap of 3.2 in a defrost.
two-peaks (scale 0.3, seed 8101) showed the same late in a day, which was not traced. The hub reports the true draw.
Neither run shows it since the strips were left out of the ledger's running draw, but nothing stops a hub from taking such a plan.

A likely mend is for a hub that has seen such a defrost to leave a plan with smaller turns unanswered.

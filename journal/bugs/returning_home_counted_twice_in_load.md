# A home that returned, or a replaced thermostat, was counted twice in its transformer's load

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Ten of 20 homes were removed, and brought back two minutes later. The load at 22:30 was foreseen at 38.5 kW, against 15.9 kW on a twin street, and 15.7 kW were offered for 20. A replacement, and a move that was undone, did the same.
- **Cause:** A heater that left was added to other load, and nothing took that back. A removed device also lost its model, and with it its setback.
- **Fix:** The transformer saves what it added for each leaver, and which kept hours still hold that. It takes back only so much when the device returns, or when one of the same role came to the home within two minutes of its retirement. A removed device's model is kept for a day. A successor that comes at another time counts as any new heater does, twice until the meter shows otherwise, since it may heat other rooms. A successor's house and schedule are learned anew.
- **Test:** internal/decide/forecast/leavers_test.go

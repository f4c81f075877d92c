# Heaters that drew a little more than their nameplate got turns that they could not use

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Pumps of 3 kW, enrolled as 2.8, had turns of 2,800 W. All 100 homes fell over 1.95 °C, and about a fifth reached the floor, with no alarm.
- **Cause:** The cap stayed at the nameplate until the draw was a tenth higher, but a device runs only under a cap that covers all of its draw.
- **Fix:** The cap covers the highest steady draw that the device reports, rounded up to 50 W. Admitted kW a home on `untidy`, where watts are misreported, fell from 0.854 to 0.829 at a scale of 0.01. It also tips that scenario over the guard `debt`, at 0.257 °C against 0.25. `real-homes` and `all-inverters` did not change.
- **Test:** `TestATurnCoversADrawThatIsALittleAboveTheNameplate` in internal/decide/forecast

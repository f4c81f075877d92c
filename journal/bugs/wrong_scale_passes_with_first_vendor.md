# A meter's history at 2.5 times the true load is accepted with half of its devices

- **Status:** open (no fix was built)
- **Found by:** an outside check of dc26bbc
- **How it showed:** Four of five such meters passed, and the forecast was 492 kW for a true 201. That costs kW, and overloads nothing.
- **Cause:** Half of the devices cannot tell such a meter from a sound one, and it is not judged again when the rest come.
- **Fix:** None yet. Judging the kept load again would let one wrong file of devices erase a sound history.
- **Test:** `knownbugs/run wrong_scale_passes_with_first_vendor`, which is expected to fail

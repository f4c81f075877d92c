# A meter that reads a few percent low can raise headroom by more than the reserve

- **Status:** open (a cure was tried, and left homes cold)
- **Found by:** seeds 300 to 599 of `TestCorruptDataRaisesNoHeadroomAndIsNamed`
- **How it showed:** On 4 seeds, meters that read 2%, 2%, 9% and 16% low raised headroom by up to 1.2 kW more than the reserve.
- **Cause:** A transformer that would pass its limit anyway keeps only 1.5% of it in reserve, and its devices are given about what they would draw with no event. Devices misjudge their own watts by more than 2%, so they cannot show such a meter to be wrong.
- **Fix:** None. Letting no lull earn room on such a transformer mended the 9% and the 16%, and `low-watts` then never recovered.
- **Test:** `TestCorruptDataRaisesNoHeadroomAndIsNamed` in internal/decide/planner, whose `slightlyLow` are expected to fail

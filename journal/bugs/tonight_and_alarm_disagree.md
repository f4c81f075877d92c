# In a recovery, tonight's list and the alarm `beyond_protection` disagreed

- **Status:** fixed
- **Found by:** protecting the practice fleet just after cancelling its cuts
- **How it showed:** Six minutes after such an order, 8 of 16 transformers had the alarm, and the list called each saved. No meter passed its limit that night.
- **Cause:** The alarm went by events' plans, which protection could not replace. And a look that came while every device had a plan to answer took those plans as final.
- **Fix:** Protection [takes such a recovery over](recovery_passes_protected_limit.md), and a look that can move nobody yet is made again two minutes later.
- **Test:** `TestInARecoveryTonightsListAndTheAlarmsAgree` in internal/verify/sim/virtual

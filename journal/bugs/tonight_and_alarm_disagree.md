# In a recovery, tonight's list and the alarm `beyond_protection` disagree

- **Status:** open
- **Found by:** protecting the practice fleet just after cancelling its cuts
- **How it shows:** The list said that protection saves a transformer, with one minute over its limit. The alarm said that it cannot, and expected 15 minutes.
  In the simulator, six minutes after such an order, 8 of 16 transformers had the alarm, for 15 to 60 minutes. The list called each saved, with under 4 minutes. Two still differed 70 minutes later.
- **Cause:** Not traced. The list supposes turns that are planned afresh, while the alarm can go by those that devices have. In that one run the list was right: no meter passed its limit that night.
- **Test:** `TestInARecoveryTonightsListAndTheAlarmsStillDisagree` in internal/verify/sim/virtual

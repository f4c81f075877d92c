# The judge counted a debt twice when a booking committed late

- **Status:** fixed (the judge was wrong, and the ledger right)
- **Found by:** `TestOrders`, in seed 42002134, one of 5,000 fresh ones
- **How it showed:** A booking was said to let devices draw 994 W more than fits, for two minutes.
- **Cause:** Before the booking committed, and six minutes after it was made, a discharging battery stored a plan. That moved the judge's count of its debt on to 39,375 watt-minutes.
  The judge took this for the debt in the booking's minute, and counted the six minutes again. Its own count for that minute is 5,625, and the ledger's, rounded up, was 5,640.
  The error could also excuse too much: a heater that was catching up had its repayment counted twice.
- **Fix:** The judge keeps the debt from before each stored plan, and judges a booking by the debts of its own minute.
- **Test:** `TestBookingThatCommitsLateIsJudgedByTheDebtsOfItsOwnMinute` in internal/verify/judge, in which a true overbooking counts the same late as on time, and the seed in `TestScriptsThatOnceFailed`

# An opt-out for next month took a transformer out of a call

- **Status:** fixed, from format 7
- **Found by:** trials under load, in which a call's reason ended "on 31 transformers, booking_refused"
- **Cause:** Those trials kept opting homes out of a day next month. Any change to a home made its transformer's plans out of date, and a call plans again only once. With 8,000 homes and five opt-outs a second, four transformers were refused, and with no opt-outs none was. The code also had no words.
- **Fix:** An opt-out that no plan made now could meet, 56 hours ahead or more, outdates nothing. The code has words.
- **Not chosen:** Letting no opt-out outdate a booking. The home's plan would be dropped, and the promise would still count on it.
- **Tests:** `TestOnlyAnOptOutWithinReachOutdatesABooking`, `TestEveryReasonForGivingLessHasWords`

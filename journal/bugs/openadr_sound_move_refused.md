# OpenADR refuses a move whose period and intervals agree

- **Status:** fixed
- **Found by:** the review of 21ecb349
- **How it showed:** A client whose intervals had starts of their own appended an earlier one, or listed the newest first and dropped the earliest. It got 400, and the old cut stood. With the newest first, a move of the period alone got 200 and was ignored.
- **Cause:** The check of a contradicted start took the first interval listed for the start of the cut. [An earlier fix](openadr_move_back_ignored.md) had extended it to events that are shown as they were sent.
- **Fix:** A period's start agrees if it is that of the earliest interval, or of the earliest that is not zero. A start of `0001-01-01` holds up no shortening of an event that the control room has not moved. The intervals' own starts then apply.
- **Test:** `TestAPeriodIsComparedWithWhereItsIntervalsBegin` in internal/operate/openadr

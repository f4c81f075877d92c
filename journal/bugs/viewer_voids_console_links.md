# A viewer could void an operator's console link

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A viewer asked for 1,000 links, and an operator's unused one got 401.
- **Cause:** The oldest ticket was dropped, whoever had it.
- **Fix:** The oldest of whoever holds most is dropped.
- **Test:** `TestOneCallersTicketsVoidNoOthers` in internal/operate/api/inhand_test.go

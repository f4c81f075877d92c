# After `cancelled`, rows paid more than the report had

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Rows paid for 85 kWh, and the report had 65.
- **Cause:** Luck was pooled with the held kWh, which the ruling then dropped.
- **Fix:** What is held has a pool of its own.
- **Cost:** It needs level 8. Rows that were final before keep their figures.
- **Test:** `TestWhatIsHeldIsPooledApart` in internal/decide/settle

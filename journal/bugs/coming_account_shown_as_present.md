# An account that is dated ahead is shown as the present one

- **Status:** fixed
- **Found by:** using the console of 5446114d
- **How it showed:** After an import of a change for next week, the home said that the coming account "has its earnings", and that account listed the home as its own. A search did not find the present account by a part of its number. Pay was right.
- **Cause:** The views read the imported number, and not the one in force.
- **Fix:** They ask whom an event that starts now would pay, and list the coming changes apart. A search finds former, present and coming accounts.
- **Test:** `TestEveryDayCanBePaidForAndAnAccountAddsUp` in internal/operate/console

# Listing the orders took a server past its memory

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After 1,000 updates of a stepped limit, 32 lists at once took over 2 GiB.
- **Cause:** Each replaced order listed all its steps, and the list was charged only as text. Every OpenADR request built it too.
- **Fix:** An order lists only the steps that it reached, the list is charged before it is built, and OpenADR reads no steps.
- **Test:** `TestReplacedOrdersListOnlyTheStepsThatTheyReached` in internal/operate/openadr

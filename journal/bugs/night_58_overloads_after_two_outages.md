# A protected night with two outages overloads a tenth of its transformers

- **Status:** open
- **Found by:** the drawn nights, with `rebound sim nights 58 1`
- **How it showed:** The night was clean. Since new tanks' bands are no longer guessed, it adds overload to 10 of 88 transformers, and 21% of its protected homes get cold.
- **Cause:** Not traced. It was played once on each side of that change, which may only have dealt its luck afresh. Over all 80 nights, no guard is worse beyond chance.
- **Tried:** Nothing yet.
- **Test:** None of its own. It is one of the nights that are compared with scenarios/nights.json.

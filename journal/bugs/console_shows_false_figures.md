# Several console screens may show something false
- **Status:** open (not checked in a browser since 83ba994; some causes are mended in the API)
- **Found by:** the review of 83ba994
- **How it showed:** Available kW, small and blank asks, ceilings, the age and counts of a preview, sheds, headroom at risk, events cancelled early or due tomorrow, the length of a shortening, alarms that worsen, a home’s story, "Everything" in the record, zones in CSV, links to stopped servers, raw errors, mixed units and a clipped alarms panel.
- **Cause:** Three are seen in the code: `changeName` prints the minutes asked for, the record lists only actions without an event, and `otherServers` links to every member.
- **Fix:** None in the console yet.
- **Test:** none yet

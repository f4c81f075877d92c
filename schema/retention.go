package schema

// ShortensRetention reports whether a change of Settings.RetentionDays keeps less. Zero is for ever.
// Such a change must be confirmed, and takes effect after a day.
func ShortensRetention(from, to int) bool { return to > 0 && (from == 0 || to < from) }

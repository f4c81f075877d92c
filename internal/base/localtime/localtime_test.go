package localtime

import (
	"testing"
	"time"
)

func TestOnlyAZoneThatEveryHostAndBrowserKnowsIsTaken(t *testing.T) {
	for name, sound := range map[string]bool{
		"UTC": true, "America/New_York": true, "Etc/GMT+5": true,
		"": false, "Local": false, "localtime": false, "posixrules": false, "posix/Europe/Paris": false, "right/UTC": false, "Factory": false, "America//New_York": false,
	} {
		if _, err := NewZone(name); (err == nil) != sound {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestTheRulesAreThoseOfLate2026OnEveryHost(t *testing.T) {
	for name, want := range map[string]string{"America/Vancouver": "-07:00", "America/Edmonton": "-06:00", "US/Pacific": "-08:00", "posix/America/Vancouver": "-07:00"} {
		zone, err := Zone(name)
		if err != nil {
			t.Fatal(err)
		}
		if got := time.Date(2027, time.January, 18, 17, 30, 0, 0, zone).Format("-07:00"); got != want {
			t.Errorf("%s is at %s", name, got)
		}
	}
}

func TestAClientFollowsItsServersOffsetsWhateverItsOwnRulesSay(t *testing.T) {
	now := time.Date(2027, time.January, 18, 0, 0, 0, 0, time.UTC)
	for own, servers := range map[string]string{
		"America/Los_Angeles": "America/Vancouver", "America/Vancouver": "America/Los_Angeles", "Europe/Dublin": "Europe/Dublin",
		"Unheard/Of": "Australia/Lord_Howe", "UTC": "Africa/Casablanca",
	} {
		theirs, _ := Zone(servers)
		zone, err := Following(own, Offsets(theirs, now))
		if err != nil {
			t.Fatal(err)
		}
		for at := now.AddDate(-3, 0, 0); at.Before(now.AddDate(4, 0, 0)); at = at.Add(7 * time.Hour) {
			by := theirs
			if at.Before(now.AddDate(-1, 0, 0)) || !at.Before(now.AddDate(2, 0, 0)) {
				by, _ = Zone(own)
			}
			if by != nil && at.In(zone).String() != at.In(by).String() {
				t.Fatalf("in %s it has %v for %v", own, at.In(zone), at.In(by))
			}
		}
	}
}

package localtime

import "testing"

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

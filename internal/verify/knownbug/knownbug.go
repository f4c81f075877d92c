// Package knownbug marks a test as expected to fail, for as long as its bug is open.
package knownbug

import "testing"

// Expect passes only while an open bug shows. So whoever mends the bug must make its test strict, and close its file.
// bug is the name of that file in journal/bugs, without ".md". Give it as a literal, since package manual checks it
// against the known issues. The rest describes what the test saw, as for t.Logf.
func Expect(t testing.TB, bug string, shows bool, format string, args ...any) {
	t.Helper()
	if t.Logf("known bug "+bug+": "+format, args...); !shows {
		t.Errorf("journal/bugs/%s.md no longer shows. If it is mended, make this test strict and close that file", bug)
	}
}

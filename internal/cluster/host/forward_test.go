package host

import (
	"testing"

	"northmere.example/rebound/schema"
)

func TestAQueryThatAnOlderOwnerDoesNotKnowIsNotTheCallersFault(t *testing.T) {
	for said, want := range map[string]schema.Code{"the query selects no view": schema.Conflict, "no such feeder": schema.Invalid} {
		if got := blameRelease(schema.Errorf(schema.Invalid, "%s", said)); schema.CodeOf(got) != want {
			t.Errorf("%q becomes %v", said, got)
		}
	}
}

package planner

import (
	"os"
	"regexp"
	"testing"

	"northmere.example/rebound/schema"
)

func TestEveryReasonForGivingLessHasWords(t *testing.T) {
	codes := boundNames[Unbound+1:]
	for _, file := range []string{"event.go", "programme.go"} {
		source, err := os.ReadFile("../../../schema/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, constant := range regexp.MustCompile(`\b(?:Reason|Cause)\w+ += "(\w+)"`).FindAllSubmatch(source, -1) {
			codes = append(codes, string(constant[1]))
		}
	}
	if len(codes) < len(boundNames) {
		t.Fatal("no constant was found in package schema")
	}
	for _, code := range codes {
		if schema.ExplainReason(code) == code {
			t.Errorf("%s has no words", code)
		}
	}
}

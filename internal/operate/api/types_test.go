package api_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the console's type declarations")

// jsonSchema is as much of JSON Schema as the API's document uses.
type jsonSchema struct {
	Ref                  string `json:"$ref"`
	Type                 any
	Enum                 []string
	Items                *jsonSchema
	Properties           map[string]jsonSchema
	Required             []string
	AdditionalProperties json.RawMessage
}

// The console is type-checked against these declarations, so it cannot drift from the API.
func TestConsoleTypesMatchTheAPI(t *testing.T) {
	const file = "../console/schema.d.ts"
	schemas := newRig(t).document().Components.Schemas
	var want strings.Builder
	want.WriteString("// Generated from the OpenAPI document by: go test ./internal/operate/api -update\ndeclare namespace API {\n")
	for _, name := range slices.Sorted(maps.Keys(schemas)) {
		var fields []string
		for _, field := range slices.Sorted(maps.Keys(schemas[name].Properties)) {
			optional := "?"
			if slices.Contains(schemas[name].Required, field) {
				optional = ""
			}
			fields = append(fields, field+optional+": "+typeScript(schemas[name].Properties[field]))
		}
		fmt.Fprintf(&want, "  interface %s { %s }\n", name, strings.Join(fields, "; "))
	}
	want.WriteString("}\n")
	if *update {
		if err := os.WriteFile(file, []byte(want.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(file); err != nil || string(got) != want.String() {
		t.Fatalf("%s is out of date (%v); run go test ./internal/operate/api -update", file, err)
	}
}

func typeScript(s jsonSchema) string {
	var values jsonSchema
	switch {
	case s.Ref != "":
		return path.Base(s.Ref)
	case s.Enum != nil:
		return "'" + strings.Join(s.Enum, "' | '") + "'"
	case s.Items != nil:
		return typeScript(*s.Items) + "[] | null"
	case s.Type == "object" && json.Unmarshal(s.AdditionalProperties, &values) == nil:
		return "Record<string, " + typeScript(values) + ">"
	case s.Type == "string" || s.Type == "boolean":
		return s.Type.(string)
	}
	return "number"
}

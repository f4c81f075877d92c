package openadr_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/schema"
)

func TestMain(m *testing.M) { apitest.Main(m) }

// The driver is a module of its own, so that the generator is no dependency of the product.
const driverModule = `module driver

go 1.26.0

require (
	github.com/getkin/kin-openapi v0.153.0
	github.com/oapi-codegen/oapi-codegen/v2 v2.9.0
	github.com/oapi-codegen/runtime v1.9.1
)
`

func TestAClientGeneratedFromThePublishedDocument(t *testing.T) {
	data := os.Getenv("REBOUND_TEST_DATA")
	if data == "" {
		t.Skip("REBOUND_TEST_DATA does not name the directory that holds openadr/3.1.0/openadr3.yaml")
	}
	dir := buildDriver(t, filepath.Join(data, "openadr", "3.1.0", "openadr3.yaml"))
	town := apitest.Start(t)
	derms, err := town.Admin.PutOperator(t.Context(), schema.Operator{Name: "derms", Role: schema.RoleOperator})
	if err != nil {
		t.Fatal(err)
	}
	run(t, dir, []string{
		"ROOT=" + town.Profile.Servers[0] + openadr.Root, "CA=" + town.Profile.CAPEM, "SECRET=" + derms.Token, "LATER=2027-01-18T19:00:00-05:00",
	}, "./driver")

	events, err := town.Admin.Events(t.Context())
	var got []string
	for _, e := range slices.Backward(events) {
		got = append(got, fmt.Sprintf("%s %v %.1f kW for %d min: refused %v, %d changes, cancelled %v",
			e.CalledBy, e.Call.Scope, e.AskedKW, e.Call.DurationMin, e.Decision == schema.Refused, len(e.Changes), e.Cancelled))
	}
	want := []string{
		"day-shift [west] 27.0 kW for 120 min: refused false, 0 changes, cancelled false",
		"derms [east] 900.0 kW for 60 min: refused true, 0 changes, cancelled false",
		"derms [east] 15.0 kW for 60 min: refused false, 2 changes, cancelled true",
		"derms [east] 22.5 kW for 120 min: refused false, 1 changes, cancelled true",
	}
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("the dispatcher has (%v):\n%s", err, strings.Join(got, "\n"))
	}
}

// buildDriver generates a client and builds testdata/driver with it. It returns their directory.
func buildDriver(t *testing.T, published string) string {
	document, err := os.ReadFile(published)
	if err != nil {
		t.Fatal(err)
	}
	// As published, one default is malformed, and one pattern has a look-ahead, which Go's syntax lacks.
	mended := regexp.MustCompile(`default: null +-`).ReplaceAllString(string(document), "default: null")
	mended = strings.Replace(mended, `(?=\\d|T\\d)`, "", 1)
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/driver")); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{"openadr3.yaml": mended, "go.mod": driverModule} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	run(t, dir, nil, "go", "run", "-mod=mod", "github.com/oapi-codegen/oapi-codegen/v2/cmd/oapi-codegen",
		"-generate", "types,client", "-package", "main", "-o", "client.go", "openadr3.yaml")
	run(t, dir, nil, "go", "build", "-mod=mod", "-buildvcs=false", "-o", "driver")
	return dir
}

func run(t *testing.T, dir string, env []string, program string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	command.Dir, command.Env = dir, append(os.Environ(), env...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

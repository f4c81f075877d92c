package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/internal/verify/judge"
)

// This is the short tests' one whole event on real servers, from the call to the recovery.
func TestTheDemoDeliversItsCutAndOverloadsNothing(t *testing.T) {
	t.Setenv(apitest.AsProgram, "1")
	out := t.TempDir()
	var said strings.Builder
	if status := cli.Run(t.Context(), []string{"demo", "--out", out}, nil, &said, &said); status != 0 {
		t.Fatalf("the demo exited with %d:\n%s", status, &said)
	}
	text, err := os.ReadFile(filepath.Join(out, "result.json"))
	if err != nil {
		t.Fatal(err)
	}
	var result judge.Result
	if err := json.Unmarshal(text, &result); err != nil {
		t.Fatal(err)
	}
	if len(result.Events) != 1 || result.Events[0].Mean == nil {
		t.Fatalf("no cut was measured:\n%s", &said)
	}
	if cut := result.Events[0]; cut.Admitted == 0 || *cut.Mean < 0.9*cut.Admitted || result.AddedOverloadTransformers > 0 {
		t.Errorf("the homes gave %.2f kW for %.2f, and overloaded %d transformers:\n%s", *cut.Mean, cut.Admitted, result.AddedOverloadTransformers, &said)
	}
}

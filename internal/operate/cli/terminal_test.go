package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/screen"
)

func TestTextStaysTextHoweverItIsSplit(t *testing.T) {
	const typed = "é王\t\x1b[2K\r\u009b1A\u202eana\x7f\xff\n"
	for size := 1; size <= len(typed); size++ {
		var shown strings.Builder
		out := &screen.Writer{To: &shown}
		for at := 0; at < len(typed); at += size {
			_, _ = io.WriteString(out, typed[at:min(at+size, len(typed))])
		}
		if want := "é王\t" + `\u001b[2K\u000d\u009b1A\u202eana\u007f` + "\ufffd\n"; shown.String() != want {
			t.Fatalf("in writes of %d bytes it shows %q", size, shown.String())
		}
	}
}

func TestPrintedJSONKeepsItsMeaning(t *testing.T) {
	const typed = "\x1b\u009b\u202e\x7f\\"
	var shown strings.Builder
	var read string
	_ = json.NewEncoder(&screen.Writer{To: &shown}).Encode(typed)
	if err := json.Unmarshal([]byte(shown.String()), &read); err != nil || read != typed {
		t.Errorf("%s reads as %q, %v", shown.String(), read, err)
	}
}

func TestALineBreakInACellMakesNoRow(t *testing.T) {
	var shown strings.Builder
	_, _ = io.WriteString(&oneLineRows{to: &shown}, "eve,\"a \"\"b\"\"\nana,c\"\nbob,d\n")
	if strings.Count(shown.String(), "\n") != 2 {
		t.Errorf("it shows %q", shown.String())
	}
}

func TestASecretThatIsRedirectedToAFileMakesItPrivate(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "invitation"))
	if err != nil || file.Chmod(0o644) != nil {
		t.Fatal(err)
	}
	defer file.Close()
	err = (&session{out: &screen.Writer{To: file}}).keepPrivate()
	if _, mode := fileBehind(file); err != nil || mode != 0o600 {
		t.Errorf("its mode is %v, %v", mode, err)
	}
}

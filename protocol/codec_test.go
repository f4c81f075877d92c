package protocol

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
)

// vector is one published example: a message and its bytes, or bytes that must be refused.
type vector struct {
	Name     string    `json:"name"`
	Hex      string    `json:"hex"`
	Report   *Report   `json:"report,omitempty"`
	Downlink *Downlink `json:"downlink,omitempty"`
}

func readVectors(t testing.TB) []vector {
	data, err := os.ReadFile("vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	var vectors []vector
	if err := json.Unmarshal(data, &vectors); err != nil {
		t.Fatal(err)
	}
	return vectors
}

func (v vector) bytes() []byte {
	b, _ := hex.DecodeString(v.Hex)
	return b
}

func TestVectors(t *testing.T) {
	for _, v := range readVectors(t) {
		t.Run(v.Name, func(t *testing.T) {
			if v.Report != nil {
				var got Report
				if err := DecodeReport(v.bytes(), &got); err != nil || !reflect.DeepEqual(&got, v.Report) {
					t.Errorf("decoded %+v, %v", got, err)
				}
				if got := AppendReport(nil, v.Report); !bytes.Equal(got, v.bytes()) {
					t.Errorf("encoded %x", got)
				}
				return
			}
			got, err := DecodeDownlink(v.bytes())
			if v.Downlink == nil {
				if err == nil {
					t.Error("a bad downlink was accepted")
				}
				return
			}
			if err != nil || !reflect.DeepEqual(&got, v.Downlink) {
				t.Errorf("decoded %+v, %v", got, err)
			}
			if got := AppendDownlink(nil, v.Downlink); !bytes.Equal(got, v.bytes()) {
				t.Errorf("encoded %x", got)
			}
		})
	}
}

// A vendor's generated code must read and write the same bytes as the hand-written codec.
func TestProtocAgreesWithTheVectors(t *testing.T) {
	if _, err := exec.LookPath("protoc"); err != nil {
		t.Skip("protoc is not installed")
	}
	protoc := func(flag string, in []byte) []byte {
		cmd := exec.Command("protoc", flag, "rebound.proto")
		cmd.Stdin = bytes.NewReader(in)
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("protoc %s: %v", flag, err)
		}
		return out
	}
	for _, v := range readVectors(t) {
		message := "rebound.v1.Downlink"
		if v.Report != nil {
			message = "rebound.v1.Report"
		} else if v.Downlink == nil {
			continue
		}
		if again := protoc("--encode="+message, protoc("--decode="+message, v.bytes())); !bytes.Equal(again, v.bytes()) {
			t.Errorf("%s: protoc wrote %x", v.Name, again)
		}
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	b := appendBytes(appendUint(AppendReport(nil, &Report{Sequence: 7}), 90, uint32(1)), 91, []byte("later"))
	var r Report
	if err := DecodeReport(b, &r); err != nil || r.Sequence != 7 {
		t.Fatalf("got %+v, %v", r, err)
	}
}

func TestOversizedMessagesAreRefused(t *testing.T) {
	var r Report
	if err := DecodeReport(make([]byte, MaxMessageBytes+1), &r); err == nil || !strings.Contains(err.Error(), "limit") {
		t.Errorf("long message: %v", err)
	}
	if err := DecodeReport(AppendReport(nil, &Report{Notes: make([]Note, MaxNotes+1)}), &r); err == nil {
		t.Error("too many notes were accepted")
	}
}

func TestFirstDifferenceMatchesAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	schedule := func() (s Schedule) {
		for m := Minute(1); m < 20; m += Minute(1 + random.IntN(12)) {
			s = s.Then(m, Watts(random.IntN(3)-1))
		}
		return s.Then(20, Free)
	}
	for range 5000 {
		a, b, from := schedule(), schedule(), Minute(random.IntN(22))
		want := from
		for want < 30 && a.At(want) == b.At(want) {
			want++
		}
		if got, differ := a.FirstDifference(b, from); differ != (want < 30) || differ && got != want {
			t.Fatalf("%v and %v from %d: got %d, %t; want %d", a, b, from, got, differ, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range readVectors(f) {
		f.Add(v.bytes())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var report, again Report
		if DecodeReport(b, &report) == nil {
			if err := DecodeReport(AppendReport(nil, &report), &again); err != nil || !reflect.DeepEqual(report, again) {
				t.Errorf("%+v came back as %+v, %v", report, again, err)
			}
		}
		if down, err := DecodeDownlink(b); err == nil {
			encoded := AppendDownlink(nil, &down)
			if again, err := DecodeDownlink(encoded); err != nil || !bytes.Equal(AppendDownlink(nil, &again), encoded) {
				t.Errorf("%+v came back as %+v, %v", down, again, err)
			}
		}
	})
}

func BenchmarkDecodeReport(b *testing.B) {
	encoded := readVectors(b)[0].bytes()
	var r Report
	for b.Loop() {
		_ = DecodeReport(encoded, &r)
	}
}

func TestAPlansListsMayComeUnpackedOrInRuns(t *testing.T) {
	want := &Plan{Version: 1, AdoptBy: 100, Events: []EventID{3, 4}, Caps: Schedule{{From: 100}, {From: 110, Watts: Free}}}
	coded := AppendPlan(nil, &Plan{Version: 1, AdoptBy: 100})
	coded = append(coded, 2<<3, 3, 6<<3, 100, 6<<3|2, 2, 1, 10, 2<<3|2, 1, 4, 6<<3, 0)
	if got, err := DecodePlan(coded); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}

package patch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"northmere.example/rebound/internal/base/patch"
)

func noise(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// edited changes, adds or drops a few bytes in every few hundred.
func edited(random *rand.Rand, base []byte) (next []byte) {
	for part := range slices.Chunk(base, 400) {
		next = append(append(next, noise(random, random.IntN(8))...), part[min(len(part), random.IntN(6)):]...)
	}
	return next
}

func TestAPatchGivesBackWhatItWasMadeFor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int{0, 1, 63, 64, 1000, 64 << 10, 64<<10 + 1, 300_000}
	for _, before := range sizes {
		base := noise(random, before)
		nexts := [][]byte{base, edited(random, base)}
		for _, after := range sizes {
			nexts = append(nexts, noise(random, after))
		}
		for _, next := range nexts {
			if got, err := patch.Make(base, next).Apply(base); err != nil || !bytes.Equal(got, next) {
				t.Errorf("from %d bytes to %d: got %d, %v", len(base), len(next), len(got), err)
			}
		}
	}
}

// message returns one of so many records. Drift changes a few fields of each, and adds or drops some.
func message(records int, drift *rand.Rand) (b []byte) {
	random := rand.New(rand.NewPCG(7, 8))
	drifted := func(n uint64) uint64 {
		if drift.IntN(20) == 0 {
			return n + drift.Uint64N(1000)
		}
		return n
	}
	for range records {
		var record []byte
		for number := protowire.Number(1); number <= 40; number++ {
			before := len(record)
			switch value := drifted(random.Uint64() >> (number % 3 * 16)); number % 5 {
			case 0:
				record = protowire.AppendVarint(protowire.AppendTag(record, number, protowire.VarintType), value)
			case 1:
				record = protowire.AppendFixed32(protowire.AppendTag(record, number, protowire.Fixed32Type), uint32(value))
			case 2:
				record = protowire.AppendFixed64(protowire.AppendTag(record, number, protowire.Fixed64Type), value)
			case 3:
				record = protowire.AppendBytes(protowire.AppendTag(record, number, protowire.BytesType), protowire.AppendVarint([]byte{7}, value))
			case 4:
				record = protowire.AppendBytes(protowire.AppendTag(record, number, protowire.BytesType), protowire.AppendFixed64(noise(random, 16), value))
			}
			if drift.IntN(500) == 0 {
				record = record[:before]
			}
		}
		b = protowire.AppendBytes(protowire.AppendTag(b, 1, protowire.BytesType), record)
	}
	return b
}

func TestSmallChangesEverywhereMakeASmallPatch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	base, next := message(16_000, random), message(16_000, random)
	p := patch.Make(base, next)
	if got, err := p.Apply(base); err != nil || !bytes.Equal(got, next) || p.Size() > len(base)/20 {
		t.Errorf("the patch has %d bytes, for %d, and gives %d: %v", p.Size(), len(next), len(got), err)
	}
}

func TestAPatchFitsNoOtherBase(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	base := message(400, random)
	p := patch.Make(base, message(400, random))
	for _, other := range [][]byte{nil, base[:100_000], edited(random, base), noise(random, len(base)), message(400, random)} {
		if _, err := p.Apply(other); !errors.Is(err, patch.ErrBase) {
			t.Errorf("on another base of %d bytes: %v", len(other), err)
		}
	}
}

func FuzzAnyBytesComeBack(f *testing.F) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 300 {
		base, next := message(random.IntN(3), random), message(1+random.IntN(3), random)
		next[random.IntN(len(next))] = byte(random.Uint32())
		f.Add(base, next)
	}
	var wide, deep []byte
	for number := range protowire.Number(5000) {
		wide = protowire.AppendBytes(protowire.AppendTag(wide, number+1, protowire.BytesType), []byte{8, byte(number % 100)})
	}
	for range 40 {
		deep = protowire.AppendBytes([]byte{8, 1, 18}, deep)
	}
	f.Add(wide[:len(wide)/2], wide)
	f.Add([]byte{}, wide)
	f.Add([]byte{}, deep)
	f.Fuzz(func(t *testing.T, base, next []byte) {
		if got, err := patch.Make(base, next).Apply(base); err != nil || !bytes.Equal(got, next) {
			t.Errorf("got %x, %v", got, err)
		}
		if got, err := (&patch.Patch{Columns: patch.Pack(next), Sum: 1}).Apply(base); !errors.Is(err, patch.ErrBase) {
			t.Errorf("a patch of any bytes gave %x", got)
		}
	})
}

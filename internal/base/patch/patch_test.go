package patch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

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

func TestSmallChangesEverywhereMakeASmallPatch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	base := noise(random, 8<<20)
	if size := patch.Make(base, edited(random, base)).Size(); size > len(base)/20 {
		t.Errorf("the patch has %d bytes, for %d", size, len(base))
	}
}

func TestAPatchFitsNoOtherBase(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	base := noise(random, 200_000)
	p := patch.Make(base, edited(random, base))
	for _, other := range [][]byte{nil, base[:100_000], edited(random, base), noise(random, len(base))} {
		if _, err := p.Apply(other); !errors.Is(err, patch.ErrBase) {
			t.Errorf("on another base of %d bytes: %v", len(other), err)
		}
	}
}

package probe

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
)

const (
	// RecordsDir names the setting that gives the folder for Record.
	RecordsDir = "REBOUND_TEST_RECORDS"
	// alikeKept is about how many of each run of like calls are kept, each time that their number triples.
	alikeKept     = 6
	maxStateBytes = 128 << 10
)

// Recording is one call of a state's Apply.
type Recording struct {
	Control        bool
	State, Command []byte
	Term, Index    uint64
}

// likeness is what like calls have in common.
type likeness struct {
	kind    string
	size    int
	callers [12]uintptr
}

var (
	counting sync.Mutex
	counts   = map[likeness]int{}
)

// Record begins each Apply, and saves a sample of them, each in a file. It is given wire.Append, since that package imports probed ones.
func Record[M any](encode func([]byte, M) []byte, control bool, state, command M, change any, term, index uint64) {
	defer func() { _ = recover() }() // a test may apply what cannot be encoded
	r := Recording{Control: control, Command: encode(nil, command), Term: term, Index: index}
	like := likeness{kind: fmt.Sprintf("%T", change), size: bits.Len(uint(len(r.Command)))}
	runtime.Callers(2, like.callers[:])
	counting.Lock()
	counts[like]++
	wanted := rand.IntN(counts[like]) < alikeKept
	counting.Unlock()
	if !wanted {
		return
	}
	var file bytes.Buffer
	if r.State = encode(nil, state); len(r.State)+len(r.Command) < maxStateBytes && gob.NewEncoder(&file).Encode(r) == nil {
		name := fmt.Sprintf("%.12x", sha256.Sum256(file.Bytes()))
		_ = os.WriteFile(filepath.Join(os.Getenv(RecordsDir), name), file.Bytes(), 0o600) // it is only a sample
	}
}

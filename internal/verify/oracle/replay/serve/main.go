// Serve answers each replay.Case on its input with a replay.Ruling. .ci/releases builds it from the last release's code.
package main

import (
	"encoding/gob"
	"errors"
	"io"
	"log"
	"os"

	"northmere.example/rebound/internal/verify/oracle/replay"
)

func main() {
	var replayer replay.Replayer
	for in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout); ; {
		var c replay.Case
		err := in.Decode(&c)
		if err == nil {
			err = out.Encode(replayer.Rule(&c))
		}
		if errors.Is(err, io.EOF) {
			return
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

#!/usr/bin/env python3
"""A thermostat on device.FileStore is killed 60 times while it saves, as by power cuts, and boots again each time. Its folder should not fill up:
after a last clean boot and save, at most a few files should be there. Control: it is stopped between saves."""

from _go import *

program = build("""package main

import (
	"fmt"
	"os"

	"northmere.example/rebound/device"
)

func main() {
	store := device.FileStore("flash/memory.json")
	memory, err := store.Load()
	must(err == nil, "the memory was damaged")
	boot(spec, store, memory, t0)
	fmt.Println("up")
	for len(os.Args) > 1 {
		store.Save(&memory)
	}
}
""")
os.mkdir(TMP + "/flash")
for _ in range(60):
    p = subprocess.Popen([program] + ["busy"] * (not CONTROL), cwd=TMP, stdout=subprocess.PIPE)
    assert p.stdout.readline() == b"up\n"
    if not CONTROL:
        time.sleep(random.random() / 100)
        p.kill()
    p.wait()
subprocess.run([program], cwd=TMP, check=True, stdout=subprocess.DEVNULL)
n = len(os.listdir(TMP + "/flash"))
say(f"{n} files in the folder")
sys.exit(n > 4)

package gateway

import "testing"

func TestAnyOpenFileLimitLeavesRoomForDevicesAndTheStore(t *testing.T) {
	for _, files := range []int{1024, 4096, 20_000, 32_768, 65_535, 65_536, 100_000, 131_072, 524_288, 1 << 22} {
		kept := min(files/4, 1200) + min(files/16, 2048) // what a server keeps for its store, and for operators
		connections, handshakes, err := divideFiles(files, 0, kept)
		if err != nil || connections < files/3 || connections+handshakes+kept > files {
			t.Errorf("a limit of %d gives %d connections and %d handshakes: %v", files, connections, handshakes, err)
		}
	}
}

package fault_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/cluster/replica/fault"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, w io.Writer, b []byte) {
	t.Helper()
	_, err := w.Write(b)
	must(t, err)
}

func TestOnlySyncedBytesLeaveTheProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := fault.NewDisk(vfs.Default).Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer file.Close()
	synced := bytes.Repeat([]byte("synced "), 100_000)
	write(t, file, synced)
	must(t, file.SyncData())
	write(t, file, []byte("not synced"))
	_, err = file.SyncTo(1 << 30)
	must(t, err)
	if onDisk, err := os.ReadFile(path); err != nil || !bytes.Equal(onDisk, synced) {
		t.Errorf("the disk has %d bytes, want %d: %v", len(onDisk), len(synced), err)
	}
}

func TestABlockedConnectionLosesBytesSilentlyAndEndsOnHealing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	network, address := fault.NewNetwork(), listener.Addr().String()
	sender, err := network.Dial(t.Context(), "tcp", address)
	must(t, err)
	receiver, err := listener.Accept()
	must(t, err)
	defer receiver.Close()

	write(t, sender, []byte("before"))
	network.Block(address)
	write(t, sender, []byte("during"))
	if _, err := network.Dial(t.Context(), "tcp", address); err == nil {
		t.Error("dialled through the partition")
	}
	network.Block()
	if got, _ := io.ReadAll(receiver); string(got) != "before" {
		t.Errorf("received %q", got)
	}
}

package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/verify/conform"
	"northmere.example/rebound/internal/verify/short"
)

const passwordVariable = "REBOUND_DEVICE_PASSWORD"

// Given a password, the test binary is the device.
func TestMain(m *testing.M) {
	if os.Getenv(passwordVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// It takes minutes, since the device and the bench keep real time.
func TestTheExampleConforms(t *testing.T) {
	short.Skip(t)
	dir := t.TempDir()
	bench, err := conform.Listen(t.Context(), dir, "127.0.0.1:0", []string{"127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	defer bench.Close()
	var log bytes.Buffer
	example := exec.CommandContext(t.Context(), os.Args[0],
		"-id", conform.DeviceID, "-ca", filepath.Join(dir, identity.AuthorityFile), "-gateways", bench.Addr(), "-state", filepath.Join(dir, "state"))
	example.Env, example.Stderr = append(os.Environ(), passwordVariable+"="+bench.Password), &log
	if err := example.Start(); err != nil {
		t.Fatal(err)
	}
	passed := conform.Run(bench, conform.Options{Progress: func(r conform.Result) { t.Log(r) }})
	_, _ = example.Process.Kill(), example.Wait() // it ends no other way
	if !passed {
		t.Errorf("it does not conform, and logged:\n%s", &log)
	}
}

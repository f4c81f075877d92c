package server

// RunWith is Run for a test that needs the server's backend.
var RunWith = run

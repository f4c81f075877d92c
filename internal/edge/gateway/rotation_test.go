package gateway

import (
	"testing"

	"northmere.example/rebound/internal/edge/mqtt"
)

func TestAServerThatCannotJudgeForAMomentEndsOnlyRetiredSessions(t *testing.T) {
	r := newRig(t, 0)
	sound, retired, server := r.listen(r.Gateway, 1), r.listen(r.Gateway, 2), r.servers[0]
	server.SetSerial(2, 1)
	server.Doubts.Store(2)
	server.SetSecret(7, true)
	retired.expectDisconnect(mqtt.AdministrativeAction)
	server.push(1, 5)
	sound.expectDownlink(5)
}

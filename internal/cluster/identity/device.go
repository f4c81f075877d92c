package identity

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// Secret is the key from which a cluster derives its devices' passwords. Only servers hold it.
type Secret [32]byte

// NewSecret generates the secret of a new cluster.
func NewSecret() Secret {
	var s Secret
	rand.Read(s[:])
	return s
}

// DevicePassword returns a device's MQTT password: 128 bits, in hexadecimal.
// Raising the serial revokes it, so no password is ever stored.
func (s Secret) DevicePassword(device string, serial uint32) string {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(append(binary.BigEndian.AppendUint32([]byte("device password"), serial), device...))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// CheckDevice reports, in constant time, whether password is the device's at that serial.
func (s Secret) CheckDevice(device string, serial uint32, password string) bool {
	return hmac.Equal([]byte(password), []byte(s.DevicePassword(device, serial)))
}

package identity

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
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
// Changing its number revokes it, so no password is ever stored.
func (s Secret) DevicePassword(device string, number uint64) string {
	mac, prefix := hmac.New(sha256.New, s[:]), binary.BigEndian.AppendUint32([]byte("device password"), uint32(number))
	if number > math.MaxUint32 {
		prefix = binary.BigEndian.AppendUint64([]byte("password after a restore"), number)
	}
	mac.Write(append(prefix, device...))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// CheckDevice reports, in constant time, whether password is the device's with that number.
func (s Secret) CheckDevice(device string, number uint64, password string) bool {
	return hmac.Equal([]byte(password), []byte(s.DevicePassword(device, number)))
}

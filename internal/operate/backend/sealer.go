package backend

import "crypto/cipher"

// Sealer implements api.Documents.
func (b *Backend) Sealer() cipher.AEAD { return b.deviceSecret().Sealer() }

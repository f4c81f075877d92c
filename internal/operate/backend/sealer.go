package backend

import "crypto/cipher"

// Sealer implements openadr.Store.
func (b *Backend) Sealer() cipher.AEAD { return b.deviceSecret().Sealer() }

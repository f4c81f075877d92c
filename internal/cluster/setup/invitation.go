package setup

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"northmere.example/rebound/internal/cluster/identity"
)

const invitationPrefix = "rebound-invitation-"

// Invitation returns the node as one line of text, to carry to its host. It holds the node's keys.
func (n Node) Invitation() (string, error) {
	n.Checksum = n.sum()
	data, err := json.Marshal(n)
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(data), err
}

// ParseInvitation reads what Node.Invitation returned.
func ParseInvitation(text string) (Node, error) {
	var node Node
	encoded, found := strings.CutPrefix(strings.TrimSpace(text), invitationPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if !found || err != nil || decodeJSON(data, &node) != nil || !node.Checksum.admits(node.sum()) {
		return Node{}, errors.New("this is not a whole invitation; get one with 'rebound cluster add'")
	}
	node.Checksum = ""
	return node, nil
}

// Join makes dir the directory of an invited node. The only node that it will
// replace is the same gateway or worker, which is how those get a new key.
func (n Node) Join(dir string) error {
	old, err := LoadConfig(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return n.Save(dir)
	case err != nil:
		return err
	case old.Name == n.Config.Name && old.Role == n.Config.Role && old.Role != identity.Server:
		return n.rejoin(dir, old)
	}
	return fmt.Errorf("%s already belongs to the %s %s; name another directory", dir, old.Role, old.Name)
}

// Package access says who may do what: the tokens that the map keeps, the rights
// that each carries, and the rights that each request needs.
//
// A right is over every name that starts with a prefix, be it a stream's, a
// service's or a saved cursor's. Whatever is about no one name, such as a whole
// shard or the cluster's members, needs the right over the empty prefix.
//
// The package only decides. Package guard applies it to a node's connections.
package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
)

// maxPrefixes bounds a token's size in the map, and the time that a check takes.
const maxPrefixes = 32

// A Right is something that may be done with a name.
type Right uint8

const (
	// Read is to read, look up and watch.
	Read Right = iota
	// Write is to append, register, renew and save cursors.
	Write
	// Admin is both, and to create and revoke the tokens that reach no further.
	// Over every name, it is also to run the cluster.
	Admin
)

func (r Right) String() string { return [...]string{"read", "write", "admin"}[r] }

// Rights lists the prefixes of each right.
type Rights struct {
	Read  []string `cbor:"1,keyasint,omitempty"`
	Write []string `cbor:"2,keyasint,omitempty"`
	Admin []string `cbor:"3,keyasint,omitempty"`
	// Monitor is to see the status and the metrics, which name streams and groups but show no contents.
	Monitor bool `cbor:"4,keyasint,omitempty"`
}

// All is every right over every name.
func All() Rights { return Rights{Admin: []string{""}} }

// RunsCluster reports whether r has the admin right over every name.
func (r *Rights) RunsCluster() bool { return slices.Contains(r.Admin, "") }

// OnlyLooks reports whether r is for reading or monitoring, and for nothing else.
func (r *Rights) OnlyLooks() bool {
	return len(r.Write)+len(r.Admin) == 0 && (r.Monitor || len(r.Read) > 0)
}

// Check says what is wrong with the rights for a new token.
func (r *Rights) Check() error {
	prefixes := slices.Concat(r.Read, r.Write, r.Admin)
	if len(prefixes) == 0 && !r.Monitor || len(prefixes) > maxPrefixes {
		return fmt.Errorf("a token needs rights over 1 to %d prefixes, not %d", maxPrefixes, len(prefixes))
	}
	for _, prefix := range prefixes {
		if err := api.CheckName("prefix", prefix); prefix != "" && err != nil {
			return err
		}
	}
	return nil
}

// Need fails unless r has a right over name, and so over all that start with it.
func (r *Rights) Need(right Right, name string) error {
	if right == Read && under(r.Read, name) || right == Write && under(r.Write, name) || under(r.Admin, name) {
		return nil
	}
	if name == "" {
		return fmt.Errorf("the token lacks the %v right over all names", right)
	}
	return fmt.Errorf("the token lacks the %v right over %.*q", right, api.MaxNameBytes, name)
}

// NeedMonitor fails unless r may see the cluster's status.
func (r *Rights) NeedMonitor() error {
	if r.Monitor || r.RunsCluster() {
		return nil
	}
	return errors.New("the token lacks the admin right over all names, and the right to monitor")
}

// SeeNamespaces fails unless r may list the namespaces under a prefix.
func (r *Rights) SeeNamespaces(prefix string) error {
	if r.Monitor {
		return nil
	}
	return r.Need(Read, prefix)
}

func under(prefixes []string, name string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return false
}

// Manage fails unless r may see, create and revoke a token that has other.
func (r *Rights) Manage(other Rights) error {
	err := r.needSomeAdmin()
	if other.Monitor {
		err = r.Need(Admin, "")
	}
	for _, prefix := range slices.Concat(other.Read, other.Write, other.Admin) {
		err = cmp.Or(err, r.Need(Admin, prefix))
	}
	return err
}

func (r *Rights) needSomeAdmin() error {
	if len(r.Admin) == 0 {
		return errors.New("the token has no admin right")
	}
	return nil
}

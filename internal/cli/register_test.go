package cli

import (
	"errors"
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/client"
)

func TestRegisterTellsItsOwnUnknownTryFromASuccessor(t *testing.T) {
	own := client.Instance{Service: "web", Name: "a", Endpoint: "here:0", TTL: 3 * time.Second}
	other := own
	other.Endpoint = "there:0"
	unheard := own
	unheard.Unheard, unheard.Incarnation = true, 7
	unheardOther := unheard
	unheardOther.Endpoint = other.Endpoint
	listing := func(in client.Instance, held bool) client.Listing {
		return client.Listing{Instances: []client.Instance{in}, ExpiryHeld: held}
	}
	for name, c := range map[string]struct {
		// The name is taken for so long after the first try.
		taken     time.Duration
		listing   client.Listing
		lookUpErr error
		want      error
	}{
		"its own expires":                 {taken: own.TTL, listing: listing(own, false)},
		"its own is held":                 {taken: time.Hour, listing: listing(own, true)},
		"its own is unheard":              {taken: math.MaxInt64, listing: listing(unheard, false)},
		"another successor is unheard":    {taken: time.Hour, listing: listing(unheardOther, false), want: client.ErrConflict},
		"its own has just gone":           {taken: time.Hour},
		"it may not look":                 {taken: time.Hour, lookUpErr: client.ErrDenied},
		"a successor just like it":        {taken: time.Hour, listing: listing(own, false), want: client.ErrConflict},
		"another successor during a hold": {taken: time.Hour, listing: listing(other, true), want: client.ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				_, err := regainer{
					instance: own,
					out:      &output{stderr: io.Discard},
					discover: func() (client.Listing, error) { return c.listing, c.lookUpErr },
					register: func(replaces uint64) (*client.Lease, error) {
						switch since := time.Since(began); {
						case since == 0:
							return nil, client.ErrOutcomeUnknown
						case since <= c.taken && replaces != unheard.Incarnation:
							return nil, client.ErrConflict
						}
						return new(client.Lease), nil
					},
				}.run(t.Context())
				if !errors.Is(err, c.want) {
					t.Fatalf("after %v it got %v, want %v", time.Since(began), err, c.want)
				}
			})
		})
	}
}

// conflictWith is a refusal that names the live incarnation.
type conflictWith uint64

func (conflictWith) Error() string { return "conflict" }
func (c conflictWith) Unwrap() []error {
	return []error{client.ErrConflict, &client.ConflictError{Incarnation: uint64(c)}}
}

func TestRegisterReplacesAPredecessorAndYieldsToASuccessor(t *testing.T) {
	for live, want := range map[uint64]error{4: nil, 6: client.ErrConflict} {
		synctest.Test(t, func(t *testing.T) {
			_, err := regainer{
				instance: client.Instance{Incarnation: 5},
				out:      &output{stderr: io.Discard},
				register: func(replaces uint64) (*client.Lease, error) {
					if replaces != live {
						return nil, conflictWith(live)
					}
					return new(client.Lease), nil
				},
			}.run(t.Context())
			if !errors.Is(err, want) {
				t.Errorf("with incarnation %d live it got %v, want %v", live, err, want)
			}
		})
	}
}

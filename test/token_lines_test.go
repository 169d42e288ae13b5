package test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// In these tests the holder of an admin's token tries to keep its rights beyond that token's end.

func TestAThiefCannotRotateAStolenTokenAway(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	line := []string{c.token("stolen", runsAll)}
	for _, name := range []string{"child", "grandchild"} {
		made, err := c.connect(line[len(line)-1]).CreateToken(deadline(t), name, runsAll)
		check(t, err)
		line = append(line, made)
	}
	for i, token := range line {
		if _, err := c.connect(token).RevokeTokenWith(deadline(t), "stolen", client.KeepDescendants); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("generation %d asked to keep the descendants, and got %v", i, err)
		}
	}
	check(t, errOf(c.admin.RevokeTokenWith(deadline(t), "stolen", client.RevokeDescendants)))
	for i, token := range line {
		if _, err := c.connect(token).Append(deadline(t), "app/s", nil); !errors.Is(err, client.ErrDenied) {
			t.Errorf("after the revocation, generation %d got %v", i, err)
		}
	}
	// One that has made none has nothing to hide.
	check(t, errOf(c.connect(c.token("childless", runsAll)).RevokeTokenWith(deadline(t), "childless", client.KeepDescendants)))
}

func TestATokenMakesNoneThatOutlastsIt(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	lead, err := c.admin.CreateTokenWith(deadline(t), "lead", runsAll, client.TokenOptions{ExpiresAfter: 2 * time.Hour})
	check(t, err)
	for life, want := range map[time.Duration]error{0: client.ErrInvalid, 3 * time.Hour: client.ErrInvalid, time.Hour: nil} {
		if _, err := c.connect(lead).CreateTokenWith(deadline(t), life.String(), readsApp, client.TokenOptions{ExpiresAfter: life}); !errors.Is(err, want) {
			t.Errorf("a life of %v gave %v, want %v", life, err, want)
		}
	}
}

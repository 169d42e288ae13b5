//go:build !linux

package firewall

import (
	"errors"
)

func setFilter(int, []Rule) error {
	return errors.New("cutting the network needs Linux")
}

func setDeaf(fd int, _ bool) error { return setFilter(fd, nil) }

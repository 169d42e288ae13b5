package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/harborline/tideline/api"
)

func TestCallersThatGiveUpShareOneStatus(t *testing.T) {
	var built atomic.Int64
	turn := make(chan struct{})
	cache := &statusCache{build: func() (*api.NodeStatus, error) {
		built.Add(1)
		<-turn
		return &api.NodeStatus{Ready: true}, nil
	}}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		if _, err := cache.get(ended); err == nil {
			t.Fatal("there was a status before the node's turn")
		}
	}
	result := cache.recent()
	close(turn)
	<-result.done
	if !result.status.GetReady() || built.Load() != 1 {
		t.Errorf("the node built %d statuses, and the last was %v", built.Load(), result.status)
	}
}

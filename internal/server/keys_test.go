package server

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/protocol/node"
)

func TestSingleAppendsOverGRPCAndHTTPWaitForRoomForTheirKeys(t *testing.T) {
	t.Parallel()
	const room = 20
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	for _, addr := range addrs {
		config := Config{
			Dir: t.TempDir(), Listen: addr, Log: slog.New(slog.DiscardHandler),
			Node: node.Config{Join: addrs, Shards: 1, Tuning: node.Tuning{MaxKeys: room, KeyLifetime: time.Second / 2}},
		}
		result := make(chan error, 1)
		go func() { result <- Run(t.Context(), config) }()
		t.Cleanup(func() {
			if err := <-result; err != nil {
				t.Error(err)
			}
		})
	}
	found(t, client.Config{Addrs: addrs})
	c, err := client.New(client.Config{Addrs: addrs, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Append(t.Context(), "s", []byte("x")); err != nil {
		t.Fatal(err)
	}
	conn, err := grpc.NewClient(addrs[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	for way, send := range map[string]func(key string) error{
		"gRPC": func(key string) error {
			request := &api.AppendRequest{Stream: "s", Events: [][]byte{{1}}, IdempotencyKey: key}
			_, err := api.NewTidelineClient(conn).Append(t.Context(), request, grpc.WaitForReady(true))
			return err
		},
		"HTTP": func(key string) error { return postAppend(addrs[1], key) },
	} {
		results := make(chan error, room+1)
		for i := range cap(results) {
			go func() { results <- send(fmt.Sprint(way, i)) }()
		}
		for range cap(results) {
			if err := <-results; err != nil {
				t.Fatalf("over %s: %v", way, err)
			}
		}
	}
}

func postAppend(addr, key string) error {
	body := fmt.Sprintf(`{"stream": "s", "events": ["aGk="], "idempotency_key": %q}`, key)
	response, err := http.Post("http://"+addr+"/v1/append", "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return errors.New(string(answer))
	}
	return nil
}

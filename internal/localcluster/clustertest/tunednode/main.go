// Tunednode is a node for the Go client's tests, with settings that `tideline serve` has no flags for.
// It stops when its input ends.
//
//	tunednode DIR ADDRESS CONFIG    where CONFIG is a node.Config in JSON
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"log/slog"
	"os"
	"strings"

	"github.com/harborline/tideline/internal/server"
)

func main() {
	config := server.Config{Dir: os.Args[1], Listen: os.Args[2], Log: slog.New(slog.DiscardHandler)}
	settings := json.NewDecoder(strings.NewReader(os.Args[3]))
	settings.DisallowUnknownFields()
	if err := settings.Decode(&config.Node); err != nil {
		log.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	if err := server.Run(ctx, config); err != nil {
		log.Fatal(err)
	}
}

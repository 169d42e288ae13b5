package guard

import (
	"bytes"
	"compress/gzip"
	"io"

	"google.golang.org/grpc/encoding"

	"github.com/harborline/tideline/api"
)

// MaxMessageBytes has room for the largest write, so that the node itself can say what is too large.
const MaxMessageBytes = 2 * api.MaxBatchBytes

// inflating has a token for each message that is being decompressed. A few kilobytes can become
// megabytes before they can be charged, so thousands of such calls at once would exhaust the memory.
var inflating = make(chan struct{}, 4)

func init() { encoding.RegisterCompressor(boundedGzip{}) }

// boundedGzip lets callers compress their requests. Answers are never compressed, since
// gRPC would then hold a copy that no meteredAnswer counts.
type boundedGzip struct{}

func (boundedGzip) Name() string { return "gzip" }

func (boundedGzip) Compress(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(w), nil }

func (boundedGzip) Decompress(r io.Reader) (io.Reader, error) {
	data, err := inflate(r, MaxMessageBytes)
	return bytes.NewReader(data), err
}

// inflate decompresses a message that has arrived in full. It stops one byte beyond the limit.
func inflate(compressed io.Reader, limit int64) ([]byte, error) {
	inflating <- struct{}{}
	defer func() { <-inflating }()
	r, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, limit+1))
}

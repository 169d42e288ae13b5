package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// checkedAnswers is a transport that fails on the answers which minio-go would misread. They count as an outage.
type checkedAnswers struct{ http.RoundTripper }

func (c checkedAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := c.RoundTripper.RoundTrip(request)
	switch wanted := request.Header.Get("Range"); {
	case err != nil:
		return nil, err
	case answer.StatusCode == http.StatusNotFound:
		err = checkNotFound(answer)
	case wanted != "" && answer.StatusCode < http.StatusMultipleChoices:
		err = checkRange(answer, wanted)
	case request.URL.Query().Has("prefix") && answer.StatusCode < http.StatusMultipleChoices:
		err = checkListing(answer)
	}
	if err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// checkNotFound wants S3's own word. minio-go makes up NoSuchKey for any other 404, such as a proxy's that has lost its route.
func checkNotFound(answer *http.Response) error {
	const maxErrorBytes = 64 << 10
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxErrorBytes))
	answer.Body.Close()
	answer.Body = io.NopCloser(bytes.NewReader(body))
	var refusal struct{ Code string }
	if err != nil || xml.Unmarshal(body, &refusal) != nil || refusal.Code == "" {
		return errors.New("the answer is a 404 without an S3 error, so it may be a proxy's")
	}
	return nil
}

// checkListing wants S3's root element. minio-go takes any other that is well formed, such as a gateway's page, for a listing of nothing.
func checkListing(answer *http.Response) error {
	const maxPrologBytes = 64 << 10
	var read bytes.Buffer
	var root xml.StartElement
	decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(answer.Body, maxPrologBytes), &read))
	for root.Name.Local == "" {
		token, err := decoder.Token()
		if err != nil {
			break
		}
		root, _ = token.(xml.StartElement)
	}
	if root.Name.Local != "ListBucketResult" {
		return errors.New("the answer is no S3 listing, so it may be a proxy's")
	}
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, answer.Body), answer.Body}
	return nil
}

// checkRange wants the bytes that were asked for, or as many as the object has. HTTP lets a server
// send all of an object in their place, and minio-go would pass off its first bytes for them.
func checkRange(answer *http.Response, wanted string) error {
	var first, last int64
	if _, err := fmt.Sscanf(wanted, "bytes=%d-%d", &first, &last); err != nil {
		return err
	}
	got, end := answer.Header.Get("Content-Range"), first+answer.ContentLength
	switch {
	case strings.HasPrefix(got, fmt.Sprintf("bytes %d-%d/", first, last)):
	case got == fmt.Sprintf("bytes %d-%d/%d", first, end-1, end):
	case got == "" && first == 0 && end == last+1:
	default:
		return fmt.Errorf("the server, or a proxy in front of it, doesn't heed Range: it answers %q with %s and %q", wanted, answer.Status, got)
	}
	return nil
}

// Package bucket has the two places that an archive can be: a directory, and a bucket that speaks S3's protocol.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/harborline/tideline/internal/server/archive"
)

// A Location is a checked URL of an archive.
type Location struct {
	dir string
	s3  *s3Config
}

// Parse checks a URL, and takes a bucket's endpoint and keys from getenv. It touches neither the disk nor the network.
func Parse(text string, getenv func(string) string) (*Location, error) {
	const forms = "use s3://BUCKET/PREFIX or file:///DIR"
	u, err := url.Parse(text)
	switch {
	case err != nil:
		return nil, errors.New("it is not a URL: " + forms) // The parser's error would repeat any secret in it.
	case u.User != nil:
		return nil, fmt.Errorf("keys don't belong in the URL, which other users can see: set %s and %s", keyVariable, secretVariable)
	case u.Fragment != "" || u.Scheme == "file" && u.RawQuery != "":
		return nil, errors.New("write a # in a path as %23, and a ? as %3F")
	case u.Scheme == "file" && (u.Host != "" && u.Host != "localhost" || !strings.HasPrefix(u.Path, "/")):
		return nil, errors.New("a directory needs three slashes and its whole path, like file:///mnt/archive")
	case u.Scheme == "file":
		return &Location{dir: u.Path}, nil
	case u.Scheme == "s3":
		config, err := parseS3(u, getenv)
		return &Location{s3: config}, err
	}
	return nil, errors.New(forms)
}

// Open makes a directory that is missing, but doesn't ask a bucket anything: a node must start while that is down.
// Requests fail once ctx has ended. Uploads to a bucket wait for pace, unless that is nil.
func (l *Location) Open(ctx context.Context, pace Pace) (archive.Bucket, error) {
	if l.s3 != nil {
		return l.s3.open(ctx, pace)
	}
	return OpenDir(l.dir), nil
}

// OpenExisting is Open, but makes no directory.
func (l *Location) OpenExisting(ctx context.Context) (archive.Bucket, error) {
	if l.s3 != nil {
		return l.s3.open(ctx, nil)
	}
	return &Dir{path: l.dir}, nil
}

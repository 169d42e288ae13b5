package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harborline/tideline/internal/netdial"
)

// The endpoint and the keys are always given. There is no default host and no search for credentials,
// so a node never sends records, or a request, anywhere that its operator has not named.
const (
	endpointVariable = "AWS_ENDPOINT_URL"
	keyVariable      = "AWS_ACCESS_KEY_ID"
	secretVariable   = "AWS_SECRET_ACCESS_KEY"
)

const defaultRegion = "us-east-1"

// A request may take requestTimeout, and as long again as its bytes need at slowestRate a second.
const (
	requestTimeout = 15 * time.Second
	slowestRate    = 256 << 10
	listTimeout    = 2 * time.Minute
)

type s3Config struct {
	endpoint               *url.URL
	bucket, prefix, region string
	keys                   *credentials.Credentials
}

func parseS3(u *url.URL, getenv func(string) string) (*s3Config, error) {
	options, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, err
	}
	for option := range options {
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("the URL's options are endpoint and region, not %q", option)
		}
	}
	if err := s3utils.CheckValidBucketName(u.Host); err != nil || u.Port() != "" {
		return nil, fmt.Errorf("%q is not a bucket's name: use s3://BUCKET/PREFIX?endpoint=URL", u.Host)
	}
	c := &s3Config{bucket: u.Host, region: cmp.Or(options.Get("region"), getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION"))}
	if prefix := strings.Trim(u.Path, "/"); prefix != "" {
		c.prefix = prefix + "/"
	}
	e, err := url.Parse(cmp.Or(options.Get("endpoint"), getenv(endpointVariable+"_S3"), getenv(endpointVariable)))
	if err != nil || e.Scheme != "http" && e.Scheme != "https" || e.Host == "" || e.User != nil || strings.Trim(e.Path, "/") != "" {
		return nil, fmt.Errorf("name the bucket's server in %s or with ?endpoint=, like https://s3.eu-west-1.amazonaws.com", endpointVariable)
	}
	if own := s3utils.GetRegionFromURL(*e); own != "" && c.region != "" && own != c.region {
		return nil, fmt.Errorf("the endpoint is in the region %s, not %s: name the endpoint of the bucket's region, and give that with ?region=", own, c.region)
	}
	// Without a region, minio-go would ask the server for it before the first request.
	c.endpoint, c.region = e, cmp.Or(c.region, s3utils.GetRegionFromURL(*e), defaultRegion)
	if getenv(keyVariable) == "" || getenv(secretVariable) == "" {
		return nil, fmt.Errorf("set %s and %s to the bucket's keys", keyVariable, secretVariable)
	}
	c.keys = credentials.NewStaticV4(getenv(keyVariable), getenv(secretVariable), getenv("AWS_SESSION_TOKEN"))
	return c, nil
}

type s3 struct {
	*s3Config
	client *minio.Core
	ctx    context.Context
	// pacer is nil if nothing paces its uploads.
	pacer *pacer
}

func (c *s3Config) open(ctx context.Context, pace Pace) (*s3, error) {
	transport, err := minio.DefaultTransport(c.endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // One read may ask for dozens of packs at once.
	transport.DialContext = dialBucket
	s, err := c.openWith(ctx, transport)
	if err == nil && pace != nil {
		s.pacer = &pacer{pace: pace}
		transport.DialContext = s.pacer.dial
	}
	return s, err
}

// dialBucket has its own timeout, since a transport lets a dial outlive its request.
func dialBucket(ctx context.Context, _, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return new(netdial.Dialer).Dial(ctx, addr)
}

func (c *s3Config) openWith(ctx context.Context, transport http.RoundTripper) (*s3, error) {
	// The node and its clients retry by themselves, and should hear of a failure soon.
	const attempts = 2
	client, err := minio.NewCore(c.endpoint.Host, &minio.Options{
		Creds: c.keys, Secure: c.endpoint.Scheme == "https", Region: c.region, MaxRetries: attempts,
		Transport: oneRegion{checkedAnswers{transport}, c.region},
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(c.endpoint.Host, ".dualstack."))
	return &s3{s3Config: c, client: client, ctx: ctx}, nil
}

// oneRegion is a transport that sends nothing to another of AWS's regions. minio-go takes us-east-1 for any that it doesn't know.
type oneRegion struct {
	http.RoundTripper
	region string
}

func (t oneRegion) RoundTrip(request *http.Request) (*http.Response, error) {
	if host := request.URL.Hostname(); t.region != defaultRegion && strings.HasSuffix(host, "."+defaultRegion+".amazonaws.com") {
		return nil, fmt.Errorf("this release doesn't know the region %s, and would send its requests to %s", t.region, host)
	}
	return t.RoundTripper.RoundTrip(request)
}

func (s *s3) request(bytes int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(s.ctx, timeoutFor(bytes))
}

func timeoutFor(bytes int) time.Duration {
	return requestTimeout + time.Duration(bytes/slowestRate)*time.Second
}

// upload is request for a Put.
func (s *s3) upload(bytes int) (context.Context, context.CancelFunc) {
	if s.pacer == nil {
		return s.request(bytes)
	}
	return s.pacer.withTimeout(s.ctx, timeoutFor(bytes))
}

// Put sends no hash of the contents. That would double an upload's CPU, and every object is read back anyway.
func (s *s3) Put(name string, contents []byte) error {
	ctx, cancel := s.upload(len(contents))
	defer cancel()
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(contents), int64(len(contents)), "", "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (s *s3) ReadAt(name string, b []byte, at int64) error {
	ctx, cancel := s.request(len(b))
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(at, at+int64(len(b))-1); err != nil {
		return err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return fs.ErrNotExist
	case code == minio.InvalidRange:
		return io.EOF
	case err != nil:
		return errors.New(err.Error()) // A broken connection's io.EOF must not pass for a short object.
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < int64(len(b)) {
		return io.EOF
	}
	if _, err := io.ReadFull(body, b); err != nil {
		return errors.New("the bucket's answer broke off: " + err.Error())
	}
	return nil
}

func (s *s3) List(folder string) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, listTimeout)
	defer cancel()
	sizes := map[string]int64{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		sizes[strings.TrimPrefix(object.Key, s.prefix+folder)] = object.Size
	}
	return sizes, ctx.Err() // A listing that runs out of time just ends.
}

func (s *s3) Delete(name string) error {
	ctx, cancel := s.request(0)
	defer cancel()
	err := s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // AWS answers 204, but other servers say this.
		return nil
	}
	return err
}

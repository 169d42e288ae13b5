package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster/archivetest"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/internal/server/archive/bucket"
)

func keys(name string) string {
	return map[string]string{"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "hunter2"}[name]
}

func TestADirectoryIsABucket(t *testing.T) { archivetest.CheckBucket(t, bucket.OpenDir(t.TempDir())) }

// expectDown fails if an error could be taken for damage, for which a node gives objects up.
func expectDown(t *testing.T, b archive.Bucket) {
	t.Helper()
	if err := b.ReadAt("c/1/a", make([]byte, 10), 0); err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		t.Errorf("a read gave %v", err)
	}
	if _, err := b.List("c/1/"); err == nil {
		t.Error("a listing has succeeded")
	}
}

func TestADirectoryThatHasGoneIsDownAndNotEmpty(t *testing.T) {
	path := t.TempDir()
	b := bucket.OpenDir(path)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if expectDown(t, b); b.Put("c/1/a", nil) == nil {
		t.Error("a put has made the directory again")
	}
}

func TestAServersFaultIsNotDamage(t *testing.T) {
	refuse := func(status int, code string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}
	}
	for name, answer := range map[string]http.HandlerFunc{
		"no bucket":     refuse(http.StatusNotFound, "NoSuchBucket"),
		"denied":        refuse(http.StatusForbidden, "AccessDenied"),
		"throttled":     refuse(http.StatusServiceUnavailable, "SlowDown"),
		"hung up":       func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a proxy's 404": http.NotFound,
		"a proxy's page": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
			fmt.Fprint(w, "all of a page, whatever the Range")
		},
		"a well-formed page": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html><body>Sign in</body></html>") },
		"an error with 200":  refuse(http.StatusOK, "InternalError"),
		"another range": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", "bytes 10-19/20")
			w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
			w.WriteHeader(http.StatusPartialContent)
			fmt.Fprint(w, "0123456789")
		},
		"broken off": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", "bytes 0-9/10")
			w.Header().Set("Content-Length", "10")
			w.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
			w.WriteHeader(http.StatusPartialContent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(answer)
			defer server.Close()
			location, err := bucket.Parse("s3://history?endpoint="+server.URL, keys)
			if err != nil {
				t.Fatal(err)
			}
			b, err := location.Open(t.Context(), nil)
			if err != nil {
				t.Fatal(err)
			}
			expectDown(t, b)
		})
	}
}

// Parse opens nothing, so none of these is asked.
func TestABucketHasNoDefaultServerAndNoDefaultKeys(t *testing.T) {
	for url, want := range map[string]string{
		"s3://history/a":                         "AWS_ENDPOINT_URL",
		"s3://history?endpoint=127.0.0.1:1":      "AWS_ENDPOINT_URL",
		"s3://history?endpoint=http://127.0.0.1": "AWS_ACCESS_KEY_ID",
		"s3://key:hunter2@history":               "don't belong in the URL",
		"s3://key:hunter2/x@history":             "not a URL",
		"s3://127.0.0.1:1/history":               "not a bucket's name",
		"s3://history?endpiont=x":                "endpiont",
		"gs://history":                           "s3://BUCKET/PREFIX",
		"file:archive":                           "three slashes",
	} {
		_, err := bucket.Parse(url, func(string) string { return "" })
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v, want %q", url, err, want)
		}
	}
}

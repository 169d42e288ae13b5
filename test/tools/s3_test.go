//go:build tools

package tools

import (
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/archivetest"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/internal/server/archive/bucket"
)

const s3Key, s3Secret = "test", "test-secret"

// startSeaweedFS returns the URL of an archive in a new bucket. The server listens only on loopback, and sends no telemetry.
func startSeaweedFS(t *testing.T) (url string, server process) {
	dir, host := t.TempDir(), ownHost()
	identities := filepath.Join(dir, "s3.json")
	check(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, s3Key, s3Secret), 0o600))
	// Whatever its host, the server names a socket in /tmp for each gRPC port. Two servers would take each other's calls.
	grpcPort := func(part string) string {
		_, port, err := net.SplitHostPort(clustertest.FreeAddr(t))
		check(t, err)
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", part, port)) })
		return fmt.Sprintf("-%s.port.grpc=%s", part, port)
	}
	server = start(t, "weed", "-logdir="+dir, "server", "-dir="+dir, "-ip="+host, "-ip.bind="+host, "-master.telemetry=false",
		grpcPort("master"), grpcPort("volume"), grpcPort("filer"), grpcPort("s3"),
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=30", "-volume.minFreeSpace=0", "-filer", "-filer.localSocket="+filepath.Join(dir, "f"),
		"-s3", "-s3.ip.bind="+host, "-s3.port.iceberg=0", "-s3.localSocket="+filepath.Join(dir, "s"), "-s3.config="+identities)
	endpoint := net.JoinHostPort(host, "8333")
	admin, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(s3Key, s3Secret, ""), Region: "us-east-1", MaxRetries: 1})
	check(t, err)
	await(t, func() string { return fmt.Sprint(admin.MakeBucket(t.Context(), "history", minio.MakeBucketOptions{})) }, "<nil>")
	return "s3://history/some prefix?region=us-east-1&endpoint=http://" + endpoint, server
}

func TestS3(t *testing.T) {
	t.Parallel()
	url, server := startSeaweedFS(t)
	open := func(secret string) archive.Bucket {
		location, err := bucket.Parse(url, func(name string) string {
			return map[string]string{"AWS_ACCESS_KEY_ID": s3Key, "AWS_SECRET_ACCESS_KEY": secret}[name]
		})
		check(t, err)
		b, err := location.Open(t.Context(), nil)
		check(t, err)
		return b
	}
	b := open(s3Secret)
	await(t, func() string { return fmt.Sprint(b.Put("ready", []byte("yes"))) }, "<nil>")
	archivetest.CheckBucket(t, b)
	if err := open("wrong").ReadAt("ready", make([]byte, 1), 0); err == nil || err == fs.ErrNotExist || err == io.EOF {
		t.Errorf("a read with the wrong keys gave %v", err)
	}

	c := clustertest.Start(t, localcluster.Config{
		Shards: 1, Args: archivetest.Flags(url),
		Env: []string{"AWS_ACCESS_KEY_ID=" + s3Key, "AWS_SECRET_ACCESS_KEY=" + s3Secret, "AWS_SESSION_TOKEN="},
	})
	signal := func(s syscall.Signal) func() { return func() { check(t, server.cmd.Process.Signal(s)) } }
	archivetest.Run(t, c, signal(syscall.SIGSTOP), signal(syscall.SIGCONT))
}

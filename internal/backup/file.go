package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/harborline/tideline/api"
)

// A backup file is one line that names its format, and then one Zstandard frame,
// with its checksum, that holds each api.BackupPart after its length as a varint.
const formatName = "tideline backup "

// formatLine always names the newest format, so that no older release restores only what it knows of.
var formatLine = fmt.Sprintf("%s%d\n", formatName, api.BackupFormat)

// MaxPartBytes is well above the largest page that a node returns.
const MaxPartBytes = 64 << 20

// ErrDamaged means that a file is cut short, or is not as it was written.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

// Write makes a file of the parts that next returns, up to the end part. It calls
// progress after each.
func Write(w io.Writer, next func() (*api.BackupPart, error), progress func(*Contents)) (*Contents, error) {
	if _, err := io.WriteString(w, formatLine); err != nil {
		return nil, err
	}
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderCRC(true), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	defer compressed.Close()
	contents := new(Contents)
	for !contents.ended {
		part, err := next()
		if err != nil {
			return nil, err
		}
		if err := contents.add(part); err != nil {
			return nil, err
		}
		if _, err := protodelim.MarshalTo(compressed, part); err != nil {
			return nil, err
		}
		progress(contents)
	}
	return contents, compressed.Close()
}

// Verify reads a whole file, and says what it holds. It calls progress after each part.
func Verify(r io.Reader, progress func(*Contents)) (*Contents, error) {
	return VerifyParts(parts(r), progress)
}

// Parts yields those of a backup, or ends with an error.
type Parts = iter.Seq2[*api.BackupPart, error]

// VerifyParts is Verify for a backup that is in no file.
func VerifyParts(all Parts, progress func(*Contents)) (*Contents, error) {
	contents := new(Contents)
	for part, err := range all {
		if err != nil {
			return nil, err
		}
		if err := contents.add(part); err != nil {
			return nil, err
		}
		progress(contents)
	}
	if !contents.ended {
		return nil, fmt.Errorf("%w: it has no end", ErrDamaged)
	}
	return contents, nil
}

// FileParts reads a file from its start at each iteration.
func FileParts(f io.ReadSeeker) Parts {
	first := true // A pipe can be read once.
	return func(yield func(*api.BackupPart, error) bool) {
		if _, err := f.Seek(0, io.SeekStart); err != nil && !first {
			yield(nil, err)
			return
		}
		first = false
		parts(f)(yield)
	}
}

// parts yields a file's parts. The checksum comes last, so none of them can be
// trusted until all have been read without an error.
func parts(r io.Reader) iter.Seq2[*api.BackupPart, error] {
	return func(yield func(*api.BackupPart, error) bool) {
		compressed, err := open(r)
		if err != nil {
			yield(nil, err)
			return
		}
		defer compressed.Close()
		plain := bufio.NewReader(compressed)
		for {
			part := new(api.BackupPart)
			switch err := (protodelim.UnmarshalOptions{MaxSize: MaxPartBytes}).UnmarshalFrom(plain, part); {
			case err == io.EOF:
				return
			case err != nil:
				yield(nil, fmt.Errorf("%w: %w", ErrDamaged, err))
				return
			case !yield(part, nil):
				return
			}
		}
	}
}

func open(r io.Reader) (*zstd.Decoder, error) {
	file := bufio.NewReader(r)
	line, _ := file.ReadSlice('\n') // After an error, the line can't match.
	version, ours := strings.CutPrefix(string(line), formatName)
	switch format, _ := strconv.Atoi(strings.TrimSuffix(version, "\n")); {
	case !ours:
		return nil, errors.New("this is not a file made by `tideline backup`")
	case format < 1 || format > api.BackupFormat:
		return nil, fmt.Errorf("the backup's format is version %.8q: use a newer tideline", strings.TrimSpace(version))
	}
	return zstd.NewReader(file)
}

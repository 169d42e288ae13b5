package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/tideline/api"
)

// A backup file is one line that names its format, and then one Zstandard frame,
// with its checksum, that holds each api.BackupPart after its length as a varint.
const formatName = "tideline backup "

// formatLine names the oldest format that has all of a backup's parts, so that no older release restores only what it knows of.
func formatLine(format int) string { return fmt.Sprintf("%s%d\n", formatName, format) }

// MaxPartBytes is well above the largest page that a node returns.
const MaxPartBytes = 64 << 20

// partsAtOnce is how many pieces of a file are compressed or decoded side by side.
const partsAtOnce = 8

// ErrDamaged means that a file is cut short, or is not as it was written.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

// Write makes a file of the parts that next returns, up to the end part. It calls
// progress after each.
func Write(w io.Writer, next func() (*api.BackupPart, error), progress func(*Contents)) (*Contents, error) {
	if _, err := io.WriteString(w, formatLine(api.PlainBackupFormat)); err != nil {
		return nil, err
	}
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderCRC(true), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), partsAtOnce)), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, err
	}
	defer compressed.Close()
	contents := new(Contents)
	var encoded []byte
	for !contents.ended {
		part, err := next()
		if err != nil {
			return nil, err
		}
		if err := contents.add(part); err != nil {
			return nil, err
		}
		if encoded, err = appendPart(encoded[:0], part); err != nil {
			return nil, err
		}
		if _, err := compressed.Write(encoded); err != nil {
			return nil, err
		}
		progress(contents)
	}
	if err := compressed.Close(); err != nil {
		return nil, err
	}
	// Where the line can't be changed, an older release refuses the first timer's part instead.
	if file, ok := w.(io.WriterAt); ok && len(contents.Timers) > 0 {
		_, err = file.WriteAt([]byte(formatLine(api.BackupFormat)), 0)
	}
	return contents, err
}

// appendPart adds a part after its length.
func appendPart(to []byte, part *api.BackupPart) ([]byte, error) {
	size := part.SizeVT()
	to = slices.Grow(binary.AppendUvarint(to, uint64(size)), size)
	_, err := part.MarshalToSizedBufferVT(to[len(to) : len(to)+size])
	return to[:len(to)+size], err
}

// readPart returns one that is still encoded, and io.EOF only between parts.
func readPart(r *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > MaxPartBytes {
		return nil, fmt.Errorf("it has a part of %d bytes", size)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return nil, fmt.Errorf("a part is cut short: %w", err)
	}
	return encoded, nil
}

// decodeLater begins to decode a part, and returns a function that waits for it.
func decodeLater(encoded []byte) func() (*api.BackupPart, error) {
	part, failure := new(api.BackupPart), make(chan error, 1)
	go func() { failure <- part.UnmarshalVT(encoded) }()
	return func() (*api.BackupPart, error) { return part, <-failure }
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
		var decoding []func() (*api.BackupPart, error)
		for readErr := error(nil); ; decoding = decoding[1:] {
			for readErr == nil && len(decoding) < partsAtOnce {
				var encoded []byte
				if encoded, readErr = readPart(plain); readErr == nil {
					decoding = append(decoding, decodeLater(encoded))
				}
			}
			var part *api.BackupPart
			if err = readErr; len(decoding) > 0 {
				part, err = decoding[0]()
			}
			switch {
			case err == io.EOF && len(decoding) == 0:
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

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
)

// archiveSource is the flags by which backup and restore read a lost cluster's archive.
type archiveSource struct {
	url, cluster, era string
	// doubt is set by parts if it had to guess the era, which is then in guessed.
	doubt   error
	guessed shardmap.EraID
}

func (s *archiveSource) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.url, "from-archive", "", "read the archive of a lost cluster, at the `URL` that was its --archive")
	cmd.Flags().StringVar(&s.cluster, "cluster", "", "that cluster's `ID`, if the archive has several")
	cmd.Flags().StringVar(&s.era, "era", "", "the `ID` of its last era, if the archive leaves its history in doubt")
	withoutEnv(cmd, "from-archive", "cluster", "era")
}

func parseEra(what, text string) (shardmap.EraID, error) {
	era, err := strconv.ParseUint(cmp.Or(strings.TrimSpace(text), "0"), 16, 64)
	if err != nil {
		return 0, usagef("%s takes 16 hexadecimal digits, not %q", what, text)
	}
	return shardmap.EraID(era), nil
}

func openArchive(ctx context.Context, flag, url string) (*archive.Archive, error) {
	location, err := parseArchive(flag, url)
	if err != nil {
		return nil, err
	}
	objects, err := location.OpenExisting(ctx)
	return archive.New(objects, nil, nil), err
}

// parts leaves out one cluster, since that which is being restored into may use the same archive.
func (s *archiveSource) parts(ctx context.Context, out *output, except uint64) (backup.Parts, error) {
	era, err := parseEra("--era", s.era)
	if err != nil {
		return nil, err
	}
	a, err := openArchive(ctx, "--from-archive", s.url)
	if err != nil {
		return nil, err
	}
	clusters, err := a.Clusters()
	if err != nil {
		return nil, fmt.Errorf("reading the archive: %w", err)
	}
	delete(clusters, except)
	var names []string
	for _, id := range slices.Sorted(maps.Keys(clusters)) {
		name := fmt.Sprintf("%016x", id)
		if names = append(names, name); strings.EqualFold(name, s.cluster) || s.cluster == "" && len(clusters) == 1 {
			remains, err := salvage.FromArchive(a, id, min(clusters[id], api.MaxShards), era)
			if err != nil {
				return nil, err
			}
			for _, unread := range remains.Unread {
				out.note("Warning: %v.", unread)
			}
			if era == 0 {
				s.doubt, s.guessed = remains.Doubt(), remains.Era()
			}
			return archivedParts(ctx, out, remains), nil
		}
	}
	if len(names) == 0 {
		return nil, errors.New("no other cluster has archived anything at that URL")
	}
	return nil, fmt.Errorf("the archive has the clusters %s: name one with --cluster", strings.Join(names, ", "))
}

// archivedParts is salvagedParts, but also says where the archive ends, once it has first been read through.
func archivedParts(ctx context.Context, out *output, remains *salvage.Remains) backup.Parts {
	sayEnd := sync.OnceFunc(func() {
		if earliest, latest := remains.LastEvents(); !latest.IsZero() && remains.OpenEnded() {
			out.note("The shards' last archived events are from between %s and %s. Whatever each shard took after its own is missing.",
				earliest.UTC().Format(time.RFC3339), latest.UTC().Format(time.RFC3339))
		}
		if b := remains.Backlog; b.Shards > 0 {
			out.note("Warning: the uploads of %d shards were behind, so the archive lacks at least %d committed records.", b.Shards, b.Records)
		}
	})
	return func(yield func(*api.BackupPart, error) bool) {
		for part, err := range salvagedParts(ctx, out, remains) {
			if part.GetEnd() != nil {
				sayEnd()
			}
			if !yield(part, err) {
				return
			}
		}
	}
}

// salvagedParts stops when its context ends, and says afterwards which records were lacking.
func salvagedParts(ctx context.Context, out *output, remains *salvage.Remains) backup.Parts {
	return func(yield func(*api.BackupPart, error) bool) {
		defer func() {
			for _, lack := range remains.Lacks {
				out.note("Warning: %v.", lack)
			}
		}()
		for part, err := range remains.Parts() {
			if !yield(part, errors.Join(err, ctx.Err())) {
				return
			}
		}
	}
}

func saveParts(in invocation, parts backup.Parts) error {
	next, stop := iter.Pull2(parts)
	defer stop()
	return saveBackup(in.out, in.args[0], "some records are missing from what was given", func() (*api.BackupPart, error) {
		part, err, _ := next()
		return part, err
	})
}

// save gives a backup of an era that was guessed a name of its own, so that it neither passes for the real history nor replaces that.
func (s *archiveSource) save(in invocation, parts backup.Parts) error {
	if s.doubt == nil {
		return saveParts(in, parts)
	}
	in.args = []string{fmt.Sprintf("%s.era-%016x", in.args[0], s.guessed)}
	return errors.Join(saveParts(in, parts), s.doubt)
}

func backUpDirectories(ctx context.Context, in invocation, dirs []string, archiveURL string) (err error) {
	disks, err := salvage.OpenDisks(dirs)
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	defer func() { err = errors.Join(err, disks.Close()) }()
	remains := disks.Remains()
	if archiveURL != "" {
		a, err := openArchive(ctx, "--from-archive", archiveURL)
		if err == nil {
			err = remains.AddEvicted(a)
		}
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
	}
	if err = saveParts(in, salvagedParts(ctx, in.out, remains)); len(remains.Lacks) > 0 && archiveURL == "" && remains.HadArchive() {
		in.out.note("The disks may have given events up to an archive: to get those too, add --from-archive URL.")
	}
	return err
}

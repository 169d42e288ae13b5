package mutants

// ofArchive breaks the rules of the archive.
var ofArchive = []Mutant{
	{"A1a", "an upload is accepted without being read back", []Edit{
		{"protocol/history/archiver.go", "shardmap.ArchiveStep{Reject: &staged}", "shardmap.ArchiveStep{Accept: &staged}"},
	}},
	{"A1b", "an object's name doesn't say who uploaded it", []Edit{
		{"protocol/history/archive.go", "Node: s.all.ID(), ", ""},
	}},
	{"A1c", "one node's word is enough to cut the archive off", []Edit{
		{"server/archive/upload.go", "if found {", "if found && false {"},
	}},
	{"A1d", "a machine with a new disk may accept its own upload", []Edit{
		{"protocol/shardmap/archive.go", "m.index(a.Staged.By) >= 0", "true"},
	}},
	{"A2a", "disks evict what is not archived", []Edit{
		{"protocol/history/upload.go", "info.Archived().To, info.Saved)", "info.Saved)"},
		{"protocol/history/upload.go", "if end > span.From {", "if end = span.To; end > span.From {"},
		{"protocol/history/upload.go", "span.To = min(span.To, s.archiver.snapshotEnd)", ""},
		{"protocol/shardmap/archive.go", "min(s.Archived().To, s.Saved)", "s.Saved"},
	}},
	{"A2b", "disks evict though a member has no --local", []Edit{
		{"protocol/shardmap/archive.go", "n.Archive.Local == 0", "n.Archive.Local < 0"},
	}},
	{"A2c", "archived records are lost once no disk has them", []Edit{
		{"protocol/history/fetch.go", "err != nil && s.fetchArchived(q, done)", "false"},
		{"protocol/history/fetch.go", "c.held.Add(s.Info().Archived())", "c.held"},
	}},
	{"A2d", "disks evict what the bucket has lost since it was read back", []Edit{
		{"server/archive/upload.go", "return end, failure", "return max(end, span.To), failure"},
	}},
	{"A2f", "disks evict what a lost history had purged from the archive", []Edit{
		{"protocol/history/upload.go", "end = min(end, s.uncheckedFrom())", ""},
	}},
	{"A2g", "disks evict while a member that may have the last copy is away", []Edit{
		{"protocol/history/whole.go", "c.absent = true", ""},
	}},
	{"A2h", "a mended volume counts as checked", []Edit{
		{"protocol/shardmap/archive.go", "if a.Staged.Mends {", "if false {"},
	}},
	{"A2i", "the check knows nothing of a disk that is put back after it", []Edit{
		{"protocol/history/archiver.go", "case s.owesRecheck():", "case false:"},
	}},
	{"A6a", "a final marker outlives a later write", []Edit{
		{"salvage/archive.go", "voided[snapshot.Final] > 0", "voided[snapshot.Final] < 0"},
	}},
	{"A6b", "a final marker is uploaded while a member knows nothing of the stop", []Edit{
		{"protocol/shardmap/finish.go", "len(m.YetToStop()) == 0", "true"},
	}},
	{"A6c", "a final marker is uploaded before the last writes", []Edit{
		{"protocol/shardmap/finish.go", " && s.PastVoid(s.Archived().To) >= s.Archive.Final.End", ""},
	}},
	{"A6d", "one node's word is enough to resume writes", []Edit{
		{"server/archive/finish.go", "voided[finish] > 1", "voided[finish] > 0"},
	}},
	{"A6e", "a resume voids nothing if the map lacks that every member has saved the stop", []Edit{
		{"protocol/shardmap/finish.go", "case c.Resume && (", "case c.Resume && m.Finish.State == Stopping:\n\t\tm.resumeWrites()\n\tcase c.Resume && ("},
	}},
	{"A6f", "a final marker counts in a later era", []Edit{
		{"salvage/archive.go", "snapshot.Eras.Present() == r.Era()", "true"},
	}},
	{"A3a", "an object of a change that is under way is deleted", []Edit{
		{"server/archive/collect.go", "wanted := o.Change >= of.NextChange || ", "wanted := "},
	}},
	{"A3b", "a recovery deletes what the history that it gave up had archived", []Edit{
		{"server/archive/collect.go", "held && mayBeShared(", "held && !isForeign(of, o) && mayBeShared("},
		{"server/archive/collect.go", "return !spare,", "return !spare && !isForeign(c.of, old),"},
	}},
	{"A3c", "a pack is deleted though what replaced it is damaged", []Edit{
		{"server/archive/collect.go", "k == packKind && !wanted", "false"},
	}},
	{"A3d", "a pack leaves the trash at once", []Edit{
		{"server/archive/collect.go", " || k == packKind && c.waitsInTrash(o)", ""},
	}},
	{"A3e", "an original leaves in the trash what its clone has put there", []Edit{
		{"server/archive/trash.go", " || c.needs(note.pack)", ""},
	}},
	{"A4e", "a claim deletes what another history needs", []Edit{
		{"server/archive/collect.go", " || len(result.Others) > 0", ""},
	}},
	{"A4f", "another history's only upload is taken for one that was broken off", []Edit{
		{"server/archive/others.go", "isOther = !spare;", "isOther = !spare && false;"},
	}},
	{"A2e", "disks evict to a bucket that some members don't see", []Edit{
		{"protocol/history/upload.go", "s.all.witnesses()", "s.all.witnesses()[:0]"},
	}},
	{"A4a", "a boot writes to the archive without being admitted to the era", []Edit{
		{"protocol/history/eras.go", "return slices.Contains(h.Map.Eras.Keepers, h.Self())", "return len(h.Map.Eras.Keepers) > 0"},
	}},
	{"A4b", "a new era deletes what it has inherited", []Edit{
		{"protocol/shardmap/eras.go", "a.forked(0, 0) })\n\t\t\tm.holdArchive()", "a.forked(0, 0) })"},
	}},
	{"A4c", "a cluster that has found a copy deletes what they share", []Edit{
		{"server/archive/others.go", " || k != snapshotKind && o.Change < of.Shared", ""},
	}},
	{"A4d", "an unknown copy's objects are garbage", []Edit{
		{"server/archive/collect.go", "found != nil {", "found != nil && false {"},
	}},
	{"A4g", "a shard goes on without its state in the same era", []Edit{
		{"protocol/shardmap/fork.go", "m.Eras.Keepers = nil", ""},
	}},
	{"A4h", "a claim acts while a shard may yet lose its state", []Edit{
		{"server/archive/others.go", "return earlier != nil && ", "return false && "},
	}},
	{"A4i", "a clone's records don't show it", []Edit{
		{"server/archive/others.go", "c.hasClone = true", ""},
	}},
	{"A5a", "mending takes a copy's packs", []Edit{
		{"server/archive/mend.go", "case !of.Eras.InLine(o.Era):", "case false:"},
	}},
	{"A5b", "a restore takes a copy's packs", []Edit{
		{"server/archive/remains.go", "inLine(of.Eras, objects)", "slices.Clone(objects)"},
	}},
	{"A5c", "a restore takes a copy for a restart, though the original went on", []Edit{
		{"server/archive/others.go", "return of.WentOn(changes)", "return of.WentOn(nil)"},
	}},
}

package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// Damage to a pack has the same cure as damage to the log, whoever finds it: read the file from the device,
// and hold only the whole writes that are in its sound blocks. The rest leaves Held, and repair copies it from a peer.
// So two disks that each have a bad block among the same records still have all of them between them.
// Nothing is mended in place, and the file is tried again until the node has made up for it (reread.go).

// salvage returns what is sound of a pack, or nil, and why that is not all of it.
func (info packInfo) salvage(dir directory) (*pack.Pack, error) {
	r, size, err := dir.open(info.name())
	if err != nil {
		return nil, err
	}
	defer r.Close()
	file, witness := make([]byte, size), &witnessReader{r: r}
	logfile.ReadAround(witness, file, 0)
	salvaged, err := pack.Salvage(file)
	if salvaged != nil && salvaged.Shard != info.shard {
		return nil, errNotAsListed
	}
	return salvaged, cmp.Or(witness.failed, err)
}

// recheck follows a failure to read a pack, and reports whether the list is now right about it.
func (p *packs) recheck(f packFile, why error) (checked bool) {
	p.work.Lock()
	defer p.work.Unlock()
	info, listed := p.info(f)
	if !listed {
		return true
	}
	p.handles.forget(f.name())
	p.dir.uncache(f.name())
	defer p.cache.forget(f.id)
	salvaged, err := info.salvage(p.dir.onDevice())
	if err != nil && !isUnreadable(err) {
		p.logger.Warn("cannot check a pack", "error", err)
		return false
	}
	if err := p.checkDevice(err); err != nil {
		p.fail(err)
		return false
	}
	// The directory has only the names of what is listed, so a pack that has more must get a new id.
	had := p.stretchesOf(info)
	left := commonTo(had, salvaged)
	if slices.Equal(left, had) && (err == nil || info.damaged) {
		return true // The damage was only in memory, or is known already.
	}
	return p.attempt(func() error {
		return p.cureUnread(p.dir.join(f.name()), unreadFile{name: f.base()}, cmp.Or(err, why), func() error {
			// The loss is saved before Held shows it, or a power cut could make the disk claim the records again.
			if !p.tolerate(p.saveManifestWith(packLoss{info.id, left})) {
				p.tolerate(p.flag(info.id))
			}
			p.narrow(info, left)
			return nil
		})
	}) == nil
}

// commonTo returns the parts of some stretches that a pack has. The pack may be nil.
func commonTo(stretches []record.Stretch, in *pack.Pack) (common []record.Stretch) {
	if in == nil {
		return nil
	}
	for others := in.Stretches; len(stretches) > 0 && len(others) > 0; {
		a, b := stretches[0], others[0]
		if both := a.Range.Within(b.Range); a.Epoch == b.Epoch && both.From < both.To {
			common = append(common, record.Stretch{Epoch: a.Epoch, Range: both})
		}
		if a.Range.To < b.Range.To {
			stretches = stretches[1:]
		} else {
			others = others[1:]
		}
	}
	return common
}

// narrow marks a pack as damaged, and as holding only some stretches. It needs the work lock.
func (p *packs) narrow(info packInfo, left []record.Stretch) {
	p.change(info.shard, func(s *shardPacks) {
		s.remove(info)
		info.damaged = true
		s.add(info, left)
	})
}

// reread takes back whatever more can now be read of the damaged packs.
func (p *packs) reread() {
	pace := pacer{env: p.env, rate: rereadBytesPerSecond}
	for info := range p.all {
		if !info.damaged || p.isClosing() {
			continue
		}
		salvaged, err := info.salvage(p.dir.onDevice())
		if salvaged != nil && (countOf(salvaged.Stretches) > countOf(commonTo(p.stretchesOf(info), salvaged)) || err == nil && p.sound.unread.has(info.base())) {
			p.widen(info, salvaged, err != nil)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			pace.pace(int(info.size))
		}
	}
}

// widen lists a pack again, under a new id, unless it has lost something else meanwhile.
func (p *packs) widen(old packInfo, salvaged *pack.Pack, damaged bool) {
	p.work.Lock()
	defer p.work.Unlock()
	had := p.stretchesOf(old)
	stat, err := p.dir.fs.Stat(p.dir.join(old.name()))
	if _, listed := p.info(old.packFile); err != nil || !listed || countOf(commonTo(had, salvaged)) < countOf(had) {
		return
	}
	info := infoOf(salvaged.Contents, int(stat.Size()), old.written)
	info.damaged, info.checkedAt = damaged, time.Since(p.opened)
	if damaged && p.sound.unread.has(old.base()) && !p.tolerate(p.reportDamage(p.dir.join(old.name()), errReadable)) {
		return // The finding must outlast the pack's name.
	}
	published := false
	p.tolerate(p.cureHarmless(p.dir.join(old.name()), errReadable, func() error {
		if err := p.publish(p.dir.join(old.name()), info, salvaged.Stretches, nil); err != nil {
			return err
		}
		p.change(old.shard, func(s *shardPacks) { s.remove(old) })
		p.handles.forget(old.name())
		published = true
		return p.saveManifest()
	}))
	if published {
		p.tolerate(p.takeBack(func(u unreadFile) bool { return u.name == old.base() }))
	}
}

// stampOf returns a hash of a pack's change time, which no program can set. It is never 0.
func (p *packs) stampOf(f packFile) uint32 {
	var info unix.Stat_t
	if p.hasFileTimes && unix.Stat(p.dir.join(f.name()), &info) == nil {
		return uint32(xxhash.Sum64(le.AppendUint64(nil, uint64(info.Ctim.Nano())))) | 1
	}
	if _, err := p.dir.fs.Stat(p.dir.join(f.name())); err != nil {
		return 2
	}
	return 1
}

// check reads a pack from the device, and reports whether the list is now known to be right about it.
func (p *packs) check(info packInfo, reader *fileReader, pace func(n int) bool) (checked bool) {
	began, stamp := time.Since(p.opened), p.stampOf(info.packFile) // The check says nothing of a later change.
	defer pace(int(info.size))
	err := errNotAsListed
	if !info.damaged {
		var opened *pack.Pack
		if opened, err = p.load(info, p.dir.onDevice(), reader); err == nil {
			err = opened.CheckBlocks()
		}
	}
	if checked = err == nil || isUnreadable(err) && p.recheck(info.packFile, err); checked {
		p.inspect(info.shard, func(s *shardPacks) {
			if listed := s.info(info.id); listed != nil {
				listed.checkedAt, listed.stamp = began, stamp
			}
		})
		p.setUnsaved(true) // This is not worth waking the keeper for.
	}
	return checked
}

// checkAfterStart does for packs what startcheck.go does for the log: it reads those that have changed
// since they were last known to be good, and the newest. It also adopts any that the manifest lacks.
func (p *packs) checkAfterStart(end packID) (finished bool) {
	reader, pace := new(fileReader), throttle{env: p.env}
	newest := end - min(end, packID(p.startCheckBytes/max(p.packBytes, 1)))
	if int64(p.size()) <= p.startCheckBytes {
		newest = end - min(end, packsPerFolder)
	}
	for info := range p.all {
		if pace.rest() != nil {
			return false
		}
		if info.id >= end || info.id < newest && info.stamp == p.stampOf(info.packFile) {
			continue
		}
		for !p.check(info, reader, p.countScrubbed) {
			if !p.sleep(rereadRest) {
				return false
			}
		}
	}
	_, err := p.adoptFrom(p.dir)
	return err == nil
}

// scrubJobs returns a job for each folder of packs. One for each pack would make a plan too long to sort.
func (p *packs) scrubJobs() []scrubJob {
	folders := make(map[packID]scrubJob)
	for info := range p.all {
		number, checkedAt := info.id/packsPerFolder, p.opened.Add(info.checkedAt)
		job, known := folders[number]
		if !known || checkedAt.Before(job.checkedAt) {
			job.checkedAt = checkedAt
		}
		job.inFolder, job.bytes = info.id, job.bytes+int64(info.size)
		folders[number] = job
	}
	return slices.Collect(maps.Values(folders))
}

// scrubFolder checks the packs in the same folder as one, for about gap. It begins with those that have
// waited longest, and leaves out any that has waited less than half as long: an earlier call has seen to those.
func (p *packs) scrubFolder(of packID, gap time.Duration, reader *fileReader, pace func(n int) bool) {
	var infos []packInfo
	first := of - of%packsPerFolder
	for _, shard := range p.shardIDs() {
		p.inspect(shard, func(s *shardPacks) {
			rest := s.from(first)
			infos = append(infos, rest[:len(rest)-len(s.from(first+packsPerFolder))]...)
		})
	}
	slices.SortFunc(infos, func(a, b packInfo) int { return cmp.Compare(a.checkedAt, b.checkedAt) })
	began := time.Since(p.opened)
	for _, info := range infos {
		if began-info.checkedAt < (began-infos[0].checkedAt)/2 || p.isClosing() {
			return
		}
		if p.check(info, reader, pace); time.Since(p.opened)-began > gap {
			return
		}
	}
}

package storage

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A disk with no room for a manifest still has room for an empty file. So a pack whose loss can't be
// saved gets one as a flag, and a start finds that loss again before it says what the disk holds.

func flagOf(id packID) string { return fmt.Sprint("damaged-", uint64(id)) }

// flag needs the work lock.
func (p *packs) flag(id packID) error {
	p.flags = append(p.flags, flagOf(id))
	return p.dir.replace(flagOf(id), nil)
}

// dropFlags follows the save of a manifest. It needs the work lock.
func (p *packs) dropFlags() {
	for _, name := range p.flags {
		_ = p.dir.remove(name) // One that stays costs a start only a read.
	}
	p.flags = nil
}

// recheckFlagged is for Open, which has found these names among the folders.
func (p *packs) recheckFlagged(names []string) {
	var checked []string
	for info := range p.all {
		if len(names) > 0 && slices.Contains(names, flagOf(info.id)) && p.recheck(info.packFile, logfile.ErrDamaged) {
			checked = append(checked, flagOf(info.id))
		}
	}
	p.flags = append(p.flags, checked...)
}

package detector
import "time"
func (d *Detector) XQ() time.Duration { return time.Hour-d.load.OnLinks(time.Hour) }

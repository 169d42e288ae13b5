package storage
import ("os";"io";"github.com/cockroachdb/pebble/v2/vfs")
var noAhead, directPacks = os.Getenv("TL_NOAHEAD")!="", os.Getenv("TL_DIRECT")!=""
type directWriter struct{ f vfs.File; pace *throttle; buf []byte; n int64 }
func (w *directWriter) Write(b []byte) (int, error) {
 all := len(b)
 for len(b) > 0 {
  k := copy(w.buf[len(w.buf):flushBytes], b); w.buf = w.buf[:len(w.buf)+k]; b = b[k:]; w.n += int64(k)
  if len(w.buf) == flushBytes { if err := w.pace.rest(); err != nil {return 0, err}; if _, err := w.f.Write(w.buf); err != nil {return 0, err}; w.buf = w.buf[:0] }
 }
 return all, nil
}
func (d directory) writeDirect(name string, pace *throttle, write func(io.Writer) error) (int64, error) {
 f, err := d.fs.Create(d.join(name), vfs.WriteCategoryUnspecified)
 if err != nil {return 0, err}
 defer f.Close()
 setDirect(f, true)
 buf := takeBuffer(); defer returnBuffer(buf)
 w := &directWriter{f: f, pace: pace, buf: buf[:0]}
 if err := write(w); err != nil {return 0, err}
 setDirect(f, false)
 if _, err := f.Write(w.buf); err != nil {return 0, err}
 return w.n, f.SyncData()
}

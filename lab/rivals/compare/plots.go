package compare

import (
	"image/color"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/rivals/play"
)

// ceilingMs is where the plot of waits puts longer ones, and runs that gave up.
const ceilingMs = 3000

// colors can be told apart by the color-blind.
var colors = map[string]color.Color{
	"tideline": color.RGBA{0, 114, 178, 255},
	"etcd":     color.RGBA{213, 94, 0, 255},
	"nats":     color.RGBA{0, 158, 115, 255},
}

func init() {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
}

// A chart is one picture of the results.
type chart struct {
	name, title string
	height      vg.Length
	draw        func(*Results, *plot.Plot) error
}

var charts = []chart{
	{"waits", "Append p99 as the load grows (a ring: does not hold)", 280, drawWaits},
	{"cores", "Server cores as the load grows (a ring: does not hold)", 280, drawCores},
	{"freeze", "Longest append wait while the busiest node is frozen", 160, drawFreeze},
}

func (c chart) save(r *Results, path string) error {
	p := plot.New()
	p.Title.Text, p.Title.Padding = c.title, 8
	if err := c.draw(r, p); err != nil {
		return err
	}
	return p.Save(520, c.height, path)
}

func drawWaits(r *Results, p *plot.Plot) error {
	p.Y.Label.Text, p.Y.Scale, p.Y.Tick.Marker = "ms", plot.LogScale{}, roundTicks{}
	p.Y.Min, p.Y.Max = 1, ceilingMs
	return drawSweeps(r, p, func(run *play.Result) (float64, bool) {
		if run.GaveUp != "" {
			return ceilingMs, true
		}
		return min(run.AppendP99, ceilingMs), run.AppendP99 > 0
	})
}

func drawCores(r *Results, p *plot.Plot) error {
	p.Y.Label.Text, p.Y.Min, p.Y.Max = "cores, all nodes together", 0, 1
	return drawSweeps(r, p, func(run *play.Result) (float64, bool) { return run.ServerCores, run.GaveUp == "" })
}

// drawSweeps draws a line for each system through its runs that have a figure.
func drawSweeps(r *Results, p *plot.Plot, figure func(*play.Result) (y float64, ok bool)) error {
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{230}, color.Gray{230}
	p.Add(grid)
	for _, s := range r.Systems {
		var points plotter.XYs
		var shapes []draw.GlyphDrawer
		for _, run := range s.Sweep {
			if y, ok := figure(run); ok {
				var shape draw.GlyphDrawer = draw.CircleGlyph{}
				if run.Shortfall() != "" {
					shape = draw.RingGlyph{}
				}
				points, shapes = append(points, plotter.XY{X: run.AppendRate, Y: y}), append(shapes, shape)
			}
		}
		line, marks, err := plotter.NewLinePoints(points)
		if err != nil {
			return err
		}
		line.Color, line.Width = colors[s.System], 1.5
		marks.GlyphStyleFunc = func(i int) draw.GlyphStyle {
			return draw.GlyphStyle{Color: line.Color, Radius: 4.5, Shape: shapes[i]}
		}
		p.Add(line, marks)
		p.Legend.Add(s.System, line)
	}
	p.X.Label.Text, p.Legend.XOffs = "appends a second", -8
	if p.X.Min <= p.X.Max { // Or there are no points.
		p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, roundTicks{}
		p.X.Min, p.X.Max = p.X.Min/1.3, p.X.Max*1.3
	}
	return nil
}

func drawFreeze(r *Results, p *plot.Plot) error {
	var names []string
	for _, s := range slices.Backward(r.Systems) {
		if s.Freeze == nil || s.Freeze.GaveUp != "" {
			continue
		}
		wait, row := s.Freeze.LongestAppendWait, float64(len(names))
		seconds := min(wait/1000, (freezeFor + afterFreeze).Seconds())
		bar, err := plotter.NewBarChart(plotter.Values{seconds}, 20)
		if err != nil {
			return err
		}
		bar.Horizontal, bar.XMin, bar.Color, bar.LineStyle.Width = true, row, colors[s.System], 0
		label, err := plotter.NewLabels(plotter.XYLabels{
			XYs: plotter.XYs{{X: seconds, Y: row}}, Labels: []string{report.Wait(wait) + " at " + load(s.Freeze)},
		})
		if err != nil {
			return err
		}
		label.Offset = vg.Point{X: 5, Y: -3}
		p.Add(bar, label)
		names = append(names, s.System)
	}
	if len(names) > 0 {
		p.NominalY(names...)
	}
	p.X.Label.Text = "seconds"
	return nil
}

// roundTicks marks a logarithmic axis at 1, 2, 5, 10 and so on.
type roundTicks struct{}

func (roundTicks) Ticks(low, high float64) (ticks []plot.Tick) {
	for decade := math.Pow(10, math.Floor(math.Log10(low))); decade <= high; decade *= 10 {
		for _, value := range []float64{decade, 2 * decade, 5 * decade} {
			if low <= value && value <= high {
				ticks = append(ticks, plot.Tick{Value: value, Label: humanize.Commaf(value)})
			}
		}
	}
	return ticks
}

package main

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/verdict-project/verdict/internal/lab/load"
)

// palette is Okabe and Ito's, which the colour-blind can tell apart.
var palette = []color.RGBA{{213, 94, 0, 255}, {0, 114, 178, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}, {86, 180, 233, 255}}

var (
	grey = color.Gray{Y: 110}
	grid = &plotter.Grid{Horizontal: draw.LineStyle{Color: color.Gray{Y: 225}, Width: 0.5}}
)

// Plot draws WORKLOAD.svg in dir for each workload.
func (s *results) Plot(dir string) error {
	for _, workload := range s.workloads {
		draw := s.drawPercentiles
		if sample := s.sample(workload); sample.Clients > 0 {
			draw = s.drawThroughput
		} else if len(sample.Faults) > 0 {
			draw = s.drawTimeline
		}
		p := newPlot()
		if err := draw(p, workload); err != nil {
			return fmt.Errorf("plot %s: %w", workload, err)
		}
		if err := saveSVG(filepath.Join(dir, workload+".svg"), p); err != nil {
			return err
		}
	}
	return nil
}

func newPlot() *plot.Plot {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
	p := plot.New()
	p.Title.Padding, p.Legend.Top, p.Legend.Left, p.Legend.XOffs, p.Legend.Padding = 8, true, true, 8, 3
	return p
}

// saveSVG lays plots out two abreast. It adds margins, which they do not have of themselves.
func saveSVG(path string, plots ...*plot.Plot) error {
	const margin = 4 * vg.Millimeter
	tiles := draw.Tiles{Cols: min(len(plots), 2), Rows: (len(plots) + 1) / 2}
	height := 11 * vg.Centimeter
	if len(plots) > 1 {
		height = vg.Length(tiles.Rows) * 7 * vg.Centimeter
	}
	svg := vgsvg.New(21*vg.Centimeter, height)
	page := draw.New(svg)
	page.SetColor(color.White)
	page.Fill(page.Rectangle.Path())
	for i, p := range plots {
		p.Draw(draw.Crop(tiles.At(page, i%2, i/2), margin, -margin, margin, -margin))
	}
	var text bytes.Buffer
	if _, err := svg.WriteTo(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

func (s *results) drawPercentiles(p *plot.Plot, workload string) error {
	p.Title.Text = workload + ": how long a proposal waits (the median run)"
	p.NominalX("p50", "p90", "p99", "p99.9", "longest")
	return s.drawWaits(p, workload, func(r *load.Report) (points plotter.XYs) {
		w := r.Proposals
		for i, wait := range []load.Millis{w.P50, w.P90, w.P99, w.P999, w.Max} {
			points = append(points, plotter.XY{X: float64(i), Y: float64(wait)})
		}
		return points
	})
}

func (s *results) drawTimeline(p *plot.Plot, workload string) error {
	p.Title.Text, p.X.Label.Text = workload+": proposal p99 in each second (the median run)", "seconds"
	errs := []error{s.drawWaits(p, workload, func(r *load.Report) (points plotter.XYs) {
		for _, second := range r.Timeline {
			// The last rivals spill into a second that has too few for a p99.
			if second.Proposals.Count >= 100 {
				points = append(points, plotter.XY{X: second.AtSeconds + 0.5, Y: float64(second.Proposals.P99)})
			}
		}
		return points
	})}
	p.X.Min, p.X.Max = 0, math.Ceil(p.X.Max)
	for _, f := range s.sample(workload).Faults {
		ends := plotter.XYs{{X: f.Fault.AtSeconds, Y: p.Y.Min}, {X: f.Fault.AtSeconds, Y: p.Y.Max}}
		mark := &plotter.Line{XYs: ends, LineStyle: draw.LineStyle{Color: grey, Width: 0.7, Dashes: []vg.Length{3, 3}}}
		p.Add(mark)
		errs = append(errs, label(p, ends[1], f.Fault.Do, vg.Point{X: 3, Y: -9}))
	}
	return errors.Join(errs...)
}

// drawWaits draws a line for each contender, on a logarithmic scale.
func (s *results) drawWaits(p *plot.Plot, workload string, points func(*load.Report) plotter.XYs) error {
	p.Y.Label.Text, p.Y.Scale, p.Y.Tick.Marker = "ms", plot.LogScale{}, plot.TickerFunc(roundTicks)
	p.Add(grid)
	for i, contender := range s.contenders {
		runs, ran := s.spread(contender, workload, proposalP99)
		if !ran {
			continue
		}
		if err := drawLine(p, i, contender, points(runs.typical)); err != nil {
			return err
		}
	}
	if p.Y.Min > p.Y.Max {
		return errors.New("the runs have too few proposals")
	}
	p.Y.Min, p.Y.Max = p.Y.Min/1.5, p.Y.Max*2
	return nil
}

// drawLine adds a plot's numbered line, and its name to the legend if it has one.
func drawLine(p *plot.Plot, number int, name string, points plotter.XYs) error {
	line, dots, err := plotter.NewLinePoints(points)
	if err != nil {
		return err
	}
	line.Color, line.Width = palette[number%len(palette)], 1.5
	dots.GlyphStyle = draw.GlyphStyle{Color: line.Color, Radius: 2, Shape: draw.CircleGlyph{}}
	if p.Add(line, dots); name != "" {
		p.Legend.Add(name, line)
	}
	return nil
}

// roundTicks marks 1, 3, 10, 30 and so on.
func roundTicks(least, most float64) (ticks []plot.Tick) {
	for power := int(math.Floor(math.Log10(least))); math.Pow10(power) <= most; power++ {
		for _, digit := range []float64{1, 3} {
			value := digit * math.Pow10(power)
			ticks = append(ticks, plot.Tick{Value: value, Label: strconv.FormatFloat(value, 'f', max(0, -power), 64)})
		}
	}
	return ticks
}

func (s *results) drawThroughput(p *plot.Plot, workload string) error {
	p.Title.Text = fmt.Sprintf("%s: thousands of decisions a second from %d clients (median)", workload, s.sample(workload).Clients)
	var names []string
	for i, contender := range s.contenders {
		runs, ran := s.spread(contender, workload, throughput)
		if !ran {
			continue
		}
		end := plotter.XY{X: runs.median / 1000, Y: float64(len(names))}
		bar, err := plotter.NewBarChart(plotter.Values{end.X}, 28)
		if err != nil {
			return err
		}
		bar.Horizontal, bar.XMin, bar.Color, bar.LineStyle.Width = true, end.Y, palette[i%len(palette)], 0
		p.Add(bar)
		if err := label(p, end, fmt.Sprintf("%.1f", end.X), vg.Point{X: 4, Y: -3}); err != nil {
			return err
		}
		names = append(names, contender)
	}
	p.NominalY(names...)
	p.HideX() // each bar has its figure
	p.X.Max, p.Y.Min, p.Y.Max = p.X.Max*1.1, -0.5, float64(len(names))-0.5
	return nil
}

func label(p *plot.Plot, at plotter.XY, text string, offset vg.Point) error {
	labels, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{at}, Labels: []string{text}})
	if err == nil {
		labels.Offset = offset
		p.Add(labels)
	}
	return err
}

func newChartCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "chart FILE.csv",
		Short: "Draw a table of figures as FILE.svg",
		Long: `Draw each column of a table against the first, in a panel of its own. Columns
that are headed "TITLE: LINE" with the same title share a panel.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return chart(args[0]) },
	}
}

// chart draws the table in a CSV file, as an SVG file of the same name. The first
// column's values are spaced evenly, whatever they are.
func chart(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	table, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return err
	}
	if len(table) < 2 || len(table[0]) < 2 {
		return fmt.Errorf("%s needs a heading, a row and two columns", path)
	}
	var panels []*plot.Plot
	var lines int
	for column, heading := range table[0][1:] {
		title, name, _ := strings.Cut(heading, ": ")
		if len(panels) == 0 || panels[len(panels)-1].Title.Text != title {
			panels, lines = append(panels, newPanel(title, table)), 0
		}
		if err := drawColumn(panels[len(panels)-1], lines, name, table[1:], column+1); err != nil {
			return fmt.Errorf("%s, column %q: %w", path, heading, err)
		}
		lines++
	}
	return saveSVG(strings.TrimSuffix(path, ".csv")+".svg", panels...)
}

func newPanel(title string, table [][]string) *plot.Plot {
	var steps []string
	for _, row := range table[1:] {
		steps = append(steps, row[0])
	}
	p := newPlot()
	p.Title.Text, p.X.Label.Text = title, table[0][0]
	p.NominalX(steps...)
	p.Add(grid)
	return p
}

func drawColumn(p *plot.Plot, number int, name string, rows [][]string, column int) error {
	var points plotter.XYs
	for i, row := range rows {
		value, err := strconv.ParseFloat(row[column], 64)
		if err != nil {
			return err
		}
		points = append(points, plotter.XY{X: float64(i), Y: value})
		p.Y.Min, p.Y.Max = 0, max(p.Y.Max, 1.5*value) // room for the legend
	}
	return drawLine(p, number, name, points)
}

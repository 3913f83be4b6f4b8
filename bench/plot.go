package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"image/color"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// palette is Okabe and Ito's, which the colour-blind can tell apart.
var palette = []color.RGBA{{213, 94, 0, 255}, {0, 114, 178, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}, {86, 180, 233, 255}}

var grid = &plotter.Grid{Horizontal: draw.LineStyle{Color: color.Gray{Y: 225}, Width: 0.5}}

// plotWaits draws each contender's waits against its load, on a logarithmic scale. It draws nothing without a run of latency.
func (s *results) plotWaits(path string) error {
	var panels []*plot.Plot
	for _, f := range figures[testLatency][:2] {
		p := newPlot()
		p.Title.Text, p.X.Label.Text = f.name, "thousands of new names a second"
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(roundTicks)
		p.Add(grid)
		for i, name := range s.contenders {
			var points plotter.XYs
			for _, t := range s.trials {
				if values := s.values(name, t, f); t.Test == testLatency && len(values) > 0 {
					points = append(points, plotter.XY{X: float64(t.Rate) / 1000, Y: max(median(values), 0.01)})
				}
			}
			if len(points) == 0 {
				continue
			}
			if len(panels) > 0 {
				name = "" // one legend is enough
			}
			if err := drawLine(p, i, name, points); err != nil {
				return err
			}
		}
		if p.Y.Min > p.Y.Max {
			return nil
		}
		p.X.Min, p.Y.Min, p.Y.Max = 0, p.Y.Min/1.5, p.Y.Max*6 // room for the legend
		panels = append(panels, p)
	}
	return saveSVG(path, panels...)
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

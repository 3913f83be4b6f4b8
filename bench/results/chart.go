package results

import (
	"encoding/csv"
	"fmt"
	"os"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
)

// Chart draws the table in a CSV file, as an SVG file of the same name. The first
// column's values are spaced evenly, whatever they are.
func Chart(path string) error {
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
	return save(strings.TrimSuffix(path, ".csv")+".svg", panels...)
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

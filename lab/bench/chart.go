package bench

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// Charts are drawn by hand, since a plotting library would be larger than this whole program.
const (
	chartWidth, chartHeight = 720, 300
	plotLeft, plotRight     = 60.0, 700.0
	plotTop, plotBottom     = 60.0, 255.0
)

// colours stay distinct for colour-blind readers (Okabe and Ito's palette).
var colours = []string{"#d55e00", "#e69f00", "#0072b2", "#56b4e9"}

type point struct{ x, y float64 }

type series struct {
	name   string
	points []point
}

type canvas struct{ strings.Builder }

func newCanvas(title string) *canvas {
	c := new(canvas)
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", chartWidth, chartHeight)
	fmt.Fprintf(c, `<rect width="100%%" height="100%%" fill="#fff"/><text x="20" y="24" font-size="14" font-weight="bold">%s</text>`+"\n", html.EscapeString(title))
	return c
}

func (c *canvas) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func (c *canvas) line(colour string, width int, points ...point) {
	fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="%d" points="`, colour, width)
	for _, p := range points {
		fmt.Fprintf(c, "%.1f,%.1f ", p.x, p.y)
	}
	c.WriteString("\"/>\n")
}

func (c *canvas) finish() string { return c.String() + "</svg>\n" }

// An axis runs between round numbers that include zero.
type axis struct {
	step        float64
	first, last int // in steps
}

func newAxis(low, high float64) axis {
	span := max(high-low, 1)
	step := math.Pow(10, math.Floor(math.Log10(span/6)))
	for _, factor := range []float64{2, 2.5, 2} { // to 2, 5 and 10 times
		if span/step > 7 {
			step *= factor
		}
	}
	return axis{step, int(math.Floor(low / step)), max(1, int(math.Ceil(high/step)))}
}

// place maps v onto the stretch between two pixels.
func (a axis) place(v, from, to float64) float64 {
	return from + (to-from)*(v/a.step-float64(a.first))/float64(a.last-a.first)
}

// lineChart draws series against the seconds since the heal.
func lineChart(title string, all ...series) string {
	var low, high point
	for _, s := range all {
		for _, p := range s.points {
			low.x, high.x, high.y = min(low.x, p.x), max(high.x, p.x), max(high.y, p.y)
		}
	}
	xs, ys := newAxis(low.x, high.x), newAxis(0, high.y)
	c := newCanvas(title)
	for i := ys.first; i <= ys.last; i++ {
		v := float64(i) * ys.step
		y := ys.place(v, plotBottom, plotTop)
		c.line("#e4e4e4", 1, point{plotLeft, y}, point{plotRight, y})
		c.text(plotLeft-8, y+4, "end", "#444", fmt.Sprintf("%.6g", v))
	}
	for i := xs.first; i <= xs.last; i++ {
		v := float64(i) * xs.step
		c.text(xs.place(v, plotLeft, plotRight), plotBottom+16, "middle", "#444", fmt.Sprintf("%.6g", v))
	}
	heal := xs.place(0, plotLeft, plotRight)
	c.line("#888", 1, point{heal, plotTop}, point{heal, plotBottom})
	c.text((plotLeft+plotRight)/2, plotBottom+34, "middle", "#444", "seconds after the heal")
	for i, s := range all {
		var placed []point
		for _, p := range s.points {
			placed = append(placed, point{xs.place(p.x, plotLeft, plotRight), ys.place(p.y, plotBottom, plotTop)})
		}
		c.line(colours[i], 2, placed...)
		c.text(plotLeft+150*float64(i), plotTop-14, "start", colours[i], "— "+s.name)
	}
	return c.finish()
}

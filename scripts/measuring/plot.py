"""Waits over time as SVG, on a logarithmic scale, with a line at each thing done to the cluster."""

import math

WIDTH, HEIGHT = 900, 340
LEFT, RIGHT, TOP, BOTTOM = 70, 850, 50, 295
COLOURS = {"p50": "#2a6fb0", "p99": "#c8501e"}
ENDLESS_MS = 10_000


def text(x, y, words, anchor="middle", colour="#444"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour, style=""):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" {style}/>'


def draw(series):
    waits = {name: [ENDLESS_MS if wait == "endless" else wait for wait in series[name]] for name in COLOURS}
    step = series["step_s"]
    seconds = step * len(waits["p99"])
    decades = math.ceil(math.log10(max(100, *waits["p99"])))

    def x(second):
        return LEFT + (RIGHT - LEFT) * second / seconds

    def y(wait):
        return BOTTOM - (BOTTOM - TOP) * math.log10(max(1, wait)) / decades

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for wait in (10**decade for decade in range(decades + 1)):
        parts += [line([(LEFT, y(wait)), (RIGHT, y(wait))], "#ddd"), text(LEFT - 8, y(wait) + 4, f"{wait} ms", "end")]
    for second in range(0, int(seconds) + 1, max(1, round(seconds / 12))):
        parts.append(text(x(second), BOTTOM + 18, second))
    parts.append(text(WIDTH / 2, HEIGHT - 8, f"seconds; each point is the worst 100 ms of its {step} s"))
    for index, (second, event) in enumerate(series["marks"]):
        top = TOP - 6 - 16 * (index % 2)
        parts.append(line([(x(second), top), (x(second), BOTTOM)], "#888", 'stroke-dasharray="4 3"'))
        parts.append(text(x(second), top - 4, event))
    for name, colour in COLOURS.items():
        points = [(x((index + 0.5) * step), y(wait)) for index, wait in enumerate(waits[name])]
        parts += [line(points, colour, 'stroke-width="1.6"'), text(RIGHT + 6, points[-1][1] + 4, name, "start", colour)]
    frame = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {frame}>', *parts, "</svg>"])

"""Line charts of the recorded figures, as SVG."""

import json
import math

COLOURS = ["#1f6feb", "#d1242f", "#1a7f37"]
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 320, 230, 48, 22, 44, 40
COLUMNS = 3


def text(x, y, words, anchor="middle", fill="#444"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{fill}">{words}</text>'


def ticks(highest):
    magnitude = 10 ** math.floor(math.log10((highest or 1) / 4))
    step = next(magnitude * factor for factor in (1, 2, 5, 10) if magnitude * factor * 5 >= highest)
    return [step * index for index in range(max(1, math.ceil(highest / step)) + 1)]


def panel(title, x_label, series, logarithmic=False):
    """`series` maps names to lists of (x, y)."""
    xs = sorted({x for points in series.values() for x, _ in points})
    x_ticks = xs if logarithmic else ticks(xs[-1])
    y_ticks = ticks(max(y for points in series.values() for _, y in points))
    scale = math.log if logarithmic else float
    low, high = scale(x_ticks[0]), scale(x_ticks[-1])
    across = lambda x: LEFT + (scale(x) - low) / (high - low or 1) * (WIDTH - LEFT - RIGHT)
    up = lambda y: HEIGHT - BOTTOM - y / y_ticks[-1] * (HEIGHT - BOTTOM - TOP)
    parts = [text(LEFT, 16, title, "start", "#000"), text((WIDTH + LEFT - RIGHT) / 2, HEIGHT - 8, x_label)]
    parts += [text(across(x), HEIGHT - BOTTOM + 15, f"{x:,g}") for x in x_ticks]
    for y in y_ticks:
        parts.append(f'<path d="M{LEFT} {up(y):.0f}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 5, up(y) + 4, f"{y:,g}", "end"))
    for index, (colour, (name, points)) in enumerate(zip(COLOURS, series.items())):
        line = " ".join(f"{across(x):.0f},{up(y):.0f}" for x, y in points)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts.append(text(LEFT + 90 * index, 32, name, "start", colour))
    return "".join(parts)


def draw(path, panels):
    width, height = WIDTH * min(COLUMNS, len(panels)), HEIGHT * math.ceil(len(panels) / COLUMNS)
    place = lambda index: f"translate({index % COLUMNS * WIDTH} {index // COLUMNS * HEIGHT})"
    groups = "\n".join(f'<g transform="{place(index)}">{one}</g>' for index, one in enumerate(panels))
    size = f'width="{width}" height="{height}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    path.write_text(f'{head}\n<rect {size} fill="#fff"/>\n{groups}\n</svg>\n')


def growth(runs):
    runs = [run for run in runs if run["cluster"]["ranges"] == 3 * run["cluster"]["nodes"]]
    runs.sort(key=lambda run: run["cluster"]["nodes"])
    for title, part, figure in [
        ("Idle: messages a second", "idle", "messages"),
        ("Messages per transfer", "per_transfer", "messages"),
        ("Messages per node and epoch", "per_epoch", "messages"),
        ("Idle: bytes a second", "idle", "bytes"),
        ("Bytes per transfer", "per_transfer", "bytes"),
        ("Bytes per node and epoch", "per_epoch", "bytes"),
        ("Idle: connections", "idle", "connections"),
        ("Under transfers: connections", "per_transfer", "connections"),
        ("Idle: private memory, MiB", "idle", "heap_mib"),
    ]:
        points = [(run["cluster"]["nodes"], run[part][figure]["mean"]) for run in runs]
        yield panel(title, "nodes", {"mean of all nodes": points}, logarithmic=True)


def machines(folder, runs):
    """Each of a run's `seconds` is the second, its commits, and the worst p99 of its tenths."""
    measured = [(nodes, runs[f"zipf-{nodes}"]["committed_per_second"] / 1000) for nodes in (30, 120)]
    rates = {"committed": measured, "aim": [(30, 150), (120, 600)]}
    draw(folder / "sizes.svg", [panel("Thousands of Zipf transfers a second", "servers", rates)])

    column = lambda run, index: [(second[0], second[index]) for second in runs[f"{run}-seconds"]]
    commits = lambda series: panel("Commits a second", "seconds", series)
    worst = lambda name, run: panel("Worst p99 of a tenth of a second, ms", "seconds", {name: column(run, 2)})
    stories = {"three faults": "faults", "a zone": "zone"}
    both = commits({name: column(run, 1) for name, run in stories.items()})
    draw(folder / "faults.svg", [both, *(worst(name, run) for name, run in stories.items())])


def epochs(folder, run):
    heaps = {kind: [(point["epoch"], point[kind]) for point in run["timeline"]] for kind in ("mean", "max")}
    draw(folder / "epochs.svg", [panel("A node's private memory, MiB", "epoch", heaps)])


def autopilot(folder, run):
    line = lambda name, unit=1: [(point["second"], point[name] / unit) for point in run["timeline"]]
    held = {"emptiest": line("least_kib", 1024), "fullest": line("most_kib", 1024)}
    moves = {"retired": line("moves")}
    draw(folder / "autopilot.svg", [panel("MiB on a node", "seconds", held), panel("Moves", "seconds", moves)])


def draw_all(folder):
    read = lambda path: json.loads(path.read_text())
    if sizes := list(folder.glob("size-*.json")):
        draw(folder / "growth.svg", list(growth(map(read, sizes))))
    for name, plot in {"machines": machines, "epochs": epochs, "autopilot": autopilot}.items():
        if (path := folder / f"{name}.json").exists():
            plot(folder, read(path))

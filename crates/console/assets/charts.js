// Curves over time, with a tick for each change of epoch and a line for each event.

import { clock, eventInWords, hideTip, highest, milliseconds, short, showTip, whole } from "./show.js";

const MARGIN = { left: 38, right: 4, top: 16, bottom: 20 };
const SPAN_MIN_MS = 60_000;
const TICKS_MS = [15, 30, 60, 120, 300, 600].map((seconds) => seconds * 1000);
const LETTER_WIDTH = 6.2;

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

/** The least round figure above `most` whose half is round too. */
function ceiling(most) {
  const unit = 10 ** Math.floor(Math.log10(most));
  return unit * [1.2, 1.6, 2, 3, 4, 6, 8, 10, 12].find((step) => step * unit >= most * 1.05);
}

export function drawChart(svg, { points, events }, series) {
  const [left, right] = [MARGIN.left, svg.clientWidth - MARGIN.right];
  const [top, bottom] = [MARGIN.top, svg.clientHeight - MARGIN.bottom];
  const end = points.at(-1)?.at_ms ?? Date.now();
  const span = Math.max(SPAN_MIN_MS, end - (points[0]?.at_ms ?? end));
  const most = ceiling(highest(points.flatMap((point) => series.map((name) => point[name] ?? 0)), 1));
  const x = (at) => Math.min(right, right - ((end - at) / span) * (right - left));
  const y = (figure) => bottom - (figure / most) * (bottom - top);
  const shapes = [];

  for (const figure of [0, most / 2, most]) {
    shapes.push(shape("line", { class: "grid", x1: left, x2: right, y1: y(figure), y2: y(figure) }));
    shapes.push(shape("text", { x: left - 8, y: y(figure) + 4, "text-anchor": "end" }, short(figure)));
  }
  const tick = TICKS_MS.find((step) => (step / span) * (right - left) > 90) ?? TICKS_MS.at(-1);
  for (let at = Math.ceil((end - span) / tick) * tick; x(at) < right - 24; at += tick) {
    shapes.push(shape("text", { x: x(at), y: bottom + 18, "text-anchor": "middle" }, clock(at)));
  }

  for (const name of series) {
    if (!points.some((point) => point[name])) continue;
    for (const run of unbroken(points, name)) {
      const path = run.map((point) => `${x(point.at_ms).toFixed(1)},${y(point[name]).toFixed(1)}`).join("L");
      const floor = `V${bottom}H${x(run[0].at_ms)}Z`;
      shapes.push(shape("path", { class: `area ${name}`, d: `M${path}${floor}` }));
      shapes.push(shape("path", { class: `curve ${name}`, d: `M${path}h0` }));
    }
  }

  points.forEach((point, index) => {
    if (index === 0 || point.epoch === points[index - 1].epoch) return;
    shapes.push(shape("rect", { class: "epoch", x: x(point.at_ms) - 1.5, y: bottom - 2, width: 3, height: 8, rx: 1.5 }));
  });
  // The newest events get their words first, and the others only where there is room.
  let free = right;
  for (const event of events.filter((event) => event.at_ms >= end - span).reverse()) {
    const [at, words] = [x(event.at_ms), eventInWords(event)];
    shapes.push(shape("line", { class: `mark ${event.change}`, x1: at, x2: at, y1: 2, y2: bottom }));
    if (at > free || at - words.length * LETTER_WIDTH < 0) continue;
    shapes.push(shape("text", { class: event.change, x: at - 5, y: 10, "text-anchor": "end" }, words));
    free = at - words.length * LETTER_WIDTH - 8;
  }
  svg.replaceChildren(...shapes);

  svg.onpointerleave = hideTip;
  svg.onpointermove = (pointer) => {
    const place = pointer.clientX - svg.getBoundingClientRect().left;
    const point = points.find((point) => x(point.at_ms) >= place - 3);
    if (!point) return hideTip();
    showTip(
      pointer,
      `${clock(point.at_ms)}, epoch ${whole(point.epoch)}`,
      `${whole(point.answered)} answered and ${whole(point.failed)} failed a second`,
      `p50 ${milliseconds(point.p50_ms)} ms, p99 ${milliseconds(point.p99_ms)} ms`,
    );
  };
}

/** A second without requests has no latency, and leaves a gap. */
function unbroken(points, name) {
  const runs = [[]];
  for (const point of points) point[name] == null ? runs.push([]) : runs.at(-1).push(point);
  return runs.filter((run) => run.length);
}

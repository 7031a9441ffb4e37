// One tile for each range, in key order, as large as fits. A canvas draws thousands in a few milliseconds.

import { colour, count, element, hideTip, shade, short, showTip } from "./show.js";

const canvas = document.querySelector("#mosaic");
/** Below this the busiest range is not called hot. */
const LOAD_SHOWN_MIN = 10;
const LABELLED_WIDTH_MIN = 44;

function grid(tiles, width, height) {
  const rows = Math.max(1, Math.round(Math.sqrt((tiles * height) / width)));
  const columns = Math.ceil(tiles / rows);
  return { columns, wide: width / columns, high: height / Math.ceil(tiles / columns) };
}

/** `isChosen`, if given, says which ranges stay bright. `onPoint` hears of the range under the pointer. */
export function drawMosaic({ ranges, nodes }, isChosen, onPoint) {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);

  const { columns, wide, high } = grid(ranges.length, width, height);
  const gap = Math.min(5, Math.max(wide < 4 ? 0 : 1, wide / 12));
  // Among thousands, the hottest few share the brightest colour, so that they do not dim all the rest.
  const loads = ranges.map((range) => range.load).sort((one, other) => other - one);
  const most = Math.max(LOAD_SHOWN_MIN, loads[Math.floor(loads.length / 200)]);
  const tones = { moving: colour("move"), degraded: colour("warn"), unavailable: colour("bad"), text: colour("text") };
  ranges.forEach((range, index) => {
    const tile = [(index % columns) * wide, Math.floor(index / columns) * high, wide - gap, high - gap];
    pen.globalAlpha = !isChosen || isChosen(range) ? 1 : 0.13;
    // A square root keeps lukewarm ranges apart beside one that is very hot.
    drawTile(pen, range, tile, Math.sqrt(range.load / most), tones);
    if (isChosen?.(range) && wide < LABELLED_WIDTH_MIN) {
      [pen.strokeStyle, pen.lineWidth] = [tones.text, 1.5];
      pen.strokeRect(...tile);
    }
  });

  const ramp = element("b");
  ramp.style.background = `linear-gradient(90deg, ${[0, 0.25, 0.5, 0.75, 1].map(shade)})`;
  document.querySelector("#scale").replaceChildren("0", ramp, `${short(most)}${loads[0] > most ? "+" : ""}/s`);
  canvas.ariaLabel = `${count(ranges.length, "range")} by load`;

  canvas.onpointerleave = () => (hideTip(), onPoint(null));
  canvas.onpointermove = (pointer) => {
    const column = Math.min(columns - 1, Math.floor(pointer.offsetX / wide));
    const range = ranges[Math.floor(pointer.offsetY / high) * columns + column];
    onPoint(range);
    if (!range) return hideTip();
    showTip(
      pointer,
      range.start == null ? `Range ${range.id}, which holds the map` : `Range ${range.id}`,
      range.start != null && `from ${range.start || "the first key"}`,
      `on ${range.holders.map((node) => nodes[node].name).join(", ")}`,
      `${short(range.load)} applied a second`,
      range.step && `moving: ${range.step}`,
      range.health !== "whole" && range.health,
    );
  };
}

function drawTile(pen, range, [x, y, width, height], heat, tones) {
  const radius = Math.min(7, width / 7);
  const labelled = width >= LABELLED_WIDTH_MIN;
  const outline = (inset) => (pen.beginPath(), pen.roundRect(x + inset, y + inset, width - 2 * inset, height - 2 * inset, radius));
  const unavailable = range.health === "unavailable";
  pen.fillStyle = unavailable ? tones.unavailable : range.step && !labelled ? tones.moving : shade(heat);
  outline(0);
  pen.fill();

  // Only a corner, so that the load still shows when a zone is down and every range is degraded.
  if (range.health === "degraded") {
    const corner = Math.min(15, width * 0.55);
    pen.fillStyle = tones.degraded;
    pen.beginPath();
    pen.moveTo(x + width - corner, y);
    pen.arcTo(x + width, y, x + width, y + corner, radius);
    pen.lineTo(x + width, y + corner);
    pen.fill();
  }
  if (range.step) {
    [pen.strokeStyle, pen.lineWidth] = labelled ? [tones.moving, 3] : [tones.text, 1];
    outline(pen.lineWidth / 2);
    pen.stroke();
  }
  if (labelled) {
    const { fontFamily } = getComputedStyle(canvas);
    pen.fillStyle = heat > 0.55 || unavailable ? colour("page") : tones.text;
    pen.font = `600 12px ${fontFamily}`;
    pen.fillText(range.start == null ? "map" : range.id, x + 8, y + 18);
    pen.globalAlpha *= 0.75;
    pen.font = `11px ${fontFamily}`;
    pen.fillText(`${short(range.load)}/s`, x + 8, y + height - 8);
  }
}

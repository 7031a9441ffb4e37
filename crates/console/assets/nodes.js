// Nodes by zone: a card each in a small cluster, and a dot each in a large one.

import { bytes, count, element, hideTip, highest, milliseconds, shade, short, showTip } from "./show.js";

const CARDS_MAX = 48;
const zones = document.querySelector("#zones");
/** In the order of the picture's nodes. */
let cells = [];

export const isUp = (node) => !["silent", "lost", "starting", "stalled"].includes(node.state);

/** `onPoint` hears the name of the node under the pointer. */
export function drawNodes({ nodes, ranges }, onPoint) {
  const dense = nodes.length > CARDS_MAX;
  const held = nodes.map(() => 0);
  for (const range of ranges) for (const node of range.holders) held[node] += 1;
  const most = highest(nodes.map((node) => node.answered), 10);

  const byZone = new Map();
  cells = nodes.map((node, index) => {
    const cell = element("li", `node ${node.state}`, ...(dense ? [] : card(node, held[index])));
    cell.ariaLabel = `${node.name}, ${node.state}`;
    cell.style.setProperty("--shade", shade(0.25 + 0.75 * Math.sqrt(node.answered / most)));
    if (!byZone.has(node.zone)) byZone.set(node.zone, []);
    byZone.get(node.zone).push(index);
    return cell;
  });
  const zone = (name) => {
    const members = byZone.get(name);
    const up = members.filter((index) => isUp(nodes[index])).length;
    const answered = members.reduce((sum, index) => sum + nodes[index].answered, 0);
    const summary = element("small", "", `${up} of ${members.length} up · ${short(answered)}/s`);
    return element("div", "zone", element("h3", "", name, summary), element("ul", "", ...members.map((index) => cells[index])));
  };
  zones.classList.toggle("dense", dense);
  zones.replaceChildren(...[...byZone.keys()].sort().map(zone));

  zones.onpointerleave = () => (hideTip(), onPoint(null));
  zones.onpointermove = (pointer) => {
    const index = cells.indexOf(pointer.target.closest(".node"));
    const node = nodes[index];
    onPoint(node?.name);
    if (!node) return hideTip();
    showTip(
      pointer,
      `${node.name}, ${node.state}`,
      `${count(held[index], "range")} in zone ${node.zone}`,
      isUp(node) && `${short(node.answered)} answered a second, p99 ${milliseconds(node.p99_ms)} ms`,
      isUp(node) && `${node.cores.toFixed(2)} cores, ${bytes(node.resident_bytes)} of memory`,
    );
  };
}

/** Takes indexes into the picture's nodes, or null for no choice. */
export function chooseNodes(chosen) {
  zones.classList.toggle("searching", chosen !== null);
  cells.forEach((cell, index) => cell.classList.toggle("chosen", chosen?.has(index) ?? false));
}

function card(node, held) {
  const state = node.state === "serving" ? count(held, "range") : node.state;
  const tail = node.p99_ms == null ? "" : ` · p99 ${milliseconds(node.p99_ms)} ms`;
  const work = isUp(node) ? `${short(node.answered)}/s${tail}` : count(held, "range");
  return [element("p", "", element("span", "", node.name), element("small", "", state)), element("small", "", work)];
}
